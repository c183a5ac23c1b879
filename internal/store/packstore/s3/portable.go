package s3

import (
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// portable keeps requests to the part of S3's protocol that every engine knows. The SDK's defaults suit Amazon alone.
func portable(o *s3.Options) {
	// Writes carry an MD5 in place of the newer checksums, and reads have our own.
	o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		// The SDK would sign Accept-Encoding, which front ends rewrite. A signed link has no such step to remove.
		_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip")
		return nil
	})
}

// withMD5 is for an operation that requires a checksum, for which the SDK would send a CRC32.
func withMD5(stack *middleware.Stack) error {
	if _, err := stack.Finalize.Remove("AWSChecksum:ComputeInputPayloadChecksum"); err != nil {
		return err
	}
	return smithyhttp.AddContentChecksumMiddleware(stack)
}
