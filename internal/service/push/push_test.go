package push_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

const topic = "refs/heads/topic"

var zero object.ID

// start returns a cluster whose trunk has one commit.
func start(t *testing.T) (*Cluster, *Client, object.ID) {
	c, git := NewCluster(t), NewClient()
	first := git.Commit(Files{"README": Text("hello"), "src/a": Text("a"), "src/deep/b": Text("b"), "docs/c": "c"})
	c.Push(Trunk, first, git.Pack(first))
	return c, git, first
}

// edits returns the last of n commits that each edit one file.
func edits(git *Client, parent object.ID, path string, n int) object.ID {
	for i := range n {
		parent = git.Commit(Files{path: Text(fmt.Sprint(path, parent, i))}, parent)
	}
	return parent
}

func wantRefusal(t *testing.T, err error, reason push.Reason) {
	t.Helper()
	if refusal, ok := errors.AsType[*push.Refusal](err); !ok || refusal.Reason != reason {
		t.Fatalf("got %v, want a refusal as %s", err, reason)
	}
}

func TestAPushIsOneReadOnePackAndOneSwap(t *testing.T) {
	c, git, first := start(t)
	old := edits(git, first, "src/a", 1)
	c.Push(topic, old, git.Pack(old, first))
	tip := edits(git, old, "src/a", 1)
	if _, err := c.Store.RefDB.RecentTrunk(t.Context(), c.Repo); err != nil {
		t.Fatal(err)
	}

	refs, packs := c.Refs.Counts(), len(c.Packs.Names())
	if err := c.Pusher.Push(t.Context(), c.Request(topic, old, tip, git.Pack(tip, old)))[0].Err; err != nil {
		t.Fatal(err)
	}
	// The copy of trunk's record may have come of age meanwhile, which costs one more read.
	if now := c.Refs.Counts(); now.Swaps-refs.Swaps != 1 || now.Reads-refs.Reads > 2 || now.Lists != refs.Lists {
		t.Errorf("store calls went from %+v to %+v", refs, now)
	}
	if written := len(c.Packs.Names()) - packs; written != 1 {
		t.Errorf("wrote %d packs", written)
	}
	c.Check(git, topic)
}

func TestABranchAtATrunkCommitStoresNoPack(t *testing.T) {
	c, git, first := start(t)
	tip := edits(git, first, "README", 3)
	c.Push(Trunk, tip, git.Pack(tip, first))
	l := c.Push(topic, first, git.PackOf()).Line
	if len(l.Packs) != 0 || len(l.Bases) != 1 || l.Bases[0].Position != 1 {
		t.Errorf("line is %+v", l)
	}
}

func TestResentHistoryIsNotStoredAgain(t *testing.T) {
	c, git, first := start(t)
	trunk := edits(git, first, "README", 20)
	c.Push(Trunk, trunk, git.Pack(trunk, first))
	tip := edits(git, trunk, "src/a", 1)
	if l := c.Push(topic, tip, git.Pack(tip)).Line; l.Len() != 1 || l.Bytes(1) > 2000 {
		t.Errorf("line has %d positions in %d bytes", l.Len(), l.Bytes(l.Len()))
	}
	c.Check(git, topic)
}

func TestASmallBranchIsCopiedAndALargeOneBorrowed(t *testing.T) {
	for commits, bases := range map[int]int{3: 1, 300: 2} {
		c, git, first := start(t)
		below := edits(git, first, "src/a", commits)
		c.Push(topic, below, git.Pack(below, first))
		tip := edits(git, below, "src/a", 1)
		cold := c.Gateway(c.Refs, c.Packs)
		if l := cold.Push("refs/heads/stacked", tip, git.Pack(tip, below)).Line; len(l.Bases) != bases {
			t.Errorf("on %d commits, bases are %+v", commits, l.Bases)
		}
		c.Push(topic, zero, nil)
		c.Check(git, "refs/heads/stacked")
	}
}

