package webhook

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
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

func TestABodyIsChargedForUntilItsReceiverAnswers(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if counted := budget.Memory.Bytes(); counted < r.ContentLength {
			t.Errorf("%d bytes are counted for a body of %d", counted, r.ContentLength)
		}
	}))
	defer receiver.Close()
	c, deletion := pushtest.NewCluster(t), event{name: cluster.EventPush, ref: "refs/heads/x"}
	if err := postEvent(t.Context(), c.Store.NewReader(c.Repo), &cluster.Webhook{URL: receiver.URL}, deletion, true, post); err != nil {
		t.Error(err)
	}
}
