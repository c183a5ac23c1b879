package webhook

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestAWrongSecretLosesNoEventThatTheWebhookIsFor(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "Hash mismatch", http.StatusBadRequest)
	}))
	defer receiver.Close()
	for events, kept := range map[string]string{
		"merge_group push queue": "push", "merge_group": "merge_group", "merge_group queue": "merge_group", "queue": "queue",
	} {
		hook := &cluster.Webhook{URL: receiver.URL, Events: strings.Fields(events)}
		for name := range strings.FieldsSeq(events + " " + eventGap) {
			if err := post(t.Context(), hook, event{name: name}, nil); err == nil || errors.Is(err, errRefused) == (name == kept) {
				t.Errorf("for a webhook of %s, a %s event ends in %v", events, name, err)
			}
		}
	}
}
