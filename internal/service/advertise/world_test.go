package advertise

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

const trunk = pushtest.Trunk

// world is a repository on 64 shards, on a clock that moves only when everything waits.
type world struct {
	*pushtest.Cluster
	t      *testing.T
	client *pushtest.Client
	state  *cluster.State
	// commits are trunk's, oldest first.
	commits []object.ID

	mu    sync.Mutex
	down  cluster.ShardID
	asked map[cluster.ShardID]bool
	// peersReach says that the shard which seems down is only cut off from the gateways under test.
	peersReach atomic.Bool
}

// inWorld runs a test on a repository with one commit and some branches. Past 20 of those, it is too
// large to show to a push, and lists only trunk and its tags.
func inWorld(t *testing.T, others int, test func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{Cluster: pushtest.NewCluster(t), t: t, client: pushtest.NewClient()}
		w.Repo.Listing.Limit, w.asked = 20, map[cluster.ShardID]bool{}
		if others > w.Repo.Listing.Limit {
			w.Repo.Listing.Unlist(cluster.Unlisted{Prefix: branches})
		}
		w.state = &cluster.State{Shards: map[cluster.ShardID]cluster.Shard{}, Nodes: map[cluster.NodeID]cluster.Node{}}
		for slot := range w.state.Owners {
			id := cluster.ShardID(1 + slot%64)
			w.state.Owners[slot], w.state.Shards[id] = id, cluster.Shard{ID: id, Members: []cluster.NodeID{cluster.NodeID(id)}}
			w.state.Nodes[cluster.NodeID(id)] = cluster.Node{Addr: fmt.Sprint(id)}
		}
		w.state.Repos = cluster.ReposOf(w.Repo)
		w.grow(1)
		for i := range others {
			w.create(fmt.Sprintf("refs/heads/others/%d", i))
		}
		test(w)
		w.fail("")
		time.Sleep(time.Minute) // Background work ends.
	})
}

func (w *world) State() *cluster.State {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.state
}

func (w *world) UpdateRepo(_ context.Context, name string, edit func(*cluster.Repo) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	state, repo := *w.state, *w.state.Repos.Get(name)
	err := edit(&repo)
	state.Repos = cluster.ReposOf(&repo)
	if err == nil {
		w.state = &state
	}
	return err
}

func (w *world) policy() cluster.Listing { return w.State().Repos.Get(w.Repo.Name).Listing }

func (w *world) setPolicy(edit func(*cluster.Listing)) {
	w.UpdateRepo(w.t.Context(), w.Repo.Name, func(repo *cluster.Repo) error { edit(&repo.Listing); return nil })
}

func (w *world) gateway() *Lister { return w.gatewayOver(shardedStore{w.Refs, w}) }

func (w *world) gatewayOver(refs refstore.Store) *Lister {
	v := New(w.Gateway(refs, w.Packs).Store, w, w.isDown)
	v.readOwn, v.names.DB = w.readOwn, w.Store.RefDB
	return v
}

// readOwn answers as rows do, whose own tests are in package owners.
func (w *world) readOwn(ctx context.Context, _ *refdb.DB, req owners.Request) (owners.Listing, error) {
	own, err := owners.Shown(ctx, w.Store.RefDB, req)
	own.Tips = slices.DeleteFunc(own.Tips, func(tip refdb.Tip) bool {
		isDown := w.isDown(shardOf(w.State(), w.Repo.ID, tip.Ref))
		if isDown {
			own.Unread = append(own.Unread, tip.Ref)
		}
		return isDown
	})
	if own.Own = min(own.Own, len(own.Tips)); len(own.Unread) > 0 && !req.ForPush {
		return owners.Listing{}, refstore.ErrUnavailable
	}
	return own, err
}

func slotOf(repo cluster.RepoID, ref string) cluster.Slot {
	return refstore.Key{Repo: repo, Name: ref}.Slot()
}

func shardOf(state *cluster.State, repo cluster.RepoID, ref string) cluster.ShardID {
	return state.Owners[slotOf(repo, ref)]
}

func (w *world) isDown(shard cluster.ShardID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return shard == w.down
}

func (w *world) user(name string) Caller {
	grant := auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{w.Repo.ID}}
	return Caller{Repo: w.Repo, Who: auth.Identity{ID: "token", User: name, Grant: grant}}
}

func (w *world) grow(commits int) {
	old := slices.Clone(w.commits[max(0, len(w.commits)-1):])
	for range commits {
		parents := w.commits[max(0, len(w.commits)-1):]
		w.commits = append(w.commits, w.client.Commit(pushtest.Files{"f": fmt.Sprint(len(w.commits))}, parents...))
	}
	tip := w.commits[len(w.commits)-1]
	w.Push(trunk, tip, w.client.Pack(tip, old...))
}

func (w *world) create(refs ...string) (updates []protocol.Update) {
	for _, ref := range refs {
		w.Push(ref, w.commits[0], nil)
		updates = append(updates, protocol.Update{Ref: ref, New: w.commits[0]})
	}
	return updates
}

// name makes some refs a caller's latest names, whether or not they exist.
func (w *world) name(v *Lister, c Caller, refs ...string) {
	w.t.Helper()
	if err := v.remember(w.t.Context(), c, refs, true); err != nil {
		w.t.Fatal(err)
	}
}

