package maintain

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/test/knownbug"
)

// tightWorld has the default grace period, and all its packs on one node's small disk.
type tightWorld struct {
	*world
	Disks
	capacity atomic.Int64
	worker   *Worker
	// shardIsDown adds a second shard, which never answers.
	shardIsDown atomic.Bool
	// beforeCollect, if set, is called as each call to collect arrives.
	beforeCollect atomic.Pointer[func(collectRequest)]
}

// soon is long enough to make room, and far short of the grace period.
const soon = 6 * time.Minute

func inTightWorld(t *testing.T, test func(t *testing.T, w *tightWorld)) {
	synctest.Test(t, func(t *testing.T) {
		w := &tightWorld{world: emptyWorld(t)}
		w.capacity.Store(1 << 30)
		w.SetGrace(time.Hour)
		w.Cluster = w.Gateway(w.Refs, packsOnNode{w.Packs})
		w.root = w.commit(trunk)
		creds := rpctest.Credentials(t)
		server := rpc.NewServer(creds)
		defer server.Close()
		calls := rpc.NewClient(creds, "self", server)
		defer calls.Close()
		w.worker = New(Config{Self: 1, Catalog: w, Calls: calls, Refs: firstShardOnly{w.Refs}, ObjectDB: w.Store, Disks: w})
		rpc.HandleJSON(server, methodCollect, func(ctx context.Context, request collectRequest) ([]lot, error) {
			if before := w.beforeCollect.Load(); before != nil {
				(*before)(request)
			}
			return w.worker.collect(ctx, request)
		})
		server.Handle(methodPing, func(context.Context, []byte) ([]byte, error) { return []byte("{}"), nil })
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { w.worker.keepRoom(ctx) })
		running.Go(func() { w.worker.repeat(ctx, "fence", (&fence{Worker: w.worker}).advance) })
		test(t, w)
		for ref := range w.tips {
			w.Check(w.client, ref)
		}
		w.expectSound()
	})
}

func (w *tightWorld) State() *cluster.State {
	state := w.world.State()
	state.Grace, state.Nodes[1] = time.Hour, cluster.Node{ID: 1, Roles: cluster.RoleWorker | cluster.RolePacks, Addr: "self"}
	if w.shardIsDown.Load() {
		state.Owners[0] = 2
	}
	return state
}

type firstShardOnly struct{ refstore.Store }

func (s firstShardOnly) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	if shard != 1 {
		return nil, refstore.ErrUnavailable
	}
	return s.Store.ScanShard(ctx, shard, kind, visit, only...)
}

func (w *tightWorld) stored() (bytes int64) {
	for _, name := range w.Packs.Names() {
		inSlot, _ := w.Packs.List(w.t.Context(), name.Slot, packstore.Name{}, maxFindings)
		if i := slices.IndexFunc(inSlot, func(at packstore.Location) bool { return at.Name == name }); i >= 0 {
			bytes += inSlot[i].Size
		}
	}
	return bytes
}

func (w *tightWorld) Usage(context.Context, []cluster.NodeID) map[cluster.NodeID]cluster.DiskUsage {
	return map[cluster.NodeID]cluster.DiskUsage{1: diskWithRoom(w.capacity.Load()).With(w.stored())}
}

func (w *tightWorld) List(
	ctx context.Context, _ cluster.NodeID, slots []cluster.Slot, after packstore.Name, limit int,
) (copies []nodes.Copy, _ error) {
	for _, slot := range slots {
		inSlot, _ := w.Packs.List(ctx, slot, after, limit)
		for _, at := range inSlot {
			copies = append(copies, nodes.Copy{Name: at.Name, Size: at.Size})
		}
	}
	return copies, nil
}

func (w *tightWorld) DeleteOn(ctx context.Context, _ cluster.NodeID, names ...packstore.Name) (err error) {
	for _, name := range names {
		err = errors.Join(err, w.Packs.Delete(ctx, packstore.Location{Name: name}))
	}
	return err
}

// fillAndWait leaves the disk no room, and returns how much it soon has again.
func (w *tightWorld) fillAndWait() int64 {
	w.capacity.Store(w.stored())
	time.Sleep(soon)
	return w.capacity.Load() - w.stored()
}

type packsOnNode struct{ *packstore.Memory }

func (s packsOnNode) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return writerToNode{s.Memory.Create(ctx, name)}
}

type writerToNode struct{ packstore.Writer }

