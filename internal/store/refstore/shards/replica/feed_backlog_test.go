package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

func TestWorkThatIsOwedHoldsUpNoOtherAndOutlastsItsLeader(t *testing.T) {
	for name, meanwhile := range map[string]func(followed){
		"nothing happens": func(followed) {},
		"the leader dies": func(f followed) { f.Groups[1].Stop(f.Groups[1].Leader()) },
		"the slots move":  func(f followed) { f.Balance(2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var seen sync.Map
			w := new(storetest.Follower)
			members := 1
			if name == "the leader dies" {
				members = 3
			}
			r := newRig(t, 2, 1, members, refstore.Consumer{Name: storetest.FollowerName, Take: func(ctx context.Context, b refstore.Batch) error {
				return errors.Join(
					b.Backlog.Add(ctx, "stalled", 0, func(ctx context.Context) error { return w.Consumer().Take(ctx, b) }),
					b.Backlog.Add(ctx, "sound", 0, func(context.Context) error {
						for _, c := range b.Changes {
							if _, again := seen.LoadOrStore(c.Version, true); again && name == "nothing happens" {
								t.Errorf("%+v came twice", c)
							}
						}
						return nil
					}))
			}})
			f := followed{r, r.NewFixture(), w}
			w.Stalled.Store(true)
			for i := range 3 {
				e := f.Set(f.Key("k"), fmt.Sprint(i))
				grouptest.Await(t, "the sound queue to go on", func() bool {
					_, ok := seen.Load(e.Version)
					return ok
				})
			}
			meanwhile(f)
			f.Set(f.Key("k"), "last")
			w.Stalled.Store(false)
			if got := f.await(); got.Changes != 4 || got.MissedSlots > 0 {
				t.Errorf("the follower had %+v", got)
			}
		})
	}
}

func TestHistoryIsKeptForAConsumerWhileThereIsRoom(t *testing.T) {
	t.Parallel()
	w := new(storetest.Follower)
	r := newRig(t, 1, 1, 1, w.Consumer())
	f := followed{r, r.NewFixture(), w}
	f.awaitSaved(1, f.Set(f.Key("k"), "1"))
	w.Stalled.Store(true)
	f.Set(f.Key("k"), "2")
	now, saved := f.revisions(1)
	later := now + 100*idleRevisions
	if kept, err := f.leader(1).spareCursors(later); kept != saved {
		t.Errorf("the cursor is at %d, and history is kept from %d (%v)", saved, kept, err)
	}
	f.leader(1).fullBytes.Store(1)
	if kept, err := f.leader(1).spareCursors(later); kept != later {
		t.Errorf("a full shard keeps history from %d (%v)", kept, err)
	}
}
