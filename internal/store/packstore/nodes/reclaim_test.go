package nodes

import (
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestANodeCleansSoonerAndHarderBeforeItIsFull(t *testing.T) {
	for _, c := range []struct {
		packs, room, deleted, percent int64
		busy, due                     bool
	}{
		{packs: 80, room: 900, deleted: 9, percent: 33},
		{packs: 80, room: 900, deleted: 10, percent: 33, due: true},
		{packs: 80, room: 900, deleted: 10, busy: true, percent: 10, due: true},
		{packs: 80, room: 300, deleted: 10, busy: true, percent: 33, due: true},
		{packs: 75, room: 25, deleted: 7, percent: 56, due: true},
		{packs: 96, room: 4, deleted: 1, percent: 87, due: true},
		{packs: 96, room: 0, deleted: 0, percent: 87},
	} {
		u := cluster.DiskUsage{DiskBytes: 1 << 40, PackBytes: c.packs << 30, DeletedBytes: c.deleted << 30}
		u.FreeBytes = c.room<<30 - u.Room()
		if due, percent := worthARound(u), sparseAt(u, c.busy); due != c.due || percent != c.percent {
			t.Errorf("%+v: a round is due: %t, for segments up to %d%% live", c, due, percent)
		}
	}
}