func (w writerToNode) Commit() (packstore.Location, error) {
	at, err := w.Writer.Commit()
	at.Nodes = []cluster.NodeID{1}
	return at, err
}

// pushNoise has a credential put a ref at a new commit of 400 KiB.
func (w *world) pushNoise(credential, ref string) object.ID {
	file := make([]byte, 400<<10)
	rand.Read(file)
	tip := w.client.Commit(pushtest.Files{"noise": string(file)}, w.root)
	request := w.Request(ref, w.tips[ref], tip, w.client.Pack(tip, w.root))
	request.Pusher, request.Owner = credential, refdb.Owner{Credential: credential, Person: request.User}
	if err := w.Pusher.Push(w.t.Context(), request)[0].Err; err != nil {
		w.t.Fatal(err)
	}
	w.tips[ref] = tip
	return tip
}

func (w *world) canRestore(tip object.ID) bool {
	return slices.ContainsFunc(w.records(), func(r *refdb.Record) bool { return r.Discarded && r.Tip == tip })
}

func TestUndoStaysWhileThereIsRoomAndThenTheHeaviestLosesItsOldest(t *testing.T) {
	for _, shared := range []bool{false, true} {
		inTightWorld(t, func(t *testing.T, w *tightWorld) {
			const mine, churned = "refs/heads/mine", "refs/heads/churned"
			precious, protected := w.pushNoise("light", mine), w.pushNoise("heavy", trunk)
			w.remove(mine)
			w.commit(trunk, w.root)
			var churn []object.ID
			for range 8 {
				time.Sleep(lotSpan)
				churn = append(churn, w.pushNoise("heavy", churned))
				if shared {
					w.share(churned)
				}
			}
			time.Sleep(soon)
			if !w.canRestore(churn[0]) || w.worker.Forfeits() != nil {
				t.Fatalf("shared %t: undo was given up though there is room", shared)
			}
			if room := w.fillAndWait(); room < 800<<10 {
				t.Errorf("shared %t: only %d bytes came back", shared, room)
			}
			for tip, want := range map[object.ID]bool{precious: true, protected: true, churn[0]: false, churn[3]: true} {
				if w.canRestore(tip) != want {
					t.Errorf("shared %t: push %d of the churn, or else another, can be restored: %t", shared, slices.Index(churn, tip), !want)
				}
			}
			if said := w.worker.Forfeits(); len(said) != 1 || said[0].Credentials != "heavy" {
				t.Errorf("shared %t: status is told %v", shared, said)
			}
		})
	}
}

func TestAFullDiskGetsRoomWhileAShardStaysDownButNotForABriefOutage(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		precious := w.pushNoise("light", "refs/heads/mine")
		w.remove("refs/heads/mine")
		for range 8 {
			time.Sleep(lotSpan)
			w.pushNoise("heavy", "refs/heads/churned")
		}
		time.Sleep(soon)
		w.shardIsDown.Store(true)
		w.capacity.Store(w.stored())
		time.Sleep(time.Minute)
		if said := w.worker.Forfeits(); said != nil {
			t.Errorf("a brief outage cost %v", said)
		}
		if room := w.fillAndWait(); room < 800<<10 || !w.canRestore(precious) {
			t.Errorf("%d bytes came back, at the cost of %v", room, w.worker.Forfeits())
		}
	})
}

func TestNoOnePaysForGarbageThatAShardsOutageKeeps(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		for i := range 12 {
			time.Sleep(lotSpan)
			w.pushNoise("heavy", "refs/heads/churned")
			w.share("refs/heads/churned")
			if i%2 == 0 {
				w.pushNoise("light", "refs/heads/mine")
			}
		}
		w.shardIsDown.Store(true)
		w.fillAndWait()
		if said := w.worker.Forfeits(); said != nil {
			t.Errorf("the outage cost %v", said)
		}
	})
}

func TestAFullDiskGetsRoomThoughNoShardThatAnswersNamesHalfOfIt(t *testing.T) {
	knownbug.Expect(t, "down-shard-keeps-disks-full", "the disk is still full")
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		for range 6 {
			time.Sleep(lotSpan)
			w.pushNoise("heavy", "refs/heads/churned")
		}
		unseen := w.Packs.Create(t.Context(), packstore.Name{Repo: 2})
		_, _ = unseen.Write(make([]byte, w.stored())) // Commit reports a failure.
		if _, err := unseen.Commit(); err != nil {
			t.Fatal(err)
		}
		w.shardIsDown.Store(true)
		if room := w.fillAndWait(); room < 400<<10 {
			t.Errorf("the disk is still full: %d bytes came back, though half is garbage", room)
		}
	})
}

