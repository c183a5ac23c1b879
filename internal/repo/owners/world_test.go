package owners

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

const (
	testRepo cluster.RepoID = 1
	heads                   = "refs/heads/"
)

var (
	ann = refdb.Owner{Credential: "laptop", Person: "ann"}
	bob = refdb.Owner{Credential: "desk", Person: "bob"}
)

// world is a cluster in memory whose shards can go down, and its catalog.
type world struct {
	*refstore.Memory
	t        *testing.T
	db       *refdb.DB
	notifier *Notifier
	state    atomic.Pointer[cluster.State]
	editing  sync.Mutex
	down     sync.Map // of cluster.ShardID
	tips     atomic.Uint32
	// refsLag has reads of refs say that their watermarks have yet to rise.
	refsLag atomic.Bool
	// areOnlyLate says how the shards that are down fail, and refusesMerges is a family that takes none.
	areOnlyLate   atomic.Bool
	refusesMerges atomic.Pointer[refstore.Key]
	// pastShare is a family whose holders may add no more.
	pastShare atomic.Pointer[refstore.Key]
	// countsGroups has the tables answer as a member of release 0.5 does.
	countsGroups bool
	// beforeSwap, if set, may hold a transaction up.
	beforeSwap atomic.Pointer[func(refstore.Txn)]
}

// newWorld has each shard on nodes of its own, and the rows built.
func newWorld(t *testing.T, shards int) *world {
	w := &world{Memory: refstore.NewMemory(), t: t}
	w.Labeler = Labels
	w.state.Store(&cluster.State{Revision: 1, OldestRelease: cluster.Release, Repos: cluster.ReposOf(&cluster.Repo{ID: testRepo, Name: "demo"})})
	w.db = refdb.New(w, cache.NewMemory(), w)
	w.notifier = NewNotifier(w.db)
	w.reshard(shards)
	w.build()
	return w
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) State() *cluster.State                                { return w.state.Load() }
func (w *world) AdvanceEpoch(context.Context) (cluster.Epoch, error)  { return w.Advance(), nil }
func (w *world) NextEpoch(ctx context.Context) (cluster.Epoch, error) { return w.AdvanceEpoch(ctx) }

func (w *world) edit(_ context.Context, change func(*cluster.State) error) error {
	w.editing.Lock()
	defer w.editing.Unlock()
	draft := cluster.State{Repos: w.State().Repos.Draft(func(repo *cluster.Repo) *cluster.Repo { return new(*repo) })}
	encoded, err := json.Marshal(w.State())
	if err = errors.Join(err, json.Unmarshal(encoded, &draft), change(&draft)); err == nil {
		draft.Revision, draft.Repos = draft.Revision+1, cluster.ReposOf(slices.Collect(draft.Repos.All())...)
		w.state.Store(&draft)
	}
	return err
}

func (w *world) change(edit func(*cluster.State)) {
	w.must(w.edit(w.t.Context(), func(s *cluster.State) error { edit(s); return nil }))
}

func (w *world) reshard(shards int) {
	w.change(func(s *cluster.State) {
		s.Shards = map[cluster.ShardID]cluster.Shard{}
		for slot := range s.Owners {
			id := cluster.ShardID(1 + slot%shards)
			s.Owners[slot], s.Shards[id] = id, cluster.Shard{ID: id, Founded: true, Members: []cluster.NodeID{cluster.NodeID(id)}}
		}
	})
}

func (w *world) builder() Builder { return Builder{DB: w.db, Catalog: w, Edit: w.edit} }

func (w *world) build() {
	w.t.Helper()
	for worked := true; worked; {
		var err error
		worked, err = w.builder().Step(w.t.Context())
		w.must(err)
	}
	if !w.State().RowsAreBuilt() {
		w.t.Fatalf("the rows are not built: %+v", w.State().Rows)
	}
}

