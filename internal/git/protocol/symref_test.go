package protocol_test

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

func TestSymrefIsNeverAdvertisedTwice(t *testing.T) {
	var out strings.Builder
	w := protocol.NewWriter(&out)
	a := protocol.NewAdvertiser(w, protocol.Capabilities{"symref=HEAD:refs/heads/main"})
	a.Ref(protocol.Ref{Name: "HEAD", ID: object.ID{1}, Target: "refs/heads/main"})
	a.End()
	if err := w.Send(); err != nil || strings.Count(out.String(), "symref=") != 1 {
		t.Fatalf("advertised %q (%v)", &out, err)
	}
}