func TestAFullDiskGetsRoomThoughAShardThatIsDownMayNameMuchOfIt(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		for i := range 12 {
			time.Sleep(lotSpan)
			w.pushNoise("heavy", "refs/heads/churned")
			if i%2 == 0 {
				w.share("refs/heads/churned")
			}
		}
		w.shardIsDown.Store(true)
		if room := w.fillAndWait(); room < 400<<10 {
			t.Errorf("the disk is still full: %d bytes came back, though half is garbage that no shard can name", room)
		}
	})
}

func TestAFullDiskIsSoonRidOfOrphansAndKeepsTheUndoAndASlowWrite(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		first := w.pushNoise("heavy", "refs/heads/churned")
		for range 8 {
			w.pushNoise("heavy", "refs/heads/churned")
		}
		time.Sleep(soon)
		write := func() *refdb.PendingPack {
			pending := w.Store.RefDB.NewPendingPack(t.Context(), w.Store.Packs, w.Repo.ID, trunk)
			_, _ = pending.Write(make([]byte, 2<<20)) // Commit reports a failure.
			if _, err := pending.Commit(); err != nil {
				t.Fatal(err)
			}
			return pending
		}
		write().Close()
		slow := write()
		defer slow.Close()
		w.capacity.Store(w.stored())
		time.Sleep(2 * makeRoomEvery)
		if room := w.capacity.Load() - w.stored(); room < 2<<20 || !w.canRestore(first) {
			t.Errorf("%d bytes came back, at the cost of %v", room, w.worker.Forfeits())
		}
		if !slices.Contains(w.Packs.Names(), slow.Location().Name) {
			t.Error("a pack has gone while its writer had a lease")
		}
	})
}

func TestAFullDiskTakesNothingFromAReader(t *testing.T) {
	const ref = "refs/heads/topic"
	for _, shared := range []bool{false, true} {
		inTightWorld(t, func(t *testing.T, w *tightWorld) {
			wants := []object.ID{w.growLarge(ref, w.root)}
			if shared {
				w.share(ref)
			}
			client := newSlowClient(func() {
				w.remove(ref)
				w.pushNoise("other", "refs/heads/other")
				for range 3 { // lighter, but enough for a choice, and an early retirement
					w.pushNoise("other", "refs/heads/other")
				}
				w.fillAndWait()
				if !w.canRestore(wants[0]) {
					t.Errorf("shared %t: a line was forfeited while it was being read", shared)
				}
			})
			if err := w.fetch(t.Context(), client, protocol.FetchRequest{Wants: wants}); err != nil {
				t.Errorf("shared %t: %v", shared, err)
			}
			time.Sleep(2 * soon)
			if room := w.fillAndWait(); w.canRestore(wants[0]) || room < 1<<20 {
				t.Errorf("shared %t: only %d bytes came back after the reader had gone", shared, room)
			}
		})
	}
}

func (w *tightWorld) deleteAStackFromTheBottom() {
	stack := []string{"refs/heads/bottom", "refs/heads/middle", "refs/heads/top"}
	w.growLarge(stack[0], w.root)
	for i, ref := range stack[1:] {
		w.share(stack[i])
		w.commit(ref, w.tips[stack[i]])
	}
	for _, ref := range stack {
		w.remove(ref)
		time.Sleep(time.Minute)
	}
}

func TestAFullDiskTakesAStackThatWasDeletedFromTheBottom(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		w.deleteAStackFromTheBottom()
		if room := w.fillAndWait(); room < 1<<20 {
			t.Errorf("only %d bytes came back", room)
		}
	})
}

func TestAFullDiskIsRidOfARipeStackWithinAMinute(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		w.deleteAStackFromTheBottom()
		time.Sleep(soon)
		w.capacity.Store(w.stored())
		time.Sleep(time.Minute)
		if room := w.capacity.Load() - w.stored(); room < 1<<20 {
			t.Errorf("only %d bytes came back", room)
		}
	})
}

func TestAFullDiskKeepsWhatWasJustListed(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		const ref = "refs/heads/topic"
		tip := w.growLarge(ref, w.root)
		w.fillAndWait()
		w.remove(ref)
		time.Sleep(w.State().ReadGrace() - time.Second)
		if !w.canRestore(tip) {
			t.Error("it went within the readers' grace")
		}
		time.Sleep(3 * makeRoomEvery)
		if w.canRestore(tip) {
			t.Error("it outlasts the readers' grace")
		}
	})
}

