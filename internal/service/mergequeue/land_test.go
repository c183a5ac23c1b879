package mergequeue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

type files = pushtest.Files

// site is a cluster whose trunk has one commit and takes changes only through the queue.
type site struct {
	*pushtest.Cluster
	t      *testing.T
	git    *pushtest.Client
	first  object.ID
	lander *Lander
}

func newSite(t *testing.T, start files) *site {
	s := &site{Cluster: pushtest.NewCluster(t), t: t, git: pushtest.NewClient()}
	s.first = s.git.Commit(start)
	s.Push(pushtest.Trunk, s.first, s.git.Pack(s.first))
	s.Repo.Rules = []cluster.Rule{{Refs: pushtest.Trunk, QueueOnly: true, NoForce: true}}
	s.lander = New(Config{Store: s.Store, Pusher: s.Pusher})
	return s
}

func (s *site) request(tip object.ID) push.Request {
	return s.Request("refs/for/main", object.ID{}, tip, s.git.Pack(tip, s.first))
}

func (s *site) try(tip object.ID, style Style) push.Result {
	return s.lander.Land(context.Background(), s.request(tip), Terms{Style: style}, func() {})
}

func (s *site) land(tip object.ID, style Style) object.ID {
	s.t.Helper()
	result := s.try(tip, style)
	if result.Err != nil {
		s.t.Fatal(result.Err)
	}
	return result.New
}

// log returns trunk's first-parent history, newest first.
func (s *site) log() []commit { return s.logOf(pushtest.Trunk) }

