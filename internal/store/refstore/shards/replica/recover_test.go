package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/storetest"
	"coppice.dev/coppice/internal/support/wait"
)

// stage is how far a migration has got.
type stage int32

const (
	unbegun stage = iota
	copying
	following
	freezing // the source has frozen the slots, and its answer is on the way
	taken
	purged
)

func (s stage) String() string {
	return [...]string{"unbegun", "copying", "following", "freezing", "taken", "purged"}[s]
}

const source, destination cluster.ShardID = 1, 2

// mishap is a migration of some slots that goes only as far as it is let, and the recoveries that interrupt it.
type mishap struct {
	*rig
	storetest.Fixture
	old             []refstore.Entry
	allowed, waits  atomic.Int32
	survivors       map[cluster.ShardID]int
	highestVersions map[refstore.Key]refstore.Version
}

func newMishap(t *testing.T) *mishap {
	t.Parallel()
	m := &mishap{rig: newRig(t, 2, 1, 3), survivors: map[cluster.ShardID]int{}}
	m.Fixture = m.NewFixture()
	m.old = m.Fill("b", 100)
	m.MeddleWith(func(ctx context.Context, method rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(ctx)
		at := map[rpc.Method]stage{
			proto.MethodScan.Name: copying, proto.MethodFollow.Name: following, proto.MethodFreeze.Name: freezing,
		}[method]
		for err == nil && at != unbegun && m.allowed.Load() <= int32(at) && wait.For(ctx, time.Millisecond) {
			m.waits.Store(int32(at))
		}
		if ctx.Err() != nil {
			return nil, rpc.ErrNoReply
		}
		return reply, err
	})
	return m
}

// advance lets the migration go on to a stage.
func (m *mishap) advance(to stage) {
	if from := stage(m.allowed.Swap(int32(to))); from == unbegun && to != unbegun {
		t := proto.Transfer{From: source, To: destination, Slots: map[cluster.Slot]uint32{}}
		for slot := range cluster.Slot(cluster.Slots / 2) {
			t.Slots[slot] = 0
		}
		if err := m.NewClient().Shard(destination).Call(m.Context(), proto.MethodReceive, t.Encode(), proto.Ignored); err != nil {
			m.Fatal(err)
		}
	}
	grouptest.Await(m.T, "the migration to be "+to.String(), func() bool {
		switch to {
		case taken:
			return m.row(destination).State == proto.Owned
		case purged:
			return m.row(source).State == proto.Elsewhere
		}
		return m.waits.Load() == int32(to)
	})
}

func (m *mishap) row(id cluster.ShardID) (s proto.SlotRow) {
	m.leader(id).withSnapshot(brief, 0, func(v snapshot) error { s = v.table.Slots[0]; return nil })
	return s
}

// leaveBehind stops a follower that has all of the shard's log so far.
func (m *mishap) leaveBehind(id cluster.ShardID) {
	survivor := (m.Groups[id].Leader() + 1) % 3
	grouptest.Await(m.T, "a follower to catch up", func() bool { return m.replica(id, survivor).barrier(m.Context()) == nil })
	m.Groups[id].Stop(survivor)
	m.survivors[id] = survivor
}

// backUp copies a follower's disk, and returns what puts the copy back.
func (m *mishap) backUp(id cluster.ShardID) (restore func()) {
	m.leaveBehind(id)
	node, backup := m.Groups[id].Nodes[m.survivors[id]], m.TempDir()
	if err := os.CopyFS(backup, os.DirFS(node.Dir)); err != nil {
		m.Fatal(err)
	}
	m.Restart(id, m.survivors[id])
	return func() { m.Groups[id].Stop(m.survivors[id]); node.Dir = backup }
}

// scribble writes to every ref, as pushes that the recovery may undo.
func (m *mishap) scribble() {
	m.highestVersions = map[refstore.Key]refstore.Version{}
	for _, e := range m.old[:20] {
		m.highestVersions[e.Key] = m.Set(e.Key, string(e.Value)).Version
	}
}

// recover loses all members but those left behind, and starts again from them.
func (m *mishap) recover() {
	for id := range m.survivors {
		for i := range 3 {
			m.Groups[id].Stop(i)
		}
	}
	for id, survivor := range m.survivors {
		g := m.Groups[id]
		g.Launch(survivor)
		m.Serve(id, g.Nodes[survivor])
		grouptest.Await(m.T, "the recovery", func() bool {
			_, err := etcdgroup.Recover(m.Context(), g.Nodes[survivor].Client, g.ID, []string{g.Nodes[survivor].Addr}, "")
			return err == nil
		})
	}
	m.allowed.Store(int32(purged))
}

