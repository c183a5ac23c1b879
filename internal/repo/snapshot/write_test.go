package snapshot_test

import (
	"testing"

	"coppice.dev/coppice/internal/repo/snapshot"
	"coppice.dev/coppice/internal/store/packstore"
)

func TestALayerStaysWhileItIsMuchLargerThanThoseAbove(t *testing.T) {
	for _, c := range []struct {
		kib  []int64
		keep int
	}{
		{nil, 0},
		{[]int64{100}, 0},
		{[]int64{9000}, 1},
		{[]int64{9000, 100}, 1},
		{[]int64{9000, 1000, 300}, 3},
		{[]int64{9000, 1000, 400}, 1},
		{[]int64{9000, 2800, 300}, 0},
		{[]int64{1e8, 1e7, 1e6, 1e5, 1e4, 1e3}, 5},
	} {
		var layers []packstore.Location
		for _, kib := range c.kib {
			layers = append(layers, packstore.Location{Size: kib << 10})
		}
		if got := snapshot.Keep(layers); got != c.keep {
			t.Errorf("of layers of %v KiB, %d stay, want %d", c.kib, got, c.keep)
		}
	}
}
