package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
)

const (
	// answerWithin is GitHub's limit too.
	answerWithin   = 10 * time.Second
	maxAnswerBytes = 16 << 10
)

var (
	// errRefused says that the receiver has read an event, and will never take it.
	errRefused = rpc.NewError("webhook.refused", "refused")
	// errUnreached may be the fault of the node that posts, and not the receiver's.
	errUnreached = rpc.NewError("webhook.unreached", "no answer")
)

var client = &http.Client{
	Timeout:       answerWithin,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Transport: &http.Transport{
		Proxy: http.ProxyFromEnvironment, ForceAttemptHTTP2: true, MaxResponseHeaderBytes: maxAnswerBytes,
		MaxIdleConnsPerHost: outboxesPerWebhook * refsAtOnce, IdleConnTimeout: time.Minute,
	},
}

// post makes one attempt at a delivery.
func post(ctx context.Context, hook *cluster.Webhook, e event, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, hook.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = http.Header{
		"Content-Type":        {"application/json"},
		"User-Agent":          {"GitHub-Hookshot/coppice"},
		"X-GitHub-Event":      {e.name},
		"X-GitHub-Delivery":   {e.delivery()},
		"X-Hub-Signature":     {"sha1=" + sign(sha1.New, hook.Secret, body)},
		"X-Hub-Signature-256": {"sha256=" + sign(sha256.New, hook.Secret, body)},
		"Idempotency-Key":     nil, // It is not sent, and lets Go try again if an idle connection has been closed.
	}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreached, errors.Unwrap(err)) // That leaves out the URL, which may hold a token.
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes)) // The status decides.
	if response.StatusCode/100 == 2 {
		return nil
	}
	err = fmt.Errorf("status %d: %.200q", response.StatusCode, bytes.TrimSpace(answer))
	if isFinal(response.StatusCode, e) {
		return fmt.Errorf("%w with %w", errRefused, err)
	}
	return err
}

// isFinal reports whether a status drops an event. Receivers say 400 both to a wrong signature, which will be put right, and to a
// kind of event that they do not know. So that drops only the one kind that no one has asked for.
func isFinal(status int, e event) bool {
	if status == http.StatusBadRequest {
		return e.name == eventGap
	}
	return status == http.StatusRequestEntityTooLarge || status == http.StatusUnprocessableEntity
}

func sign(newHash func() hash.Hash, secret string, body []byte) string {
	mac := hmac.New(newHash, []byte(secret))
	mac.Write(body)
	return hex.EncodeToString(mac.Sum(nil))
}
