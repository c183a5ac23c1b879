package gateway_test

import (
	"bytes"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/advertise"
)

func TestAPushFromAnIDThatStoodInForATipIsNotCalledStale(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		s.Cluster.Push("refs/heads/topic", s.First, nil)
		for _, ref := range []string{"refs/heads/topic", "refs/heads/absent"} {
			if got := s.push("ann", s.writer, bytes.NewReader(s.pushOf(ref, advertise.UnreadID(object.SHA1), "new"))); !strings.Contains(got, "try again") {
				t.Errorf("the push of %s was told %q", ref, got)
			}
		}
	})
}