func (s *site) logOf(ref string) (commits []commit) {
	s.t.Helper()
	b, err := s.lander.openBatch(s.t.Context(), s.Store.NewReader(s.Repo), ref)
	for id := b.tip; err == nil; {
		var c commit
		c, err = b.commit(s.t.Context(), id)
		commits = append(commits, c)
		if len(c.Parents) == 0 {
			break
		}
		id = c.Parents[0]
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return commits
}

func (s *site) want(commits int, content files) {
	s.t.Helper()
	if log := s.log(); len(log) != commits || log[0].Tree != s.git.Tree(content) {
		s.t.Errorf("trunk has %d commits, want %d; the right files: %t", len(log), commits, log[0].Tree == s.git.Tree(content))
	}
}

// stall is a part of an upload that brings no bytes, while something else happens.
type stall func()

func (s stall) Read([]byte) (int, error) {
	s()
	return 0, io.EOF
}

func TestAChangeWhoseUploadOutlastsTrunksPacksLands(t *testing.T) {
	s := newSite(t, files{"a": "a"})
	req := s.request(s.git.Commit(files{"b": "b"}, s.first))
	reclaim := func() {
		trunk := s.Record(pushtest.Trunk)
		if _, err := s.Store.Compact(t.Context(), trunk.Line.Name, trunk.Line.Packs, s.Packs); err != nil {
			t.Error(err)
		}
		s.Packs.Delete(t.Context(), trunk.Locations()...)
	}
	req.Pack, req.Upload = nil, io.MultiReader(stall(reclaim), bytes.NewReader(req.Pack))
	if err := s.lander.Land(t.Context(), req, Terms{}, func() {}).Err; err != nil {
		t.Fatal(err)
	}
	s.want(2, files{"a": "a", "b": "b"})
}

func TestStaleChangesAllLandInFewSwaps(t *testing.T) {
	s := newSite(t, files{"README": "hello"})
	all := files{"README": "hello"}
	requests := make([]push.Request, 200)
	for i := range requests {
		path := fmt.Sprintf("src/%d/%d", i%7, i)
		all[path] = pushtest.Text(i)
		requests[i] = s.request(s.git.Commit(files{path: all[path]}, s.first))
	}
	var clients sync.WaitGroup
	for _, req := range requests {
		clients.Go(func() {
			if err := s.lander.Land(t.Context(), req, Terms{}, func() {}).Err; err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	s.want(201, all)
	if swaps := s.Refs.Counts().Swaps; swaps > 150 {
		t.Errorf("200 changes took %d swaps", swaps)
	}
}

func TestAChangeLandsOnceHoweverOftenItIsSent(t *testing.T) {
	for style, commits := range map[Style]int{Rebase: 4, Squash: 3, Merge: 3} {
		s := newSite(t, files{"a": "0"})
		s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
		tip := s.git.Commit(files{"c": "2"}, s.git.Commit(files{"c": "1"}, s.first))
		s.land(tip, style)
		s.want(commits, files{"a": "0", "b": "1", "c": "2"})

		// Even after it has been undone, so that its edit would apply again, and by another queue.
		s.Repo.Rules = nil
		undo := s.git.CommitTree(s.git.Tree(files{"a": "0"}), s.Record(pushtest.Trunk).Tip)
		s.Push(pushtest.Trunk, undo, s.git.PackOf(undo))
		other := s.Gateway(s.Refs, s.Packs)
		s.lander = New(Config{Store: other.Store, Pusher: other.Pusher})
		if again := s.try(tip, style); again.Err != nil || again.Old != again.New {
			t.Errorf("style %d landed again: %+v", style, again)
		}
		s.want(commits+1, files{"a": "0"})
	}
}

func TestAChangeOnOneThatLandedAddsOnlyItsOwnCommits(t *testing.T) {
	for _, style := range []Style{Rebase, Squash} {
		s := newSite(t, files{"a": "0"})
		s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
		one := s.git.Commit(files{"a": "1"}, s.first)
		s.land(one, style)
		s.land(s.git.Commit(files{"a": "2"}, one), style)
		s.want(4, files{"a": "2", "b": "1"})
	}
}

func TestCommitsThatHaveLandedDoNotCountTowardsTheLengthOfAChange(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
	landed := s.git.Commit(files{"a": "1"}, s.first)
	s.land(landed, Rebase)
	full, tree := landed, s.git.Tree(files{"a": "2"})
	for range maxCommits {
		full = s.git.CommitTree(tree, full)
	}
	tip := s.git.Commit(files{"a": "3"}, full)
	if err := s.try(tip, Squash).Err; push.ReasonOf(err) != push.Policy || !strings.HasSuffix(err.Error(), "this is 1001") {
		t.Errorf("a change that is one too long ended in %v", err)
	}
	s.land(full, Squash)
	s.land(tip, Rebase)
	s.want(5, files{"a": "3", "b": "1"})
}

func TestAConflictIsRefusedWithItsPathsAndLandsNothing(t *testing.T) {
	s := newSite(t, files{"src/a": "0", "b": "0"})
	s.land(s.git.Commit(files{"src/a": "1", "b": ""}, s.first), Rebase)
	harmless := s.git.Commit(files{"c": "1"}, s.first)
	err := s.try(s.git.Commit(files{"src/a": "2", "b": "2"}, harmless), Rebase).Err
	if refusal, ok := errors.AsType[*push.Refusal](err); !ok || !strings.HasPrefix(refusal.Message, "conflict in b, src/a;") {
		t.Errorf("got %v", err)
	}
	s.want(2, files{"src/a": "1"})
}

func TestARebaseKeepsAuthorAndMessageAndAMergeKeepsTheCommit(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
	signed := func(path string) object.ID {
		tree := s.git.Tree(files{"a": "0", path: "1"})
		return s.git.Add(object.TypeCommit, fmt.Appendf(nil, "tree %s\nparent %s\nauthor Ada <ada@example.com> 1 +0100\n"+
			"committer Bo <bo@example.com> 2 +0100\ngpgsig BEGIN\n \n END\n\nSubject\n\nBody\n", tree, s.first), tree, s.first)
	}
	s.land(signed("c"), Rebase)
	if c := s.log()[0]; c.message != "Subject\n\nBody\n" || strings.Contains(c.headers, "END") ||
		!strings.Contains(c.headers, "\nauthor Ada <ada@example.com> 1 +0100\ncommitter Bo <bo@example.com> ") {
		t.Errorf("rebased as %+v", c)
	}
	s.land(signed("d"), Merge)
	if c := s.log()[0]; len(c.Parents) != 2 || c.Parents[1] != signed("d") {
		t.Errorf("merged as %+v", c)
	}
}

func TestARebaseRefusesToLoseWhatAMergeCommitDid(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	theirs, mine := s.git.Commit(files{"b": "1"}, s.first), s.git.Commit(files{"c": "1"}, s.first)
	s.land(theirs, Rebase)
	if err := s.try(s.git.Commit(files{"evil": "1"}, mine, theirs), Rebase).Err; err == nil {
		t.Error("the merge's own edit was dropped")
	}
	s.land(s.git.Commit(nil, mine, theirs), Rebase)
	s.want(3, files{"a": "0", "b": "1", "c": "1"})
}

// mute applies swaps but never says so.
type mute struct{ refstore.Store }

func (m mute) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	_, _ = m.Store.Swap(ctx, txn)
	return 0, refstore.ErrUnknown
}

func TestASwapOfUnknownOutcomeDoesNotLandAChangeTwice(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
	deaf := s.Gateway(mute{s.Refs}, s.Packs)
	s.lander = New(Config{Store: deaf.Store, Pusher: deaf.Pusher})
	s.land(s.git.Commit(nil, s.first), Rebase) // an empty commit would apply any number of times
	s.want(3, files{"a": "0", "b": "1"})
}

func TestACommitThatWasLeftOutIsNotAppliedUnderALaterChange(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.land(s.git.Commit(files{"a": "1", "b": "1"}, s.first), Rebase)
	undone := s.git.Commit(files{"a": "0"}, s.git.Commit(files{"a": "1"}, s.first))
	s.land(undone, Rebase)
	s.land(s.git.Commit(files{"c": "1"}, undone), Rebase)
	s.want(4, files{"a": "0", "b": "1", "c": "1"})
}

func TestAChangeWithTwoMergeBasesDoesNotBringBackADeletedFile(t *testing.T) {
	for _, colleagues := range []Style{Rebase, Merge} {
		s := newSite(t, files{"a": "0"})
		added := s.land(s.git.Commit(files{"secret": "1"}, s.first), Rebase)
		theirs := s.git.Commit(files{"b": "1"}, s.first)
		s.land(theirs, colleagues)
		s.land(s.git.Commit(files{"c": "1"}, s.git.Commit(files{"c": "0"}, added), theirs), Squash)
		s.want(4, files{"a": "0", "b": "1", "c": "1", "secret": "1"})

		s.land(s.git.Commit(files{"secret": ""}, added), Rebase)
		for i, style := range []Style{Squash, Merge} {
			s.land(s.git.Commit(nil, s.git.Commit(files{"d": "1"}, added), theirs), style)
			s.want(6+i, files{"a": "0", "b": "1", "c": "1", "d": "1"})
		}
	}
}

func TestTheMergeOfMergeBasesHasABoundOnItsDepth(t *testing.T) {
	was := maxCrossings
	maxCrossings = 8
	defer func() { maxCrossings = was }()
	for crossings, want := range map[int]error{4: nil, 16: errTooCostly} {
		s := newSite(t, files{"a": "0"})
		s.Repo.Rules = nil
		left, right := s.git.Commit(files{"b": "1"}, s.first), s.git.Commit(files{"c": "1"}, s.first)
		for range crossings {
			left, right = s.git.Commit(nil, left, right), s.git.Commit(nil, right, left)
		}
		ours := s.git.Commit(files{"a": "1"}, left, right)
		s.Push(pushtest.Trunk, ours, s.git.Pack(ours, s.first))
		if err := s.try(s.git.Commit(files{"d": "1"}, right, left), Merge).Err; !errors.Is(err, want) {
			t.Errorf("after %d crossings, a change got %v", crossings, err)
		}
	}
}

func TestAChangeThatMergedTrunkIsComparedWithWhatItMerged(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	merged := s.land(s.git.Commit(files{"a": "1"}, s.first), Rebase)
	s.land(s.git.Commit(files{"a": "2"}, merged), Rebase)
	s.land(s.git.Commit(nil, merged, s.git.Commit(files{"b": "1"}, s.first)), Squash)
	s.want(4, files{"a": "2", "b": "1"})
}

func TestALandingIsRememberedWhenItsBranchIsCopiedToANewLine(t *testing.T) {
	const topic = "refs/heads/topic"
	s := newSite(t, files{"a": "0"})
	ahead := s.git.Commit(files{"b": "1"}, s.first)
	s.Push(topic, ahead, s.git.Pack(ahead, s.first))
	change := s.git.Commit(files{"c": "1"}, s.first)
	send := func() push.Result {
		req := s.Request("refs/for/topic", object.ID{}, change, s.git.Pack(change, s.first))
		return s.lander.Land(t.Context(), req, Terms{}, func() {})
	}
	landed := send().New
	for _, content := range []string{"to be amended", "amended"} {
		undo := s.git.CommitTree(s.git.Tree(files{"a": content}), landed)
		s.Push(topic, undo, s.git.Pack(undo, landed))
	}
	if again := send(); again.Err != nil || again.Old != landed || again.New != landed {
		t.Errorf("it landed again: %+v", again)
	}
}

func TestAChangeLandsOnABranchThatBorrowsItsParentWithoutReachingIt(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.Repo.Rules = nil
	aside, topic := s.git.Commit(files{"b": "1"}, s.first), s.git.Commit(files{"c": "1"}, s.first)
	both := s.git.Commit(nil, aside, topic)
	s.Push(pushtest.Trunk, both, s.git.Pack(both, s.first))
	s.Push("refs/heads/topic", topic, nil)
	change := s.git.Commit(files{"d": "1"}, aside)
	req := s.Request("refs/for/topic", object.ID{}, change, s.git.Pack(change, both))
	if err := s.lander.Land(t.Context(), req, Terms{Style: Merge}, func() {}).Err; err != nil {
		t.Fatal(err)
	}
	if got := s.logOf("refs/heads/topic")[0].Tree; got != s.git.Tree(files{"a": "0", "b": "1", "c": "1", "d": "1"}) {
		t.Errorf("landed the tree %s", got)
	}
}

func TestAMergedTreeIsWrittenWithTodaysModes(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.Repo.Rules = nil
	blob, folder := s.git.Add(object.TypeBlob, []byte("0")), s.git.Tree(files{"f": "0"})
	old := func(extra string, parent object.ID) object.ID {
		data := fmt.Appendf(nil, "100664 a\x00%s040000 d\x00%s100644 %s\x00%[1]s", object.SHA1.Bytes(&blob), object.SHA1.Bytes(&folder), extra)
		return s.git.CommitTree(s.git.Add(object.TypeTree, data, blob, folder), parent)
	}
	base := old("x", s.first)
	for ref, tip := range map[string]object.ID{pushtest.Trunk: old("y", base), "refs/heads/old": old("y", old("x", base))} {
		req := s.Request(ref, s.Record(ref).Tip, tip, s.git.Pack(tip, s.first))
		req.Lenient = true
		if err := s.Pusher.Push(t.Context(), req)[0].Err; err != nil {
			t.Fatal(err)
		}
	}
	s.land(s.Record("refs/heads/old").Tip, Merge)
	s.want(4, files{"a": "0", "d/f": "0", "y": "0"})
}

func TestACopyThatABranchOnlyBorrowsDoesNotHideOneThatItReaches(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	fix, side, release := s.git.Commit(files{"fix": "1"}, s.first), s.git.Commit(files{"side": "1"}, s.first), s.git.Commit(files{"r": "1"}, s.first)
	s.Push("refs/heads/release", release, s.git.Pack(release, s.first))
	s.landOn("release", fix, Rebase)
	s.landOn("release", side, Merge) // On the release's line it comes after the copy of the fix, which it does not reach.
	if _, err := s.Store.RefDB.Share(t.Context(), s.Repo.ID, s.Record("refs/heads/release").Line.Name); err != nil {
		t.Fatal(err)
	}
	s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
	undone := s.git.CommitTree(s.git.Tree(files{"a": "0"}), s.land(fix, Rebase), side)
	s.Push("refs/heads/both", undone, s.git.PackOf(undone))

	if again := s.landOn("both", fix, Squash); again.Old != again.New {
		t.Error("a commit that had landed, and been undone, landed again")
	}
}

func TestAChangeWhoseBaseIsForcedAwayWhileItWaitsIsToldSo(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	s.Repo.Rules = nil
	second := s.git.Commit(files{"b": pushtest.Text(1)}, s.first)
	s.Push(pushtest.Trunk, second, s.git.Pack(second, s.first))
	tip := s.git.Commit(files{"b": pushtest.Text(1) + "more"}, second)
	blob := func(text string) object.ID { return s.git.Add(object.TypeBlob, []byte(text)) }
	entries := packfile.AppendDelta(nil, blob(pushtest.Text(1)), packfile.Diff([]byte(pushtest.Text(1)), []byte(pushtest.Text(1)+"more")))
	var thin bytes.Buffer
	w := packfile.NewWriter(object.SHA1, &thin, 1)
	w.Write(entries)
	w.Close()

	s.Push(pushtest.Trunk, s.first, nil)
	other := s.Gateway(s.Refs, s.Packs)
	b, err := s.lander.openBatch(t.Context(), other.Store.NewReader(s.Repo), pushtest.Trunk)
	if err == nil {
		_, _, err = b.add(t.Context(), &change{ref: pushtest.Trunk, tip: tip, commits: []object.ID{tip}, pack: thin.Bytes()})
	}
	if push.ReasonOf(err) != push.Conflict || !strings.Contains(err.Error(), "force-push") {
		t.Errorf("the change ended in %v", err)
	}
}

// landOn lands a change on any branch.
func (s *site) landOn(branch string, tip object.ID, style Style) push.Result {
	s.t.Helper()
	req := s.Request("refs/for/"+branch, object.ID{}, tip, s.git.Pack(tip, s.first))
	result := s.lander.Land(s.t.Context(), req, Terms{Style: style}, func() {})
	if result.Err != nil {
		s.t.Fatal(result.Err)
	}
	return result
}

// Trunk has its own copy of a fix, and then the release's. A branch borrows both, reaches only one, and has undone it.
func TestACopyDoesNotHideAnotherOnTheSameLine(t *testing.T) {
	for _, compacted := range []bool{false, true} {
		for reached := range 2 {
			s := newSite(t, files{"a": "0"})
			s.Repo.Rules = nil
			fix, release := s.git.Commit(files{"fix": "1"}, s.first), s.git.Commit(files{"r": "1"}, s.first)
			s.Push("refs/heads/release", release, s.git.Pack(release, s.first))
			s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
			copies := []object.ID{s.land(fix, Rebase), s.landOn("release", fix, Rebase).New}
			side, tree := s.git.Commit(nil, s.first), s.git.Tree(files{"a": "0"})
			merged := s.git.CommitTree(tree, copies[0], copies[1], side)
			trunk := s.Push(pushtest.Trunk, merged, s.git.PackOf(merged, side)).Line
			if compacted {
				if _, err := s.Store.Compact(t.Context(), trunk.Name, trunk.Packs, s.Packs); err != nil {
					t.Fatal(err)
				}
			}
			undone := s.git.CommitTree(tree, copies[reached], side)
			s.Push("refs/heads/next", undone, s.git.PackOf(undone))

			if again := s.landOn("next", fix, Squash); again.Old != again.New {
				t.Errorf("copy %d was overlooked, and the fix landed again; compacted: %t", reached, compacted)
			}
		}
	}
}

// landAndUndo lands a change on a new branch, which then undoes it. It returns the change, the branch's tip, and a
// pack of the branch from a clone that leaves nothing out.
func (s *site) landAndUndo(branch string) (change, tip object.ID, clone []byte) {
	s.Repo.Rules = nil
	ahead := s.git.Commit(files{"b": "1"}, s.first)
	s.Push("refs/heads/"+branch, ahead, s.git.Pack(ahead, s.first))
	change = s.git.Commit(files{"bad": "2"}, s.git.Commit(files{"bad": "1"}, s.first))
	s.landOn(branch, change, Squash)
	made, tree := s.logOf("refs/heads/" + branch)[0], s.git.Tree(files{"a": "0", "b": "1", "bad": "2"})
	s.git.Add(object.TypeCommit, []byte(made.headers+"\n\n"+made.message), tree, ahead)
	tip = s.git.CommitTree(s.git.Tree(files{"a": "0", "b": "1"}), made.id)
	s.Push("refs/heads/"+branch, tip, s.git.PackOf(tip))
	return change, tip, s.git.Pack(tip, s.first)
}

func TestACopyThatIsSentAgainStillStandsForWhatLanded(t *testing.T) {
	for name, bringToTrunk := range map[string]func(s *site, tip object.ID, clone []byte){
		"by the queue": func(s *site, tip object.ID, _ []byte) { s.land(tip, Merge) },
		"by a client":  func(s *site, tip object.ID, clone []byte) { s.Push(pushtest.Trunk, tip, clone) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, files{"a": "0"})
			change, tip, clone := s.landAndUndo("dev")
			bringToTrunk(s, tip, clone)
			s.Push("refs/heads/dev", s.Record(pushtest.Trunk).Tip, nil)
			for _, branch := range []string{"dev", "main"} {
				if again := s.landOn(branch, change, Squash); again.Old != again.New {
					t.Errorf("the change landed on %s again", branch)
				}
			}
		})
	}
}

func TestACopyStillStandsForWhatLandedAfterARebase(t *testing.T) {
	for name, bring := range map[string]func(s *site, tip object.ID) object.ID{
		"it is copied again": func(s *site, tip object.ID) object.ID {
			s.land(s.git.Commit(files{"c": "1"}, s.first), Rebase)
			return tip
		},
		"it is kept, and a merge of it is left out": func(s *site, _ object.ID) object.ID {
			made := s.logOf("refs/heads/dev")[1]
			return s.git.CommitTree(made.Tree, s.first, made.id)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, files{"a": "0"})
			change, tip, _ := s.landAndUndo("dev")
			s.land(bring(s, tip), Rebase)
			undone := s.git.CommitTree(s.git.Tree(files{"a": "0"}), s.Record(pushtest.Trunk).Tip)
			s.Push(pushtest.Trunk, undone, s.git.PackOf(undone))
			if again := s.landOn("main", change, Squash); again.Old != again.New {
				t.Error("the change landed again")
			}
		})
	}
}