func (w *world) shardOf(key refstore.Key) cluster.ShardID { return w.State().Owners[key.Slot()] }

func (w *world) isDown(key refstore.Key) bool {
	_, isDown := w.down.Load(w.shardOf(key))
	return isDown
}

func (w *world) outage() error {
	if w.areOnlyLate.Load() {
		return fmt.Errorf("%w: %w", admit.ErrOverloaded, refstore.ErrUnavailable)
	}
	return refstore.ErrUnavailable
}

func refKey(branch string) refstore.Key {
	return refstore.Key{Kind: refstore.KindRef, Repo: testRepo, Name: heads + branch}
}

func (w *world) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := w.Memory.Read(ctx, queries...)
	for i, q := range queries {
		if w.isDown(q.Key) {
			results[i] = refstore.Result{Err: w.outage()}
		} else if q.Key.Kind == refstore.KindRef && w.refsLag.Load() {
			results[i].Watermark.Rows = 1
		}
	}
	return results
}

func (w *world) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if hook := w.beforeSwap.Load(); hook != nil {
		(*hook)(txn)
	}
	if w.isDown(txn.Steps[0].Key) {
		return 0, w.outage()
	}
	return w.Memory.Swap(ctx, txn)
}

func (w *world) Merge(ctx context.Context, merges ...refstore.Merge) []refstore.Merged {
	results := make([]refstore.Merged, len(merges))
	for i, m := range merges {
		if full := w.pastShare.Load(); full != nil && *full == m.Family {
			results[i].Err = refstore.ErrPastShare
			continue
		}
		refused := w.refusesMerges.Load()
		if results[i].Err = w.outage(); !w.isDown(m.Family) && (refused == nil || *refused != m.Family) {
			results[i] = w.Memory.Merge(ctx, m)[0]
		}
	}
	return results
}

func (w *world) Labelled(ctx context.Context, q refstore.LabelQuery) ([]refstore.Labelled, error) {
	found, err := w.Memory.Labelled(ctx, q)
	if w.countsGroups {
		groups := map[uint32]bool{}
		for _, l := range found {
			groups[l.Label.Group] = true
		}
		delete(groups, q.Group)
		if sorted := slices.Sorted(maps.Keys(groups)); len(sorted) > q.Limit {
			found = slices.DeleteFunc(found, func(l refstore.Labelled) bool { return l.Label.Group >= sorted[q.Limit] && l.Label.Group != q.Group })
		}
	}
	for shard := range w.down.Range {
		if !q.Partial {
			return nil, w.outage()
		}
		found, err = slices.DeleteFunc(found, func(l refstore.Labelled) bool { return w.shardOf(l.Key) == shard }), refstore.ErrPartial
	}
	return found, err
}

func (w *world) ScanShard(
	ctx context.Context, shard cluster.ShardID, kind refstore.Kind, visit func(refstore.Entry) error, only ...cluster.Slot,
) (map[cluster.Slot]refstore.Fence, error) {
	if _, isDown := w.down.Load(shard); isDown {
		return nil, refstore.ErrUnavailable
	}
	for slot, owner := range w.State().Owners {
		if owner == shard {
			only = append(only, cluster.Slot(slot))
		}
	}
	return w.Memory.ScanShard(ctx, shard, kind, visit, only...)
}

// update moves a branch to a new tip, which it returns, or deletes it.
func (w *world) update(db *refdb.DB, n *Notifier, by refdb.Owner, branch string, deletes bool) (object.ID, error) {
	from, err := db.Read(w.t.Context(), testRepo, heads+branch)
	if err != nil {
		return object.ID{}, err
	}
	u := refdb.Update{From: from, Pusher: by.Credential + ":" + by.Person, Notify: n.Notify}
	if !deletes {
		copy(u.Tip[:], fmt.Sprintf("%020d", w.tips.Add(1)))
		u.Owners, u.Line = After(from, by, u.Pusher), &line.Line{Name: line.Name{Ref: heads + branch, ID: line.NewID()}}
	}
	_, err = db.Update(w.t.Context(), u)
	return u.Tip, err
}

