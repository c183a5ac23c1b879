package advertise

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// listedTags is what "git fetch origin main" is shown of the tags.
func (w *world) listedTags(v *Lister) []string {
	refs, err := w.forFetch(v, w.user("reader"), byName("main", tags)...)
	if err != nil {
		w.t.Error(err)
	}
	return slices.DeleteFunc(refs, func(ref string) bool { return !hasAnyPrefix(ref, []string{tags}) })
}

func (w *world) awaitSeal(v *Lister) {
	for range 3 {
		w.listedTags(v)
		time.Sleep(sealAfter + time.Millisecond)
	}
	w.listedTags(v)
}

func TestSealedTagsAreListedWithoutAskingTheirShards(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		v := w.gateway()
		for _, tag := range []string{"refs/tags/v1", "refs/tags/v2"} {
			w.create(tag)
			if got := w.listedTags(v); !slices.Contains(got, tag) {
				t.Errorf("just after %s was pushed, the tags are %v", tag, got)
			}
			w.awaitSeal(v)
			w.fail(tag)
			before := w.Refs.Counts()
			got := w.listedTags(v)
			if after := w.Refs.Counts(); !slices.Contains(got, tag) || after.Changes != before.Changes || after.Reads > before.Reads+2 {
				t.Errorf("under a seal the tags are %v, and the counts went from %+v to %+v", got, before, after)
			}
			w.fail("")
		}
	})
}

func TestAnnotatedTagsAreOrderedByWhatTheyPointAtAndCostAFetchOneReadOfTheSeal(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.grow(9)
		for i, commit := range w.commits {
			tag := w.client.Tag(fmt.Sprint("v", i), commit)
			w.Push(fmt.Sprint(tags, "v", i), tag, w.client.Pack(tag, commit))
		}
		v := w.gateway()
		w.awaitSeal(v)
		got := w.costOf(func() {
			annotated, err := v.Tags(w.t.Context(), w.user("reader"))
			if len(annotated) != 10 || !slices.IsSortedFunc(annotated, refdb.ByPeeled) {
				t.Errorf("the tags are %v: %v", annotated, err)
			}
		})
		if got != (cost{reads: 1, shards: 1}) {
			t.Errorf("just after a listing they cost %+v", got)
		}
	})
}

// dawdler pauses before some swaps, for longer than it takes to seal. It loses some swaps of the seal, and
// the replies to others.
type dawdler struct{ refstore.Store }

func (d dawdler) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if rand.IntN(3) == 0 {
		time.Sleep(rand.N(3 * sealAfter))
	}
	if txn.Steps[0].Key.Kind == refstore.KindSeal && rand.IntN(4) == 0 {
		if rand.IntN(2) == 0 {
			_, _ = d.Store.Swap(ctx, txn)
		}
		return 0, refstore.ErrUnknown
	}
	return d.Store.Swap(ctx, txn)
}

func TestNoSealHidesATagFromAWriterThatWasPaused(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		gateway := func() *Lister { return New(w.Gateway(dawdler{w.Refs}, w.Packs).Store, w, w.isDown) }
		readers := []*Lister{gateway(), gateway()}
		ctx, stop := context.WithCancel(w.t.Context())
		var reading, writing sync.WaitGroup
		for _, v := range readers {
			reading.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(sealAfter / 7) {
					w.listedTags(v)
				}
			})
		}
		for i := range 2 {
			writer := w.Gateway(dawdler{w.Refs}, w.Packs)
			writing.Go(func() {
				for k := range 9 {
					time.Sleep(rand.N(3 * sealAfter))
					tag := fmt.Sprint(tags, i, "-", k)
					writer.Push(tag, w.commits[0], nil)
					for _, v := range readers {
						if !slices.Contains(w.listedTags(v), tag) {
							t.Errorf("%s was acknowledged, and is not listed", tag)
						}
					}
					if k%3 > 0 {
						continue
					}
					time.Sleep(rand.N(3 * sealAfter))
					writer.Push(tag, object.ID{}, nil)
					for _, v := range readers {
						if slices.Contains(w.listedTags(v), tag) {
							t.Errorf("%s was deleted, and is still listed", tag)
						}
					}
				}
			})
		}
		writing.Wait()
		stop()
		reading.Wait()
	})
}