// The merge brings in the copy, which is no part of the change, since it lies behind a commit that has landed.
func TestACopyBehindASquashStillStandsForWhatLandedAfterAMerge(t *testing.T) {
	for _, oneBatch := range []bool{false, true} {
		s := newSite(t, files{"a": "0"})
		original, tip, _ := s.landAndUndo("dev")
		s.land(tip, Squash)
		next := s.git.CommitTree(s.git.Tree(files{"a": "0", "b": "1", "c": "1"}), tip)
		s.Push("refs/heads/dev", next, s.git.Pack(next, tip))
		merge, again := &change{tip: next, style: Merge}, &change{tip: original, style: Squash}
		if oneBatch {
			s.landTogether(merge, again)
		} else {
			s.landTogether(merge)
			s.landTogether(again)
		}
		s.want(3, files{"a": "0", "b": "1", "c": "1"})
	}
}

func TestACommitThatARebaseLeftOutStaysLandedWhenItsBranchIsSentAgain(t *testing.T) {
	for _, keptFirst := range []bool{false, true} {
		s := newSite(t, files{"a": "0"})
		s.Repo.Rules = nil
		ahead := s.git.Commit(files{"bad": "1", "b": "1"}, s.first)
		s.Push("refs/heads/dev", ahead, s.git.Pack(ahead, s.first))
		redundant := s.git.Commit(files{"bad": "1"}, s.first)
		sides := []object.ID{redundant, s.git.Commit(files{"c": "1"}, ahead)}
		if keptFirst {
			slices.Reverse(sides)
		}
		tree := s.git.Tree(files{"a": "0", "bad": "1", "b": "1", "c": "1"})
		change := s.git.CommitTree(tree, sides...)
		s.landOn("dev", change, Rebase)
		last := s.logOf("refs/heads/dev")[0]
		s.git.Add(object.TypeCommit, []byte(last.headers+"\n\n"+last.message), tree, ahead)
		undone := s.git.CommitTree(s.git.Tree(files{"a": "0", "b": "1", "c": "1"}), last.id)
		s.Push(pushtest.Trunk, undone, s.git.Pack(undone, s.first))

		if again := s.try(change, Rebase); again.Err != nil || again.New != last.id {
			t.Errorf("the change was not found to have landed: %v", again.Err)
		}
		if keptFirst { // Otherwise no commit of the change came before it, and it left no trace.
			s.land(redundant, Rebase)
		}
		s.want(4, files{"a": "0", "b": "1", "c": "1"})
	}
}

