// Package signed posts JSON to an operator's service, signed as GitHub signs a webhook.
package signed

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"time"
)

const (
	// AnswerWithin is GitHub's limit too.
	AnswerWithin   = 10 * time.Second
	maxAnswerBytes = 16 << 10
	maxIdleConns   = 256
)

var client = &http.Client{
	Timeout:       AnswerWithin,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, MaxResponseHeaderBytes: maxAnswerBytes,
		MaxIdleConnsPerHost: maxIdleConns, IdleConnTimeout: time.Minute,
	},
}

// Post makes one attempt, and adds to the header. It returns the status and the start of the answer, or fails if there was none.
// The error leaves out the URL, which may hold a token.
func Post(ctx context.Context, url, secret string, header http.Header, body []byte) (status int, answer []byte, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, errors.New("the address is not valid")
	}
	header["Content-Type"] = []string{"application/json"}
	header["X-Hub-Signature"] = []string{"sha1=" + sign(sha1.New, secret, body)}
	header["X-Hub-Signature-256"] = []string{"sha256=" + sign(sha256.New, secret, body)}
	header["Idempotency-Key"] = nil // It is not sent, and lets Go try again if an idle connection has been closed.
	request.Header = header
	response, err := client.Do(request)
	if err != nil {
		return 0, nil, errors.Unwrap(err)
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)) // The status decides.
	return response.StatusCode, answer, nil
}

func sign(newHash func() hash.Hash, secret string, body []byte) string {
	mac := hmac.New(newHash, []byte(secret))
	mac.Write(body)
	return hex.EncodeToString(mac.Sum(nil))
}
