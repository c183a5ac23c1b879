package maintain

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestARemovalWaitsForAReaderOnlyIfItHasTheLastCopyOfAReplacedPack(t *testing.T) {
	const topic = "refs/heads/topic"
	f, ctx := newFarm(t, "abc"), t.Context()
	f.nodes.Add("abc")
	db, read := refdb.New(f.Refs, nil, f), f.Record(topic).Line
	drains := NewDrains(f.Refs, db, f.nodes.Packs, f)
	drained := func() bool {
		for id, next := range drains.leaving {
			drains.leaving[id] = beginning{epoch: next.epoch} // look now
		}
		return drains.Drained(ctx, f.State().Nodes[1])
	}
	notes := func() (notes []*refdb.Record) {
		f.Refs.ScanShard(ctx, 1, refstore.KindLease, func(e refstore.Entry) error {
			note, err := refdb.Decode(e)
			notes = append(notes, note)
			return err
		})
		return notes
	}
	if _, err := f.Store.Compact(ctx, read.Name, read.Packs, f.nodes.Packs); err != nil {
		t.Fatal(err)
	}
	compacted := clock.Now()
	reading, endReading := context.WithCancel(ctx)
	defer endReading()
	db.LeaseIfSlow(reading, f.Repo.ID, leaseOf(read))
	leave := func(id cluster.NodeID) {
		f.change(id, func(n *cluster.Node) { n.Leaving = true })
		f.scanUntil("the packs of lines have moved", func() bool { return !f.lists(id) })
	}

	leave(1)
	rpctest.Eventually(t, "the reader has taken its lease", func() bool { return len(notes()) > 0 })
	rpctest.Eventually(t, "the node is drained, since others have those packs", drained)
	leave(2)
	leave(3)
	rpctest.Eventually(t, "the pin is no longer new", func() bool { return clock.Since(compacted) > leasesTake })
	if drained() {
		t.Fatal("the node is drained, though every copy of what is being read is leaving")
	}
	endReading()
	if err := db.Remove(ctx, notes()...); err != nil {
		t.Fatal(err)
	}
	rpctest.Eventually(t, "the node is drained, once the lease has gone", drained)
}

func TestAReaderTakesItsLeaseAtOnceWhileANodeIsLeaving(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		pin := *w.Record(trunk)
		pin.Kind, pin.Packs = refdb.ReplacedPacks, pin.Locations()
		catalog := &withLeaver{Catalog: w}
		db := refdb.New(w.Refs, nil, catalog)
		_, end := db.LeaseIfSlow(t.Context(), w.Repo.ID, leaseOf(pin.Line))
		defer end()
		for _, isLeaving := range []bool{false, true} {
			catalog.isLeaving.Store(isLeaving)
			time.Sleep(leasesTake)
			if kept, err := db.ReadLeases().Keep(t.Context(), &pin); kept != isLeaving || err != nil {
				t.Errorf("with a node leaving: %t, its packs are kept: %t (%v)", isLeaving, kept, err)
			}
		}
	})
}

type withLeaver struct {
	cluster.Catalog
	isLeaving atomic.Bool
}

func (c *withLeaver) State() *cluster.State {
	state := c.Catalog.State()
	state.Grace = time.Hour
	state.Nodes[2] = cluster.Node{ID: 2, Leaving: c.isLeaving.Load()}
	return state
}

func leaseOf(l *line.Line) refdb.LeasedPacks {
	return func(yield func(packstore.Name, refdb.Reach) bool) {
		_ = slices.ContainsFunc(l.Packs, func(k line.Pack) bool { return !yield(k.Name, refdb.Reach{Line: l.Name, Position: l.Len()}) })
	}
}
