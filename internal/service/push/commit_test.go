package push_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// sideloading is a store that leaves every pack to its swap.
type sideloading struct{ packstore.Store }

type sideloadingWriter struct {
	packstore.Writer
	name packstore.Name
	data []byte
}

func (s sideloading) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return &sideloadingWriter{Writer: s.Store.Create(ctx, name), name: name}
}

func (w *sideloadingWriter) Write(p []byte) (int, error) {
	w.data = append(w.data, p...)
	return w.Writer.Write(p)
}

func (w *sideloadingWriter) Sideload() (packstore.Location, []byte) {
	elsewhere := packstore.NewMemory().Create(context.Background(), w.name)
	elsewhere.Write(w.data)
	at, _ := elsewhere.Commit()
	return at, w.data
}

// keepSideloaded has a cluster's shard put sideloads in its pack store.
func keepSideloaded(c *Cluster) {
	c.Refs.Keep = func(a refstore.Sideload) error {
		w := c.Packs.Create(context.Background(), packstore.NameOfKey([packstore.NameBytes]byte([]byte(a.Name))))
		w.Write(a.Data)
		_, err := w.Commit()
		return err
	}
}

// besideReplica is a store of which this node has a copy.
type besideReplica struct{ refstore.Store }

func (s besideReplica) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	e := s.Read(context.Background(), refstore.Query{Key: key})[0].Entry
	e.Key = key
	return e, true
}

// swapsThrough is a store whose swaps a test carries out.
type swapsThrough struct {
	refstore.Store
	swap func(context.Context, refstore.Txn) (refstore.Version, error)
}

func (s swapsThrough) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if txn.Steps[0].Key.Kind != refstore.KindRef { // A slow pending pack takes a lease.
		return s.Store.Swap(ctx, txn)
	}
	return s.swap(ctx, txn)
}

// hereAndForwarded runs a test with a gateway that pushes for itself, and with one that has a leader do so. The
// topic is at first, and the test gives the ref store through which both go.
func hereAndForwarded(t *testing.T, test func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster)) {
	for _, place := range []string{"here", "at the leader"} {
		t.Run(place, func(t *testing.T) {
			c, git, first := start(t)
			c.Push(topic, first, git.PackOf())
			keepSideloaded(c)
			test(t, c, git, first, func(refs refstore.Store) *Cluster {
				gateway := c.Gateway(besideReplica{refs}, sideloading{c.Packs})
				if place != "here" {
					leader := c.Gateway(refs, nil)
					leader.Store = gateway.Store
					connect(t, gateway, leader)
				}
				return gateway
			})
		})
	}
}

func TestAPackIsStoredByItsSwapOrElseByItsWriter(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, c *Cluster, git *Client, tip object.ID, through func(refstore.Store) *Cluster) {
		gateway, offers := through(c.Refs), 0
		for _, keep := range []func(refstore.Sideload) error{c.Refs.Keep, func(refstore.Sideload) error { return refstore.ErrNoSideload }} {
			c.Refs.Keep = func(a refstore.Sideload) error { offers++; return keep(a) }
			next := edits(git, tip, "src/a", 1)
			gateway.Push(topic, next, git.Pack(next, tip))
			c.Check(git, topic)
			tip = next
		}
		if offers != 2 {
			t.Errorf("two pushes made %d swaps with a pack", offers)
		}
	})
}

func TestASwapThatIsSentAgainToALeaderThatTakesNoPackGoesWithout(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster) {
		c.Refs.Keep = func(refstore.Sideload) error { return refstore.ErrNoSideload }
		sends := 0
		gateway := through(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
			if sends++; sends == 1 {
				return 0, refstore.ErrUnknown
			}
			return c.Refs.Swap(ctx, txn)
		}})
		tip := edits(git, first, "src/a", 1)
		gateway.Push(topic, tip, git.Pack(tip, first))
		c.Check(git, topic)
	})
}

// withStandIn would sideload a pack to node 1, but stores it on node 2.
type withStandIn struct{ sideloading }

type standInWriter struct{ packstore.Writer }

func (s withStandIn) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return standInWriter{s.sideloading.Create(ctx, name)}
}

func (w standInWriter) Sideload() (packstore.Location, []byte) {
	at, data := packstore.Sideload(w.Writer)
	at.Nodes = []cluster.NodeID{1}
	return at, data
}

func (w standInWriter) Commit() (packstore.Location, error) {
	at, err := w.Writer.Commit()
	at.Nodes = []cluster.NodeID{2}
	return at, err
}

func TestASwapThatIsSentAgainNamesTheStandInThatTookItsPack(t *testing.T) {
	c, git, first := start(t)
	c.Push(topic, first, git.PackOf())
	c.Refs.Keep = func(refstore.Sideload) error { return refstore.ErrNoSideload }
	var lostOne atomic.Bool
	gateway := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
		if txn.Sideload.Data != nil && !lostOne.Swap(true) {
			return 0, refstore.ErrUnknown
		}
		return c.Refs.Swap(ctx, txn)
	}}, withStandIn{sideloading{c.Packs}})
	tip := edits(git, first, "src/a", 1)
	gateway.Push(topic, tip, git.Pack(tip, first))
	if packs := c.Record(topic).Line.Packs; !lostOne.Load() || !slices.Equal(packs[len(packs)-1].Nodes, []cluster.NodeID{2}) {
		t.Errorf("the record names %+v", packs)
	}
}