// giveUpSlots waits until a shard has found the migration's slots lost, and requires their refs to fail until then.
func (m *mishap) giveUpSlots(id cluster.ShardID) {
	grouptest.Await(m.T, "the loss to be noted", func() bool { return m.catalog.State().Shards[id].Loss.Pending() })
	lost := m.old[slices.IndexFunc(m.old, func(e refstore.Entry) bool { return e.Key.Slot() < cluster.Slots/2 })]
	if got := m.NewClient().Read(m.Context(), refstore.Query{Key: lost.Key})[0]; got.Err == nil {
		m.Errorf("a ref of a lost slot was read as %+v", got)
	}
	if slots, err := m.catalog.GiveUpSlots(m.Context(), etcdgroup.Name(id)); err != nil || slots != cluster.Slots/2 {
		m.Fatalf("%d slots were given up: %v", slots, err)
	}
}

// expect fails unless no slot ever has two owners, the refs are as wanted, and slots migrate as before.
func (m *mishap) expect(want []refstore.Entry) {
	client := m.NewClient()
	grouptest.Await(m.T, "every slot to have an owner", func() bool {
		// Slots migrate only to the destination, so to ask it first cannot see one twice.
		second, err2 := client.Shard(destination).Report(m.Context())
		first, err1 := client.Shard(source).Report(m.Context())
		if err1 != nil || err2 != nil {
			return false
		}
		covered := first.Table.Owned
		if covered.AddAll(&second.Table.Owned) != second.Table.Owned {
			m.Fatal("a slot has two owners")
		}
		return covered.Len() == cluster.Slots
	})
	m.Store = m.NewClient()
	got := m.List(m.Range())
	if !slices.EqualFunc(got, want, func(a, b refstore.Entry) bool { return a.Key == b.Key && string(a.Value) == string(b.Value) }) {
		for _, e := range want {
			if !slices.ContainsFunc(got, func(g refstore.Entry) bool { return g.Key == e.Key }) {
				m.Logf("%s is missing: slot %d, version %d", e.Key.Name, e.Key.Slot(), e.Version)
			}
		}
		m.Fatalf("there are %d refs, and not the %d that should be left", len(got), len(want))
	}
	m.WantLabelled(got)
	for key, before := range m.highestVersions {
		if after := m.Set(key, "again").Version; after <= before {
			m.Errorf("%s went from version %d to %d", key.Name, before, after)
		}
	}
	keys := len(m.List(m.Range()))
	m.Balance(source, destination)
	m.AwaitPurge(keys)
}

func TestARecoveryAtAnyStageOfAMigrationLeavesEachSlotOneOwnerAndAllItsRefs(t *testing.T) {
	t.Parallel()
	for victim, role := range map[cluster.ShardID]string{source: "source", destination: "destination"} {
		for _, c := range []struct{ knows, reached stage }{
			{unbegun, copying}, {unbegun, freezing}, {unbegun, taken}, {copying, copying}, {following, following},
			{following, freezing}, {freezing, freezing}, {freezing, taken}, {taken, taken},
		} {
			t.Run(fmt.Sprint(role, " set back from ", c.reached, " to ", c.knows), func(t *testing.T) {
				m := newMishap(t)
				m.advance(c.knows)
				m.leaveBehind(victim)
				if c.knows < freezing && c.reached > c.knows {
					m.scribble()
				}
				m.advance(c.reached)
				if c.reached == taken {
					m.scribble()
					time.Sleep(2 * taskInterval) // for the source to let go, if it wrongly would
				}
				m.recover()
				m.expect(m.old)
			})
		}
	}
}

// The recovered log gives the lost revisions out again, so the cursor's place exists, and means something else.
func TestACursorFromBeforeARecoveryIsTooOld(t *testing.T) {
	m := newMishap(t)
	m.leaveBehind(source)
	m.scribble()
	stale := m.Now()
	m.recover()
	m.Store = m.NewClient()
	grouptest.Await(m.T, "the shard to serve", func() bool {
		return m.Store.Read(m.Context(), refstore.Query{Key: m.old[0].Key})[0].Err == nil
	})
	fresh := m.Now()
	m.scribble()
	m.scribble()
	for from, want := range map[refstore.Cursor]error{stale: refstore.ErrTooOld, fresh: nil} {
		for c, err := range m.Store.Watch(m.Context(), m.Range(), from) {
			if err == nil && c.Idle() {
				continue
			}
			if !errors.Is(err, want) {
				t.Errorf("a cursor gave %q, %v, and should give %v", c.Key.Name, err, want)
			}
			break
		}
	}
}