func TestACopyStillStandsForWhatLandedThoughTheCacheIsLost(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	change, tip, clone := s.landAndUndo("dev")
	s.Cache.Lose()
	s.Push(pushtest.Trunk, tip, clone)
	if again := s.landOn("main", change, Squash); again.Old != again.New {
		t.Error("the change landed again")
	}
}

func TestACopyFromAnotherRepositoryCanBePushed(t *testing.T) {
	there, here := newSite(t, files{"a": "0"}), newSite(t, files{"a": "0"})
	_, tip, _ := there.landAndUndo("dev")
	here.Push("refs/heads/dev", tip, there.git.Pack(tip))
}

func TestOnlyThisRepositorysQueueCanSayThatAChangeHasLanded(t *testing.T) {
	for name, c := range map[string]struct {
		key    string
		tamper func(commit string, victim object.ID) string
		stands bool
	}{
		"as it was signed":      {stands: true},
		"by another repository": {key: "other"},
		"amended":               {tamper: func(commit string, _ object.ID) string { return commit + "more\n" }},
		"with a longer list": {tamper: func(commit string, victim object.ID) string {
			return strings.Replace(commit, "\n\n", fmt.Sprintf(" %s\n\n", victim), 1)
		}},
	} {
		s := newSite(t, files{"a": "0"})
		victim, signer := s.git.Commit(files{"b": "1"}, s.first), *s.Repo
		signer.LandingKey.Salt = cmp.Or(c.key, signer.LandingKey.Salt)
		first := s.log()[0]
		signed, err := s.Store.NewReader(&signer).SignLanded(first.headersWith(first.Tree, s.first), "claim\n", []object.ID{victim})
		if err != nil {
			t.Fatal(err)
		}
		claim := string(signed)
		if c.tamper != nil {
			claim = c.tamper(claim, victim)
		}
		s.land(s.git.Add(object.TypeCommit, []byte(claim), first.Tree, s.first), Rebase)
		if got := s.try(victim, Rebase); got.Err != nil || (got.Old == got.New) != c.stands {
			t.Errorf("after a claim %s, the change ended in %+v", name, got)
		}
	}
}