func TestTrunkCopiesWhatItMerges(t *testing.T) {
	c, git, first := start(t)
	side := edits(git, first, "src/a", 300)
	c.Push(topic, side, git.Pack(side, first))
	merge := git.Commit(nil, first, side)
	if l := c.Push(Trunk, merge, git.Pack(merge, side)).Line; len(l.Bases) != 0 || l.Len() != 302 {
		t.Errorf("trunk has %d positions and bases %+v", l.Len(), l.Bases)
	}
	c.Check(git, Trunk)

	// The branch then moves up to trunk, which is a fast-forward that needs no pack.
	c.Repo.Rules = []cluster.Rule{{Refs: "*", NoForce: true}}
	c.Repo.LogRetention = time.Hour
	if l := c.Push(topic, merge, git.PackOf()).Line; len(l.Packs) != 0 {
		t.Errorf("the merged branch keeps %d packs", len(l.Packs))
	}
	if log, _ := reflog.Read(t.Context(), c.Store, c.Repo, topic, time.Now().Add(time.Hour), 1); log[0].Forced {
		t.Error("a fast-forward onto a new line is logged as forced")
	}
}

func TestAPullMergeCoversTheWholeLine(t *testing.T) {
	c, git, first := start(t)
	theirs, mine := edits(git, first, "README", 2), edits(git, first, "src/a", 2)
	c.Push(Trunk, theirs, git.Pack(theirs, first))
	merge := git.Commit(nil, mine, theirs)
	tip := edits(git, merge, "src/a", 1)
	l := c.Push(Trunk, tip, git.Pack(tip, theirs)).Line

	scope, _ := c.Store.NewReader(c.Repo).Open(l).Closure(t.Context())
	for id, want := range map[object.ID]int{theirs: 3, mine: 1, merge: 6, tip: 7} {
		if root, _, _ := scope.FindRoot(t.Context(), id); int(root.Covers.At(l.ID)) != want {
			t.Errorf("position %d covers %v, want %d", root.Position, root.Covers, want)
		}
	}
}

func TestRevertsAndLongChainsStayReadable(t *testing.T) {
	c, git, tip := start(t)
	for i := range 130 {
		next := git.Commit(Files{"src/a": Text([]any{i, "a", i / 7}[i%3])}, tip)
		c.Push(topic, next, git.Pack(next, tip))
		tip = next
	}
	c.Check(git, topic)
}

func TestTagsOfEveryKind(t *testing.T) {
	c, git, first := start(t)
	blob, tree := git.Add(object.TypeBlob, []byte("a key")), git.Tree(Files{"docs/c": "c", "x": "y"})
	inner := git.Tag("inner", first)
	for name, want := range map[string][2]object.ID{
		"light": {first}, "blob": {blob}, "annotated": {inner, first}, "nested": {git.Tag("nested", inner), first},
		"of-blob": {git.Tag("of-blob", blob), blob}, "of-tree": {git.Tag("of-tree", tree), tree},
	} {
		if got := c.Push("refs/tags/"+name, want[0], git.Pack(want[0], first)).Peeled; got != want[1] {
			t.Errorf("%s peels to %s, want %s", name, got, want[1])
		}
		c.Check(git, "refs/tags/"+name)
	}
	wantRefusal(t, c.Try(topic, inner, git.PackOf()), push.BadName)
}

func TestRefsOfOnePushShareTheirHistory(t *testing.T) {
	c, git := NewCluster(t), NewClient()
	trunk := edits(git, git.Commit(Files{"a": "a"}), "a", 10)
	side := edits(git, trunk, "b", 2)
	tag := git.Tag("v1", side)
	req := push.Request{Repo: c.Repo, Pack: git.Pack(tag), Commands: []protocol.Update{
		{Ref: "refs/tags/v1", New: tag}, {Ref: topic, New: side}, {Ref: "refs/heads/a..b", New: side}, {Ref: Trunk, New: trunk},
	}}
	results := c.Pusher.Push(t.Context(), req)
	wantRefusal(t, results[2].Err, push.BadName)
	for ref, positions := range map[string]int{Trunk: 11, topic: 2, "refs/tags/v1": 3} {
		c.Check(git, ref)
		if got := int(c.Record(ref).Line.Len()); got != positions {
			t.Errorf("%s has %d positions, want %d", ref, got, positions)
		}
	}
}