// The first send may still be in the log of a leader that did take the pack.
func TestASwapThatMayYetApplyIsUnknownThoughAnotherLeaderRefusesItsPack(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		sends := 0
		delayed := make(chan refstore.Txn, 1)
		gateway := through(swapsThrough{c.Refs, func(_ context.Context, txn refstore.Txn) (refstore.Version, error) {
			sends++
			if sends == 1 {
				delayed <- txn
				return 0, refstore.ErrUnknown
			} else if sends == 3 {
				giveUp()
			} else if t.Context().Err() != nil {
				return 1, nil // A leader would go on asking.
			}
			return 0, refstore.ErrNoSideload
		}})
		tip := edits(git, first, "src/a", 1)
		err := gateway.Pusher.Push(ctx, c.Request(topic, first, tip, git.Pack(tip, first)))[0].Err
		if _, late := c.Refs.Swap(t.Context(), <-delayed); err == nil || late == nil && !errors.Is(err, refstore.ErrUnknown) {
			t.Errorf("the push gave %v, and its first send then gave %v", err, late)
		}
	})
}

func TestAPushWhoseReplyIsLostDoesNotApplyAgainOnceForcesRestoreItsOldTip(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster) {
		tip, rival := edits(git, first, "src/a", 1), edits(git, first, "README", 1)
		sends := 0
		gateway := through(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
			version, err := c.Refs.Swap(ctx, txn)
			sends++
			if sends > 1 {
				return version, err
			}
			c.Push(topic, rival, git.Pack(rival, first))
			c.Push(topic, first, git.PackOf())
			return 0, refstore.ErrUnknown
		}})
		if err := gateway.Try(topic, tip, git.Pack(tip, first)); err != nil || c.Record(topic).Tip != first {
			t.Errorf("the push gave %v, and left the ref at %s and not %s", err, c.Record(topic).Tip, first)
		}
	})
}

func TestAPushThatCanWriteNoHintLandsAndItsCommitCanBeLocated(t *testing.T) {
	hereAndForwarded(t, func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster) {
		gateway := through(c.Refs)
		gateway.Store.Cache = cache.NewMemory()
		tip := edits(git, first, "src/a", 1)
		gateway.Push(topic, tip, git.Pack(tip, first))
		if _, found, err := c.Store.NewReader(c.Repo).LocateRoot(t.Context(), tip); !found {
			t.Errorf("the push was acknowledged, and its commit was not found (%v)", err)
		}
	})
}

func TestAnAmendHintsOnlyItsNewCommitAndTheOthersCanStillBeLocated(t *testing.T) {
	c, git, first := start(t)
	kept := edits(git, first, "src/a", 2)
	old, amended := edits(git, kept, "src/b", 1), edits(git, kept, "src/c", 1)
	c.Push(topic, old, git.Pack(old, first))
	c.Push(topic, amended, git.Pack(amended, old))
	if lines := c.Store.NewReader(c.Repo).CachedLines(t.Context(), kept); len(lines) != 1 {
		t.Errorf("a commit that was kept has the hints %v", lines)
	}
	for _, id := range []object.ID{kept, amended} {
		if _, found, err := c.Store.NewReader(c.Repo).Discover(t.Context(), id); !found {
			t.Errorf("%s was not found: %v", id, err)
		}
	}
}

func TestALaterRefOfAPushOutlivesThePackOfAnEarlierOne(t *testing.T) {
	c, git, first := start(t)
	const earlier, later = "refs/heads/a", "refs/heads/b"
	second := git.Commit(Files{"a": "1"}, first)
	c.Push(earlier, second, git.Pack(second, first))
	tip, compacted := git.Commit(Files{"a": "2"}, second), false
	slow := c.Gateway(swapsThrough{c.Refs, func(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
		version, err := c.Refs.Swap(ctx, txn)
		if r := c.Record(earlier); r.Tip == tip && !compacted {
			compacted = true
			if _, err := c.Store.Compact(ctx, r.Line.Name, r.Line.Packs, c.Packs); err != nil {
				t.Error(err)
			}
			_ = c.Packs.Delete(ctx, r.Locations()...)
		}
		return version, err
	}}, c.Packs)
	request := slow.Request(earlier, second, tip, git.Pack(tip, second))
	request.Commands = append(request.Commands, slow.Request(later, object.ID{}, tip, nil).Commands...)
	for _, result := range slow.Pusher.Push(t.Context(), request) {
		if result.Err != nil {
			t.Fatalf("%s: %v", result.Ref, result.Err)
		}
	}
	c.Check(git, later)
}