func TestAnUnsignedCopyStandsForWhatItsRecordSays(t *testing.T) {
	for name, bring := range map[string]func(s *site, made object.ID){
		"pushed":  func(s *site, made object.ID) { s.Push(pushtest.Trunk, made, s.git.Pack(made, s.first)) },
		"merged":  func(s *site, made object.ID) { s.land(made, Merge) },
		"rebased": func(s *site, made object.ID) { s.land(made, Rebase) },
	} {
		s := newSite(t, files{"a": "0"})
		s.Repo.Rules, s.Repo.UnsignedLandings = nil, true
		change, first := s.git.Commit(files{"bad": "1"}, s.first), s.log()[0]
		s.land(s.git.Commit(files{"b": "1"}, s.first), Rebase)
		data := strings.ReplaceAll(string(first.headersWith(first.Tree, s.first)), "+0000", "-0000") + "\ncopy\n"
		made := s.git.Add(object.TypeCommit, []byte(data), first.Tree, s.first)
		if err := s.Store.RefDB.PutLanding(t.Context(), s.Repo.ID, made, []object.ID{change}); err != nil {
			t.Fatal(err)
		}
		bring(s, made)
		if again := s.landOn("main", change, Rebase); again.Old != again.New {
			t.Errorf("the change landed again after its copy was %s", name)
		}
	}
}

