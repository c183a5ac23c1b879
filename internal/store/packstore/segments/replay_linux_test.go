package segments

import (
	"testing"

	"coppice.dev/coppice/internal/support/space/spacetest"
)

func TestAReplayMakesDurableWhatOnlyThePageCacheHas(t *testing.T) {
	dir := t.TempDir()
	image := spacetest.MountImage(t, dir)
	l := open(t, dir, ignore)
	records := appendAll(t, l, 4*spacetest.BlockBytes)
	isStored := image.RubOut(l.path(records[0].At.Segment), 2)

	if found := replay(t, dir, Place{}); len(found) > 0 && !isStored() { // The kernel may have dropped the page.
		t.Error("it has found a pack that the disk lacks")
	}
}
