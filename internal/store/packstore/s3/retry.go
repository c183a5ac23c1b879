package s3

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
)

const (
	maxAttempts, maxThrottledAttempts = 3, 40
	maxBackoff                        = 500 * time.Millisecond
)

// newRetryer soon gives up on a bucket that fails, but waits for one that asks its callers to slow down.
func newRetryer() aws.Retryer {
	backoff := retry.NewExponentialJitterBackoff(maxBackoff)
	return retry.NewStandard(func(r *retry.StandardOptions) {
		r.MaxAttempts, r.RateLimiter = maxThrottledAttempts, ratelimit.None
		r.Retryables = append(r.Retryables, retry.RetryableHTTPStatusCode{Codes: map[int]struct{}{http.StatusTooManyRequests: {}}})
		r.Backoff = retry.BackoffDelayerFunc(func(attempt int, err error) (time.Duration, error) {
			if attempt >= maxAttempts && !isThrottled(err) {
				return 0, err
			}
			return backoff.BackoffDelay(attempt, err)
		})
	})
}

func isThrottled(err error) bool {
	answer, answered := errors.AsType[*awshttp.ResponseError](err)
	return strings.HasPrefix(errorCode(err), "SlowDown") || answered && answer.HTTPStatusCode() == http.StatusTooManyRequests
}