// fail stops the shard of a ref, and starts the one that was stopped.
func (w *world) fail(ref string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.down = 0
	if ref != "" {
		w.down = shardOf(w.state, w.Repo.ID, ref)
	}
}

func (w *world) reaches(key refstore.Key) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked[w.state.Owners[key.Slot()]] = true
	return w.state.Owners[key.Slot()] != w.down
}

type cost struct{ reads, shards, lists, refreshes, recalls, remembers, gets, puts, owned int }

func (w *world) costOf(work func()) cost {
	synctest.Wait()
	refs, entries := w.Refs.Counts(), w.Cache.Counts()
	clear(w.asked)
	work()
	synctest.Wait()
	return cost{
		w.Refs.Counts().Reads - refs.Reads, len(w.asked), w.Refs.Counts().Lists - refs.Lists,
		w.Refs.Counts().Changes - refs.Changes,
		w.Refs.Counts().Recalls - refs.Recalls, w.Refs.Counts().Merges - refs.Merges,
		w.Cache.Counts().Gets - entries.Gets, w.Cache.Counts().Puts - entries.Puts,
		w.Refs.Counts().Labelled - refs.Labelled,
	}
}

type shardedStore struct {
	refstore.Store
	w *world
}

func (s shardedStore) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	results := s.Store.Read(ctx, queries...)
	for i, query := range queries {
		switch {
		case s.w.reaches(query.Key), query.Partial && s.w.peersReach.Load():
		case query.Partial || travel(ctx, timeouts.ShardCall) != nil || !s.w.reaches(query.Key):
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func (s shardedStore) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	return func(yield func(refstore.Entry, error) bool) {
		limit, short := r.Limit, false
		r.Limit = 0
		for entry, err := range s.Store.List(ctx, r) {
			if s.w.reaches(entry.Key) {
				limit--
				if !yield(entry, err) || limit == 0 {
					return
				}
			} else if short = true; !r.Partial {
				yield(refstore.Entry{}, refstore.ErrUnavailable)
				return
			}
		}
		if short {
			yield(refstore.Entry{}, refstore.ErrPartial)
		}
	}
}

func (s shardedStore) Changes(
	ctx context.Context, r refstore.Range, since refstore.Checkpoint,
) ([]refstore.Entry, refstore.Checkpoint, error) {
	changes, next, err := s.Store.Changes(ctx, r, since)
	time.Sleep(tripTime)
	s.w.mu.Lock()
	defer s.w.mu.Unlock()
	if s.w.down != 0 {
		return nil, nil, refstore.ErrUnavailable
	}
	return changes, next, err
}

// tripTime is how long the answer to a call for changes takes to come back.
const tripTime = time.Millisecond

// names shortens the name of a branch, and ends that of a ref which was not read with a question mark.
func names(tips iter.Seq2[refdb.Tip, error]) (refs []string, _ error) {
	for tip, err := range tips {
		if err != nil {
			return refs, err
		}
		if tip.ID == UnreadID(object.SHA1) {
			tip.Ref += "?"
		}
		refs = append(refs, strings.TrimPrefix(tip.Ref, branches))
	}
	return refs, nil
}

// advertised returns all the names that a push is shown.
func (w *world) advertised(v *Lister, c Caller) (refs []string, haves []object.ID) {
	w.t.Helper()
	listing, err := v.ForPush(w.t.Context(), c)
	if err == nil {
		refs, err = names(listing.Refs)
	}
	if err != nil {
		w.t.Fatal(err)
	}
	return refs, listing.Haves
}

// forPush is advertised, without the canaries.
func (w *world) forPush(v *Lister, c Caller) (refs []string, haves []object.ID) {
	w.t.Helper()
	refs, haves = w.advertised(v, c)
	return slices.DeleteFunc(refs, func(ref string) bool { return IsCanary(branches + ref) }), haves
}

func (w *world) forFetch(v *Lister, c Caller, prefixes ...string) ([]string, error) {
	listing, err := v.ForFetch(w.t.Context(), c, prefixes, FetchHooks{})
	if err != nil {
		return nil, err
	}
	refs, err := names(tipsOf(listing.Runs))
	if listing.Head != nil {
		refs = append([]string{head}, refs...)
	}
	return refs, err
}

func (w *world) wantFetch(v *Lister, c Caller, prefixes []string, want ...string) {
	w.t.Helper()
	if got, err := w.forFetch(v, c, prefixes...); err != nil || !slices.Equal(got, want) {
		w.t.Errorf("%v lists %v, %v; want %v", prefixes, got, err, want)
	}
}

func (w *world) wantPush(v *Lister, c Caller, want ...string) {
	w.t.Helper()
	if got, _ := w.forPush(v, c); !slices.Equal(got, want) {
		w.t.Errorf("%s is shown %v; want %v", c.Who.User, got, want)
	}
}

// byName is what `git fetch origin name` sends, with further prefixes.
func byName(name string, further ...string) (prefixes []string) {
	for _, form := range forms {
		prefixes = append(prefixes, form[0]+name+form[1])
	}
	return append(prefixes, further...)
}