func TestAChangeThatNamesATipLandsOnNoOther(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	b, c := s.git.Commit(files{"b": "1"}, s.first), s.git.Commit(files{"c": "1"}, s.first)
	s.landTogether(&change{tip: b, onto: s.first}, &change{tip: c, onto: s.first})
	s.want(2, files{"a": "0", "b": "1"})
	for _, step := range []struct {
		tip, onto object.ID
		want      push.Reason
	}{{c, s.first, push.Stale}, {b, s.first, ""}, {c, b, ""}} {
		req := s.request(step.tip)
		req.Commands[0].Old = step.onto
		if err := s.lander.Land(t.Context(), req, Terms{}, func() {}).Err; !isVerdict(err) || push.ReasonOf(err) != step.want {
			t.Errorf("%+v ended in %v", step, err)
		}
	}
	s.want(3, files{"a": "0", "b": "1", "c": "1"})
}

// landTogether has some changes wait in trunk's queue, and then runs it.
func (s *site) landTogether(changes ...*change) {
	s.t.Helper()
	for _, c := range changes {
		c.repo, c.ref = s.Repo, pushtest.Trunk
		if err := s.lander.check(s.t.Context(), s.request(c.tip), c); err != nil {
			s.t.Fatal(err)
		}
		if _, err := s.lander.queues.join(c.key(), &waiter{change: c, ctx: s.t.Context(), done: make(chan struct{})}); err != nil {
			s.t.Fatal(err)
		}
	}
	s.lander.drain(changes[0].key())
}