func TestBadPushesChangeNothing(t *testing.T) {
	c, git, first := start(t)
	good := edits(git, first, "src/a", 1)
	entry := func(mode object.Mode, name string, id object.ID) object.ID {
		tree := object.SHA1.AppendEntry(nil, object.TreeEntry{Mode: mode, Name: []byte(name), ID: id})
		return git.CommitTree(git.Add(object.TypeTree, tree, id), first)
	}
	storedBlob := git.Add(object.TypeBlob, []byte("c"))
	dotGit, confused := entry(0o100644, ".GIT", storedBlob), entry(object.ModeTree, "dir", storedBlob)
	hostile := git.Commit(Files{".gitmodules": "[submodule \"x\"]\n\turl = -oProxyCommand=evil\n"}, first)
	orphan := edits(git, good, "src/a", 1)
	treeParent := git.CommitTree(git.Tree(nil), git.Tree(Files{"docs/c": "c"}))
	whole := git.Pack(good, first)

	for name, bad := range map[string]struct {
		tip    object.ID
		pack   []byte
		reason push.Reason
	}{
		"truncated":         {good, whole[:len(whole)-30], push.BadPack},
		"missing blob":      {good, git.PackOf(git.Reachable(good)[:2]...), push.Incomplete},
		"missing parent":    {orphan, git.PackOf(orphan), push.Incomplete},
		"missing tip":       {good, git.PackOf(), push.Incomplete},
		".git entry":        {dotGit, git.Pack(dotGit, first), push.BadPack},
		"blob as tree":      {confused, git.Pack(confused, first), push.BadPack},
		"tree as parent":    {treeParent, git.Pack(treeParent, first), push.BadPack},
		"hostile submodule": {hostile, git.Pack(hostile, first), push.BadPack},
	} {
		t.Run(name, func(t *testing.T) {
			wantRefusal(t, c.Try(topic, bad.tip, bad.pack), bad.reason)
			if c.Record(topic).Exists() || len(c.Packs.Names()) != 1 {
				t.Error("the push left something behind")
			}
		})
	}
}

// blind is the Visibility of a caller who is sure to be shown nothing.
type blind struct{ sharesName, strict bool }

func (blind) Lists(string) bool                              { return false }
func (blind) Shows(context.Context, string) bool             { return false }
func (blind) ShowsWith(context.Context, string, string) bool { return false }
func (b blind) Strict(context.Context, []string) bool        { return b.strict }
func (b blind) Shared() bool                                 { return b.sharesName }

func TestAPushDeletesNoUnlistedRefThatAStrangerHasJustMadeAgain(t *testing.T) {
	c, git, first := start(t)
	request := func(user string, from, to object.ID) push.Request {
		req := c.Request(topic, from, to, git.PackOf())
		req.User, req.Owner.Person, req.Visibility = user, user, blind{}
		return req
	}
	other := c.Gateway(c.Refs, c.Packs).Pusher
	other.Push(t.Context(), request("alice", zero, first))
	deletion := request("alice", first, zero)
	deletion.Recheck = func(ctx context.Context, _ int64) (*cluster.State, error) { // just before the swap
		other.Push(ctx, request("alice", first, zero))
		other.Push(ctx, request("bob", zero, first))
		return c.State(), nil
	}
	wantRefusal(t, c.Pusher.Push(t.Context(), deletion)[0].Err, push.Policy)
	if r := c.Record(topic); r.Tip != first || r.Pusher != ":bob" {
		t.Errorf("the ref is now %+v", r)
	}
}

func TestAnUnshownBranchTakesOnlyAFastForwardUnderASharedName(t *testing.T) {
	c, git, first := start(t)
	old := edits(git, first, "src/a", 1)
	c.Push(topic, old, git.Pack(old, first))
	forward, rival := edits(git, old, "src/a", 1), edits(git, first, "README", 1)
	var visibility blind
	hasAsked := true
	try := func(tip object.ID, strict, createOnly bool) error {
		req := c.Request(topic, zero, tip, git.Pack(tip, first))
		visibility.strict = strict
		req.CreateOnly, req.Visibility, req.FastForwardsUnshown = createOnly, visibility, hasAsked
		return c.Pusher.Push(t.Context(), req)[0].Err
	}
	wantRefusal(t, try(forward, false, false), push.Unlisted) // It may be a lease that says "only if it does not exist".
	visibility.sharesName, hasAsked = true, false
	wantRefusal(t, try(forward, false, false), push.Unlisted)
	hasAsked = true
	wantRefusal(t, try(forward, true, false), push.Stale)
	wantRefusal(t, try(forward, false, true), push.Exists)
	wantRefusal(t, try(rival, false, false), push.Unlisted)
	wantRefusal(t, try(first, false, false), push.Unlisted)
	wantRefusal(t, try(zero, false, false), push.Unlisted)
	for range 2 { // the second is a replay
		if err := try(forward, false, false); err != nil || c.Record(topic).Line.Len() != 2 {
			t.Fatal(err)
		}
	}
}