// The tag is on another shard than the seal, and outlives the recovery.
func TestNoTagIsHiddenByASealWhoseBreakingARecoveryHasUndone(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		v := w.gateway()
		w.listedTags(v)
		seal, _, err := w.Store.RefDB.ReadSeal(w.t.Context(), w.Repo)
		if err != nil || seal.Kind != refdb.Absent {
			w.t.Fatal(seal, err)
		}
		w.create("refs/tags/v1")
		w.Recover(refstore.Entry{Key: seal.Key})
		if got := w.listedTags(v); !slices.Contains(got, "refs/tags/v1") {
			t.Errorf("the tags are %v", got)
		}
	})
}

func TestANewTagCostsAGatewayOneReadAndTheClusterNoFence(t *testing.T) {
	inWorld(t, 0, func(w *world) {
		w.setPolicy(func(l *cluster.Listing) { l.Limit = 100 })
		v, idle, epoch := w.gateway(), w.gateway(), w.Refs.Epoch()
		w.listedTags(v)
		w.listedTags(idle)
		usual := w.costOf(func() { w.listedTags(v) })
		for i := range 40 {
			time.Sleep(sealAfter)
			tag := fmt.Sprint(tags, "v", i)
			w.create(tag)
			for _, more := range []int{1, 0} {
				var listed []string
				got := w.costOf(func() { listed = w.listedTags(v) })
				if len(listed) != i+1 || got.reads != usual.reads+more || got.refreshes > 0 {
					t.Fatalf("after %s, a fetch listed %v for %+v; it usually costs %+v", tag, listed, got, usual)
				}
			}
		}
		if got := w.listedTags(idle); len(got) != 40 || w.Refs.Epoch() != epoch {
			t.Errorf("a gateway that missed the notices lists %v, and the epoch went from %d to %d", got, epoch, w.Refs.Epoch())
		}
	})
}

// slowTags has each swap of a tag take a while. If it is dying, the swap is applied only after its outcome has been called unknown.
type slowTags struct {
	refstore.Store
	delay time.Duration
	dying bool
}

func (s slowTags) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	switch {
	case txn.Steps[0].Key.Kind != refstore.KindRef:
	case s.dying:
		time.AfterFunc(s.delay, func() { _, _ = s.Store.Swap(context.Background(), txn) })
		return 0, refstore.ErrUnknown
	default:
		time.Sleep(s.delay)
	}
	return s.Store.Swap(ctx, txn)
}

func TestTagsAreListedAsTheyAreThoughTheirWritersCrowdTheSealOrDie(t *testing.T) {
	for _, store := range []slowTags{{delay: sealAfter / 2}, {delay: 2 * timeouts.Resolve, dying: true}} {
		for _, writers := range []int{1, 30} {
			inWorld(t, 0, func(w *world) {
				w.setPolicy(func(l *cluster.Listing) { l.Limit = 100 })
				store.Store = w.Refs
				v := w.gateway()
				w.listedTags(v)
				var writing sync.WaitGroup
				for i := range writers {
					g := w.Gateway(store, w.Packs)
					writing.Go(func() { g.Pusher.Push(w.t.Context(), g.Request(fmt.Sprint(tags, i), object.ID{}, w.commits[0], nil)) })
				}
				writing.Wait()
				for range 3 {
					stored, _ := names(w.Store.RefDB.List(w.t.Context(), refstore.Range{Repo: w.Repo.ID, Prefix: tags}))
					if got := w.listedTags(v); !slices.Equal(got, stored) {
						t.Errorf("%v are listed, and %v stored", got, stored)
					}
					time.Sleep(2*store.delay + sealAfter)
				}
				w.listedTags(v)
				var listed []string
				if got := w.costOf(func() { listed = w.listedTags(v) }); len(listed) != writers || got.shards+got.refreshes != 1 {
					t.Errorf("long after %d writers, %d tags are listed for %+v", writers, len(listed), got)
				}
			})
		}
	}
}
