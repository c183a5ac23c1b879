package gateway

import (
	"fmt"
	"net/http"

	"coppice.dev/coppice/internal/service/recipe"
)

const (
	// maxHeadFields keeps the head of an open request near openRequestBytes.
	maxHeadFields = 256
	// maxOriginPartBytes bounds a host and a prefix, which are copied into every link of an answer.
	maxOriginPartBytes = 300
)

// checkHead refuses a head that would take far more memory than its size.
func checkHead(r *http.Request) error {
	fields := 0
	for _, values := range r.Header {
		fields += len(values)
	}
	if fields > maxHeadFields {
		return fmt.Errorf("a request may have %d headers", maxHeadFields)
	}
	if max(len(r.Host), len(firstValue(r, "X-Forwarded-Host")), len(firstValue(r, "X-Forwarded-Prefix"))) > maxOriginPartBytes {
		return fmt.Errorf("each of Host, X-Forwarded-Host and X-Forwarded-Prefix may have %d bytes", maxOriginPartBytes)
	}
	if isFromCache(r) && len(r.Header[recipe.Header][0]) > 2*maxOriginPartBytes {
		return fmt.Errorf("%s may have %d bytes", recipe.Header, 2*maxOriginPartBytes)
	}
	return nil
}
