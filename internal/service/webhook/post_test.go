package webhook

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestAWrongSecretLosesNoEventThatTheWebhookIsFor(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "Hash mismatch", http.StatusBadRequest)
	}))
	defer receiver.Close()
	hook := &cluster.Webhook{URL: receiver.URL, Events: []string{cluster.EventMergeGroup, cluster.EventPush, cluster.EventQueue}}
	for _, name := range append(hook.Events, eventGap) {
		if err := post(t.Context(), hook, event{name: name}, nil); err == nil || errors.Is(err, errRefused) != (name == eventGap) {
			t.Errorf("a %s event ends in %v", name, err)
		}
	}
}