func TestAChangeDoesNotLandInOneBatchWithItsCopy(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	original, tip, _ := s.landAndUndo("dev")
	s.landTogether(&change{tip: tip, style: Merge}, &change{tip: original, style: Squash})
	s.want(2, files{"a": "0", "b": "1"})
}

// The release borrows dev's line, and trunk has since been given a copy of that.
func TestAChangeHoldsNoCommitThatItsBranchHasOnAnyLine(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	dev := s.git.Commit(files{"b": "2"}, s.git.Commit(files{"b": "1"}, s.first))
	if _, err := s.Store.RefDB.Share(t.Context(), s.Repo.ID, s.Push("refs/heads/dev", dev, s.git.Pack(dev, s.first)).Line.Name); err != nil {
		t.Fatal(err)
	}
	s.Push("refs/heads/release", dev, nil)
	s.land(dev, Merge)

	c := &change{repo: s.Repo, ref: "refs/heads/release", tip: s.git.Commit(files{"c": "1"}, dev)}
	req := s.Request("refs/for/release", object.ID{}, c.tip, s.git.Pack(c.tip, dev))
	if err := s.lander.check(t.Context(), req, c); err != nil || len(c.commits) != 1 {
		t.Errorf("a change of one commit was taken for one of %d (%v)", len(c.commits), err)
	}
	if result := s.lander.enqueue(t.Context(), c); result.Err != nil || result.New != c.tip {
		t.Errorf("it ended in %+v", result)
	}
	s.Check(s.git, c.ref)
}

// copyTo lands a commit that only the server may have.
func (s *site) copyTo(branch string, tip object.ID, style Style) object.ID {
	s.t.Helper()
	req := s.Request("refs/for/"+branch, object.ID{}, tip, nil)
	req.Nearby = func(context.Context) []string { return []string{"refs/heads/fix", "refs/heads/one", "refs/heads/two"} }
	req.Recheck = func(context.Context, int64) (*cluster.State, error) { return s.State(), nil }
	result := s.lander.Land(s.t.Context(), req, Terms{Style: style}, func() {})
	if result.Err != nil {
		s.t.Fatal(result.Err)
	}
	return result.New
}