// A restore gives revisions out again in the same recovery epoch, and Raft's terms too.
func TestACursorOutlastsAPowerCutAndIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"a power cut": false, "a restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 1, 1, 1)
			f, node, backup := r.NewFixture(), r.Groups[1].Nodes[0], t.TempDir()
			restart := func() {
				r.Restart(1, 0)
				r.leader(1)
				f.Store = r.NewClient()
			}
			kept := f.Fill("kept", 2)
			r.Groups[1].Stop(0)
			if err := os.CopyFS(backup, os.DirFS(node.Dir)); err != nil {
				t.Fatal(err)
			}
			restart()
			for i := range 8 {
				f.Set(kept[0].Key, fmt.Sprint("undone-", i))
			}
			cursor := f.Now()
			r.Groups[1].Stop(0)
			if restored {
				node.Dir = backup
			}
			restart()
			const later = 24
			for i := range later {
				f.Set(kept[1].Key, fmt.Sprint("later-", i))
			}

			// Each cursor on the way must do too.
			for i := range later {
				for c, err := range f.Store.Watch(t.Context(), f.Range(), cursor) {
					if err == nil && c.Idle() {
						continue
					}
					if restored && errors.Is(err, refstore.ErrTooOld) {
						return
					}
					if restored || err != nil || string(c.Value) != fmt.Sprint("later-", i) {
						t.Fatalf("event %d is %q, %v", i, c.Value, err)
					}
					cursor = c.Cursor
					break
				}
			}
		})
	}
}

func TestBothEndsOfAMigrationMayBeRecoveredAtOnce(t *testing.T) {
	t.Parallel()
	for _, knows := range []struct{ source, destination stage }{{unbegun, taken}, {freezing, unbegun}, {following, freezing}} {
		t.Run(fmt.Sprint(knows), func(t *testing.T) {
			m := newMishap(t)
			for at := unbegun; at <= taken; at++ {
				m.advance(at)
				if at == knows.source {
					m.leaveBehind(source)
				}
				if at == knows.destination {
					m.leaveBehind(destination)
				}
			}
			m.scribble()
			m.recover()
			m.expect(m.old)
		})
	}
}

func TestARecoveryFromADiskOlderThanAWholeMigration(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		victim cluster.ShardID
		knows  stage
		loses  bool
	}{
		"the source gives the slots up again": {source, unbegun, false},
		"the destination keeps what it has":   {destination, following, false},
		"slots that no one has are given up":  {destination, unbegun, true},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMishap(t)
			m.advance(c.knows)
			restore := m.backUp(c.victim)
			m.advance(purged)
			m.scribble()
			restore()
			m.recover()
			if c.loses || c.knows != unbegun {
				m.giveUpSlots(c.victim)
			}
			m.expect(slices.DeleteFunc(m.old, func(e refstore.Entry) bool { return c.loses && e.Key.Slot() < cluster.Slots/2 }))
		})
	}
}

func TestARecoveredShardServesNothingUntilItHasHeardFromTheOthersAndThenHasTheirWatermarks(t *testing.T) {
	m, watermark := newMishap(t), refstore.Fence{Packs: 7}
	restore := m.backUp(source)
	m.advance(purged)
	if err := m.NewClient().Raise(t.Context(), watermark); err != nil {
		t.Fatal(err)
	}
	var heard atomic.Bool
	m.MeddleWith(func(ctx context.Context, method rpc.Method, send shardtest.Sender) ([]byte, error) {
		if method == proto.MethodInquire.Name && !heard.Load() {
			return nil, rpc.ErrNotSent
		}
		return send(ctx)
	})
	restore()
	m.recover()

	// The catalog and the shard's own table both say that it has every slot.
	m.leader(source)
	e, client := m.old[0], m.NewClient()
	if got := client.Read(t.Context(), refstore.Query{Key: e.Key})[0]; got.Err == nil {
		t.Errorf("it answered a read with %+v", got)
	}
	txn := refstore.Txn{Steps: []refstore.Step{{Key: e.Key, Expect: e.Version, Put: []byte("late")}}}
	if _, err := client.Swap(t.Context(), txn); err == nil {
		t.Error("it took a swap")
	}

	heard.Store(true)
	m.expect(m.old)
	// However long it waited, it began one epoch, which is the second.
	watermark = watermark.Max(refstore.Fence{Lines: 2, Names: 2, Clock: 2, Tags: 2, Rows: 2, Policy: m.catalog.State().Revision})
	for id, slot := range map[cluster.ShardID]cluster.Slot{source: cluster.Slots - 1, destination: 0} {
		now, err := client.Shard(id).Report(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if got := now.Table.Slots[slot].Watermark; got != watermark {
			t.Errorf("a slot of shard %d has the watermarks %+v", id, got)
		}
	}
}

func TestSlotsFrozenForAMigrationThatHasBeenDroppedAreOfferedAgain(t *testing.T) {
	m := newMishap(t)
	m.advance(freezing)
	inquiry := message.Encode((&inquireRequest{recovered: source}).fields)
	if err := m.NewClient().Shard(destination).Call(t.Context(), proto.MethodInquire, inquiry, proto.Ignored); err != nil {
		t.Fatal(err)
	}
	m.allowed.Store(int32(purged))
	m.expect(m.old)
}