func (w *world) push(by refdb.Owner, branches ...string) {
	w.t.Helper()
	for _, branch := range branches {
		_, err := w.update(w.db, w.notifier, by, branch, false)
		w.must(err)
	}
}

func (w *world) remove(branches ...string) {
	w.t.Helper()
	for _, branch := range branches {
		_, err := w.update(w.db, w.notifier, bob, branch, true)
		w.must(err)
	}
}

// tick raises the watermark past every notice, and has each shard that is up settle its own.
func (w *world) tick() error {
	return errors.Join(w.Raise(w.t.Context(), refstore.Fence{Rows: w.Advance()}), w.work())
}

func (w *world) work() (failure error) {
	for shard := range w.State().Shards {
		_, err := Settle(w.t.Context(), w.db, shard)
		failure = errors.Join(failure, err)
	}
	return failure
}

// settle gives notices the time to move from the spares, and to become rows.
func (w *world) settle() {
	w.t.Helper()
	for range 3 {
		w.must(w.tick())
	}
	w.must(Check(w.t.Context(), w.db, testRepo))
}

func request(caller refdb.Owner) Request {
	return Request{Repo: testRepo, Caller: caller, Within: refstore.Intervals{refstore.Below("refs/")}, ForPush: true}
}

// wantShown requires that a push be shown just some branches, each at its tip unless its shard is down.
func (w *world) wantShown(db *refdb.DB, req Request, branches ...string) Listing {
	w.t.Helper()
	listing, err := Shown(w.t.Context(), db, req)
	w.must(err)
	var got []string
	for _, tip := range listing.Tips {
		branch := strings.TrimPrefix(tip.Ref, heads)
		stored, err := refdb.Decode(w.Memory.Read(w.t.Context(), refstore.Query{Key: refKey(branch)})[0].Entry)
		if got = append(got, branch); err != nil || stored.Tip != tip.ID {
			w.t.Errorf("%s is shown at %v, and is at %v (%v)", branch, tip.ID, stored.Tip, err)
		}
	}
	for _, ref := range listing.Unread {
		if got = append(got, strings.TrimPrefix(ref, heads)); !w.isDown(refKey(got[len(got)-1])) {
			w.t.Errorf("%s is unread, though its shard is up", ref)
		}
	}
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(branches))) {
		w.t.Errorf("%+v is shown %v, and not %v", req.Caller, got, branches)
	}
	return listing
}

func (w *world) want(caller refdb.Owner, branches ...string) Listing {
	w.t.Helper()
	return w.wantShown(w.db, request(caller), branches...)
}

// cost returns the calls that something makes.
func (w *world) cost(do func()) refstore.Counts {
	before := w.Counts()
	do()
	after := w.Counts()
	return refstore.Counts{Keys: after.Keys - before.Keys, Swaps: after.Swaps - before.Swaps, Labelled: after.Labelled - before.Labelled}
}

func (w *world) keys(kind refstore.Kind) (entries []refstore.Entry) {
	for e, err := range w.List(w.t.Context(), refstore.Range{Kind: kind, Repo: testRepo}) {
		w.must(err)
		entries = append(entries, e)
	}
	return entries
}

func (w *world) shards() []cluster.ShardID { return slices.Sorted(maps.Keys(w.State().Shards)) }

// up returns those of some branches whose shards are.
func (w *world) up(branches []string) []string {
	return slices.DeleteFunc(slices.Clone(branches), func(branch string) bool { return w.isDown(refKey(branch)) })
}

func numbered(stem string, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprint(stem, i))
	}
	return names
}

func set[T any](t *testing.T, variable *T, value T) {
	before := *variable
	*variable = value
	t.Cleanup(func() { *variable = before })
}