func TestALeaseIsNotTakenForAPushBecauseTheCacheIsLost(t *testing.T) {
	c, git, first := start(t)
	old := edits(git, first, "src/a", 1)
	c.Push(topic, old, git.Pack(old, first))
	copied := c.Request("refs/heads/copy", zero, old, git.PackOf())
	if err := c.Pusher.Push(t.Context(), copied)[0].Err; err != nil {
		t.Fatal(err)
	}
	c.Cache.Lose()
	forward := edits(git, old, "src/a", 1)
	lease := c.Request(topic, zero, forward, git.Pack(forward, old))
	lease.Visibility, lease.FastForwardsUnshown = blind{sharesName: true}, true
	wantRefusal(t, c.Pusher.Push(t.Context(), lease)[0].Err, push.Unlisted)
}

func TestPolicy(t *testing.T) {
	c, git, first := start(t)
	forward, rewrite := edits(git, first, "README", 1), git.Commit(Files{"a": "a"})
	for _, test := range []struct {
		rule cluster.Rule
		tip  object.ID
	}{
		{cluster.Rule{NoForce: true}, rewrite},
		{cluster.Rule{NoDelete: true}, zero},
		{cluster.Rule{QueueOnly: true}, forward},
		{cluster.Rule{Pushers: []cluster.Pattern{"release-*"}}, forward},
	} {
		test.rule.Refs = Trunk
		c.Repo.Rules = []cluster.Rule{test.rule}
		wantRefusal(t, c.Try(Trunk, test.tip, git.Pack(test.tip, first)), push.Policy)
	}
}

func TestOfManyContendersOneWinsAndTheRestWriteNothing(t *testing.T) {
	c, git, first := start(t)
	requests := make([]push.Request, 100)
	for i := range requests {
		tip := git.Commit(Files{"README": Text(i)}, first)
		requests[i] = c.Request(Trunk, first, tip, git.Pack(tip, first))
	}
	errs := make([]error, len(requests))
	var contenders sync.WaitGroup
	for i := range requests {
		contenders.Go(func() { errs[i] = c.Pusher.Push(t.Context(), requests[i])[0].Err })
	}
	contenders.Wait()

	winners := 0
	for _, err := range errs {
		if err == nil {
			winners++
		} else if err.Error() != "fetch first" {
			t.Errorf("a loser was told %q", err)
		}
	}
	if packs, swaps := len(c.Packs.Names()), c.Refs.Counts().Swaps; winners != 1 || packs != 2 || swaps != 4 { // Trunk has a copy.
		t.Errorf("%d winners, %d packs and %d swaps; want 1, 2 and 4", winners, packs, swaps)
	}
}

func TestAPushOfSeveralRefsWaitsForASilentShardOnce(t *testing.T) {
	c, git, root := start(t)
	req := push.Request{Repo: c.Repo}
	var sent []object.ID
	for i := range 4 {
		unsent := edits(git, root, fmt.Sprint(i), 1)
		sent = append(sent, unsent)
		req.Commands = append(req.Commands, protocol.Update{Ref: fmt.Sprint("refs/heads/b", i), New: edits(git, unsent, "x", 1)})
	}
	tips := []object.ID{req.Commands[0].New, req.Commands[1].New, req.Commands[2].New, req.Commands[3].New}
	req.Pack = git.Pack(git.Commit(Files{}, tips...), sent...)
	var waits atomic.Int64
	gateway := c.Gateway(Searched{Store: c.Refs, Before: func(q refstore.RootQuery) error {
		if q.Partial {
			return refstore.ErrPartial
		}
		waits.Add(1)
		return refstore.ErrUnavailable
	}}, c.Packs)
	for _, result := range gateway.Pusher.Push(t.Context(), req) {
		if !errors.Is(result.Err, refstore.ErrUnavailable) || waits.Load() != 1 {
			t.Errorf("after %d waits, %s ended in %v", waits.Load(), result.Ref, result.Err)
		}
	}
}
