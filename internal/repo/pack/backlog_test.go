package pack

import (
	"io"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestWhatIsDamagedWhileItIsHeldBackGoesIntoNoPack(t *testing.T) {
	dir, id := t.TempDir(), object.ID{1}
	w := NewWriter(object.SHA1, io.Discard, 0, dir)
	w.StartRoot(rootOf(position{id}, 1))
	w.StartEntry(Entry{ID: id, Type: object.TypeCommit})
	if _, err := w.Write(make([]byte, 2*backlogBytes)); err != nil {
		t.Fatal(err)
	}
	spacetest.DamageScratch(t, dir, 100)
	if w.Close() == nil {
		t.Error("the pack was finished")
	}
}
