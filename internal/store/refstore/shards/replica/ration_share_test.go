package replica

import (
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/test/knownbug"
)

func TestOneCredentialsNamesCannotTakeHalfOfAShard(t *testing.T) {
	knownbug.Expect(t, "names-fill-half-of-a-shard", "it may add more")
	const fullBytes = 1 << 30
	var r replica
	r.fullBytes.Store(fullBytes)
	r.currentRation().charge("greedy", fullBytes/2, 0)
	if r.currentRation().allows(refstore.Merge{Set: refstore.Set{Name: "greedy"}, How: refstore.Add}) {
		t.Error("it may add more")
	}
}