func TestAnotherBranchsCopyOfALandedCommitDoesNotUndoItsRevert(t *testing.T) {
	for _, style := range []Style{Rebase, Merge, Squash} {
		for _, branches := range [][]string{{"one"}, {"one", "two"}} {
			s := newSite(t, files{"list": "1\n2\n3\n"})
			fix, want := s.git.Commit(files{"list": "1\n2\nfix\n"}, s.first), files{"list": "other\n2\n3\n"}
			s.Push("refs/heads/fix", fix, s.git.Pack(fix, s.first))
			s.land(s.git.Commit(want, s.first), Rebase)
			s.land(fix, Rebase)
			s.land(s.git.Commit(files{"list": "1\n2\n3\n"}, fix), Rebase)
			for _, branch := range branches {
				own := s.git.Commit(files{branch: "x"}, s.first)
				s.Push("refs/heads/"+branch, own, s.git.Pack(own, s.first))
				fix, want[branch] = s.copyTo(branch, fix, Rebase), "x"
			}
			if s.copyTo("main", fix, style); s.log()[0].Tree != s.git.Tree(want) {
				t.Errorf("by way of %v, in style %d, trunk has the wrong files", branches, style)
			}
		}
	}
}

func TestACopyLandsThoughACommitThatWasLeftOutBesideItHasLanded(t *testing.T) {
	s := newSite(t, files{"a": "a"})
	kept, leftOut := s.git.Commit(files{"b": "b"}, s.first), s.git.Commit(files{"c": "c"}, s.first)
	both, own := s.git.Commit(files{"c": "c"}, kept, leftOut), s.git.Commit(files{"c": "c", "d": "d"}, s.first)
	s.Push("refs/heads/fix", both, s.git.Pack(both, s.first))
	s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
	s.land(leftOut, Rebase)
	s.copyTo("main", s.copyTo("one", both, Rebase), Rebase)
	s.want(4, files{"a": "a", "b": "b", "c": "c", "d": "d"})
}

func TestARebaseThatLeavesOutATakenPatchIsRefusedOnlyIfAMergeDidSomething(t *testing.T) {
	for _, inMerge := range []files{{"other": "x"}, {"other": "x", "slipped-in": "x"}} {
		s := newSite(t, files{"a": "a"})
		topic := s.git.Commit(files{"f": "two"}, s.git.Commit(files{"f": "one"}, s.first))
		other := s.land(s.git.Commit(files{"other": "x"}, s.first), Rebase)
		s.land(s.git.Commit(files{"f": "one"}, other), Rebase)
		err := s.try(s.git.Commit(inMerge, topic, other), Rebase).Err
		if len(inMerge) == 1 {
			s.want(4, files{"a": "a", "other": "x", "f": "two"})
		} else if push.ReasonOf(err) != push.Conflict {
			t.Errorf("a rebase that would lose a file got %v", err)
		}
	}
}

func TestAnotherBranchsCopiesOfASquashedChangeDoNotLandInPart(t *testing.T) {
	for _, reverted := range []bool{false, true} {
		s := newSite(t, files{"a": "a", "b": "b"})
		own := s.git.Commit(files{"own": "x"}, s.first)
		last, want := files{"a": "a", "b": "fix"}, files{"a": "a", "b": "fix", "own": "x"}
		if reverted {
			last["a"], want["a"] = "draft", "draft"
		}
		fix := s.git.Commit(last, s.git.Commit(files{"a": "draft"}, s.first))
		s.Push("refs/heads/fix", fix, s.git.Pack(fix, s.first))
		s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
		if s.land(fix, Squash); reverted {
			s.land(s.git.Commit(files{"a": "a", "b": "b"}, fix), Rebase)
		}
		if s.copyTo("main", s.copyTo("one", fix, Rebase), Rebase); s.log()[0].Tree != s.git.Tree(want) {
			t.Errorf("trunk has the wrong files (reverted: %v)", reverted)
		}
	}
}

func TestACopyThatUndoesACommitWhichIsToLandIsNotLeftOut(t *testing.T) {
	s := newSite(t, files{"a": "a", "b": "b"})
	own := s.git.Commit(files{"own": "x"}, s.first)
	fix := s.git.Commit(files{"a": "a", "b": "fix"}, s.git.Commit(files{"a": "draft"}, s.first))
	s.Push("refs/heads/fix", fix, s.git.Pack(fix, s.first))
	s.Push("refs/heads/one", own, s.git.Pack(own, s.first))
	s.land(s.git.Commit(files{"a": "draft", "b": "fix"}, s.first), Rebase) // So the draft leaves no trace on trunk.
	s.land(fix, Rebase)
	s.copyTo("main", s.copyTo("one", fix, Rebase), Rebase)
	if s.log()[0].Tree != s.git.Tree(files{"a": "a", "b": "fix", "own": "x"}) {
		t.Error("trunk has the wrong files")
	}
}
