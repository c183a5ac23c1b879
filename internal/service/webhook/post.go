package webhook

import (
	"bytes"
	"context"
	"fmt"
	"net/http"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/signed"
)

const answerWithin = signed.AnswerWithin

var (
	// errRefused says that the receiver has read an event, and will never take it.
	errRefused = rpc.NewError("webhook.refused", "refused")
	// errUnreached may be the fault of the node that posts, and not the receiver's.
	errUnreached = rpc.NewError("webhook.unreached", "no answer")
)

// post makes one attempt at a delivery.
func post(ctx context.Context, hook *cluster.Webhook, e event, body []byte) error {
	header := http.Header{"User-Agent": {"GitHub-Hookshot/coppice"}, "X-GitHub-Event": {e.name}, "X-GitHub-Delivery": {e.delivery()}}
	status, answer, err := signed.Post(ctx, hook.URL, hook.Secret, header, body)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnreached, err)
	}
	if status/100 == 2 {
		return nil
	}
	err = fmt.Errorf("status %d: %.200q", status, bytes.TrimSpace(answer))
	if isFinal(status, e) {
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
