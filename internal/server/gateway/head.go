package gateway

import (
	"fmt"
	"net/http"
)

const (
	// maxHeadFields keeps the head of an open request near openRequestBytes.
	maxHeadFields = 256
	// maxOriginPartBytes bounds a host and a prefix, which are copied into every link of an answer.
	maxOriginPartBytes = 300
)

// boundHeads refuses a head that would take far more memory than its size.
func boundHeads(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := checkHead(r); err != nil {
			w.Header().Set("Connection", "close")
			http.Error(w, err.Error(), http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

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
	return nil
}
