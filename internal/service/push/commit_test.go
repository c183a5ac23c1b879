package push_test

import (
	"context"
	"errors"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// earlyPacks is a store in which the shortfall of an early commit is the pack's name.
type earlyPacks struct{ packstore.Store }

type earlyWriter struct{ packstore.Writer }

func (s earlyPacks) Create(ctx context.Context, name packstore.Name) packstore.Writer {
	return earlyWriter{s.Store.Create(ctx, name)}
}

func (w earlyWriter) CommitEarly() (packstore.Location, packstore.Shortfall, error) {
	at, err := w.Commit()
	return at, []byte(at.Name.String()), err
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

// optimistically runs a test with a gateway that builds for itself, and with one that has an owner build. The
// topic is at first, and the test makes its gateway from a ref store.
func optimistically(t *testing.T, test func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster)) {
	for _, place := range []string{"here", "at the owner"} {
		t.Run(place, func(t *testing.T) {
			c, git, first := start(t)
			c.Push(topic, first, git.PackOf())
			c.Refs.Precondition = func(context.Context, []byte) error { return nil }
			test(t, c, git, first, func(refs refstore.Store) *Cluster {
				gateway := c.Gateway(besideReplica{refs}, earlyPacks{c.Packs})
				if place != "here" {
					connect(t, gateway, c.Gateway(c.Refs, earlyPacks{c.Packs}))
				}
				return gateway
			})
		})
	}
}

// untilEarly pushes new commits to the topic until done, as an owner on a busy machine may be passed over.
func untilEarly(t *testing.T, gateway *Cluster, git *Client, done func(tip object.ID, pack []byte, err error) bool) {
	for range 50 {
		from := gateway.Record(topic).Tip
		tip := edits(git, from, "src/a", 1)
		pack := git.Pack(tip, from)
		if done(tip, pack, gateway.Try(topic, tip, pack)) {
			return
		}
	}
	t.Fatal("no pack was committed early")
}

func TestAPackWhoseCopiesFailIsNeverPublishedAndThePushBuildsAnother(t *testing.T) {
	optimistically(t, func(t *testing.T, c *Cluster, git *Client, _ object.ID, through func(refstore.Store) *Cluster) {
		var lost string
		c.Refs.Precondition = func(_ context.Context, name []byte) error {
			lost = string(name)
			return packstore.ErrUnavailable
		}
		untilEarly(t, through(c.Refs), git, func(tip object.ID, _ []byte, err error) bool {
			if err != nil || c.Record(topic).Tip != tip {
				t.Fatalf("the push gave %v", err)
			}
			return lost != ""
		})
		for _, at := range c.Record(topic).Locations() {
			if at.Name.String() == lost {
				t.Error("the record names the pack that has one copy")
			}
		}
		c.Check(git, topic)
	})
}

// The first send may still be held at a leader that does see the copies.
func TestASwapThatMayYetApplyIsUnknownThoughAnotherLeaderMissesItsCopies(t *testing.T) {
	optimistically(t, func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		sends := 0
		gateway := through(swapsThrough{c.Refs, func(context.Context, refstore.Txn) (refstore.Version, error) {
			sends++
			if sends == 1 {
				return 0, refstore.ErrUnknown
			} else if sends == 3 {
				giveUp()
			}
			return 0, refstore.ErrUnmet
		}})
		tip := edits(git, first, "src/a", 1)
		if err := gateway.Pusher.Push(ctx, c.Request(topic, first, tip, git.Pack(tip, first)))[0].Err; !errors.Is(err, refstore.ErrUnknown) {
			t.Errorf("the push gave %v", err)
		}
	})
}

func TestAPushWhoseReplyIsLostDoesNotApplyAgainOnceForcesRestoreItsOldTip(t *testing.T) {
	optimistically(t, func(t *testing.T, c *Cluster, git *Client, first object.ID, through func(refstore.Store) *Cluster) {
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

type unwritable struct{ index.Store }

func (unwritable) Put(context.Context, ...index.Entry) error { return index.ErrUnavailable }

func TestAPushThatCanWriteNoHintLandsAndItsCommitCanBeLocated(t *testing.T) {
	optimistically(t, func(t *testing.T, c *Cluster, git *Client, _ object.ID, through func(refstore.Store) *Cluster) {
		gateway := through(c.Refs)
		gateway.Store.Index = unwritable{c.Index}
		tries := 0
		untilEarly(t, gateway, git, func(tip object.ID, _ []byte, err error) bool {
			if err != nil || c.Record(topic).Tip != tip {
				t.Fatalf("with no index the push gave %v", err)
			}
			if _, found, err := c.Store.NewReader(c.Repo).LocateRoot(t.Context(), tip); !found {
				t.Errorf("the push was acknowledged, and its commit was not found (%v)", err)
			}
			tries++
			return tries == 10
		})
	})
}