func TestPinsThatFallDueTogetherAreRemovedAFewAtATime(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const pins = 60
		for i := range pins {
			w.grow(fmt.Sprint("refs/heads/topic", i), 1)
			w.remove(fmt.Sprint("refs/heads/topic", i))
		}
		w.Refs.Raise(t.Context(), refstore.Fence{Packs: w.Refs.Advance()})
		time.Sleep(grace)
		left := len(w.Packs.Names())
		go newShardOwner(New(Config{Catalog: w, Refs: w.Refs, ObjectDB: w.Store}), 1).expirePins(t.Context())
		for range (pace{grace}).tick() / removeEvery {
			time.Sleep(removeEvery)
			before := left
			if left = len(w.Packs.Names()); before-left > pins/10 {
				t.Errorf("%d packs went at once", before-left)
			}
		}
		if left != 1 {
			t.Errorf("%d packs are left after a tick", left)
		}
	})
}

func TestGarbageKeepsGoingWhileABurstTakesAllTheRoomThatIsMade(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		for range 30 {
			w.pushNoise("heavy", "refs/heads/noise")
			time.Sleep(lotSpan)
		}
		time.Sleep(soon + time.Second/2) // The burst then never writes at the very moment of a turn.
		before := w.stored()
		for range 2 * makeRoomEvery / time.Second {
			w.capacity.Store(w.stored() - 2<<20)
			time.Sleep(time.Second)
		}
		if left := w.stored(); left > before/5 {
			t.Errorf("writes are being refused, and %d bytes are left of %d", left, before)
		}
	})
}

func TestAWriteThatFailsCostsNoOneTheirUndo(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		const ref = "refs/heads/precious"
		tip := w.growLarge(ref, w.root)
		w.remove(ref)
		upload := w.Store.Packs.Create(t.Context(), packstore.NewName(1, 7, w.Refs.Epoch()))
		_, _ = upload.Write(make([]byte, 2*w.stored())) // Commit has its error.
		if _, err := upload.Commit(); err != nil {
			t.Fatal(err)
		}
		if w.fillAndWait(); !w.canRestore(tip) {
			t.Error("undo was given up for a pack that no record names")
		}
	})
}

func TestGarbageThatIsOnItsWayOutDoesNotPassForLiveData(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		const mine, churned = "refs/heads/mine", "refs/heads/churned"
		tip := w.growLarge(mine, w.root)
		w.remove(mine)
		for range 12 {
			w.pushNoise("heavy", churned)
		}
		going := slices.DeleteFunc(w.records(), func(r *refdb.Record) bool { return !r.Discarded || r.Ref() != churned })
		w.beforeCollect.Store(new(func(request collectRequest) {
			for ; request.Borrowed != nil && len(going) > 0; going = going[1:] { // Their packs have yet to follow.
				if err := w.Store.RefDB.Remove(t.Context(), going[0]); err != nil {
					t.Error(err)
				}
			}
		}))
		time.Sleep(soon)
		if w.fillAndWait(); !w.canRestore(tip) {
			t.Error("undo was given up for packs whose pins had just gone")
		}
	})
}

func TestStatusNamesWhoeverLosesUndoWithALenderThatIsForfeited(t *testing.T) {
	inTightWorld(t, func(t *testing.T, w *tightWorld) {
		const lower, upper = "refs/heads/lower", "refs/heads/upper"
		base := w.growLarge(lower, w.root)
		w.share(lower)
		tip := w.client.Commit(pushtest.Files{"light": "1"}, base)
		request := w.Request(upper, object.ID{}, tip, w.client.Pack(tip, base))
		request.Pusher, request.Owner = "ann", refdb.Owner{Credential: "ann", Person: request.User}
		if err := w.Pusher.Push(t.Context(), request)[0].Err; err != nil {
			t.Fatal(err)
		}
		w.tips[upper] = tip
		w.remove(lower)
		w.remove(upper)
		w.fillAndWait()
		said := w.worker.Forfeits()
		if w.canRestore(tip) || !slices.ContainsFunc(said, func(f cluster.Forfeit) bool { return f.Credentials == "ann" }) {
			t.Errorf("ann's branch can be restored: %t, and status is told %v", w.canRestore(tip), said)
		}
	})
}
