package mergequeue

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/store/refstore"
)

// version makes a commit with a Change-Id.
func (s *checkedSite) version(name string, edit files, parent object.ID) object.ID {
	return s.saying("An edit\n\nChange-Id: "+name, edit, parent)
}

func (s *checkedSite) revisionOf(tip object.ID, name string) func(*Lander) push.Result {
	req := s.request(tip)
	req.Recheck = s.Reach
	return func(l *Lander) push.Result {
		return l.Land(s.t.Context(), req, Terms{Name: name, Who: auth.Identity{Grant: auth.Grant{Access: auth.Admin}}}, func() {})
	}
}

func (s *checkedSite) revise(tip object.ID) push.Result { return s.revisionOf(tip, "")(s.lander) }

func (s *checkedSite) wantWaiting(tips ...object.ID) {
	s.t.Helper()
	changes, err := s.queue().Read(s.t.Context())
	s.must(err)
	var got []object.ID
	for _, c := range changes {
		got = append(got, c.Commit)
	}
	if !slices.Equal(got, tips) {
		s.t.Errorf("the queue has %v, want %v", got, tips)
	}
}

func wantRefusal(t *testing.T, result push.Result, words string) {
	t.Helper()
	if push.ReasonOf(result.Err) == "" || !strings.Contains(result.Err.Error(), words) {
		t.Errorf("the push should be refused with %q, and ended in %+v", words, result)
	}
}

func TestACommitIsNamedByItsHeaderAndItsTrailers(t *testing.T) {
	for text, want := range map[string]string{
		"tree x\n\nSubject\n\nChange-Id: I1\n":                          "I1",
		"tree x\n\nSubject\r\n\r\nchange-id:I1\r\nAcked-by: b\r\n\r\n":  "I1",
		"tree x\n\nSubject\n\nChange-Id: I1\nChange-Id: I2\n":           "I1 I2",
		"tree x\nchange-id zyx\ngpgsig a\n\nSubject\n\nChange-Id: I1\n": "zyx I1",
		"tree x\nchange-id zyx\n\n":                                     "zyx",
		"tree x\nmergetag a\n change-id zyx\n\nSubject\n":               "",
		"tree x\n\nChange-Id: I1\n":                                     "",
		"tree x\n\nRevert\n\nChange-Id: I1\n\nIt was wrong.\n":          "",
		"tree x\n\nSubject\n\n    Change-Id: I1\nChange-Id:\n":          "",
	} {
		var c commit
		c.headers, c.message, _ = strings.Cut(text, "\n\n")
		if got := strings.Join(c.names(), " "); got != want {
			t.Errorf("%q is named %q, not %q", text, got, want)
		}
	}
}

func TestANewVersionReplacesEveryChangeThatHasTheOldOne(t *testing.T) {
	const height = 40 // More than one transaction can drop.
	for _, amended := range []int{0, 1, height - 1} {
		s := newCheckedSite(t)
		// treeAt has a file for each commit up to one, which is new from another.
		treeAt := func(top, firstNew int) files {
			tree := files{"a": "a"}
			for i := range top + 1 {
				tree[fmt.Sprint("f", i)] = fmt.Sprint(i >= firstNew)
			}
			return tree
		}
		stack := []object.ID{s.first}
		for i := range height {
			stack = append(stack, s.version(fmt.Sprint("I", i), treeAt(i, height), stack[i]))
			s.must(s.revise(stack[i+1]).Err)
		}
		tip := stack[amended]
		for i := amended; i < height; i++ {
			tip = s.version(fmt.Sprint("I", i), treeAt(i, amended), tip)
		}
		if result := s.revise(tip); result.Err != nil || !strings.Contains(result.Note, "Replaced "+stack[amended+1].String()) {
			t.Errorf("the push ended in %+v", result)
		}
		s.wantWaiting(append(slices.Clone(stack[1:amended+1]), tip)...)
		s.drain()
		s.want(1+height, treeAt(height-1, amended))
		if c := s.change(stack[height]); c.Reason != checks.Replaced || c.ReplacedBy != tip {
			t.Errorf("the old tip is %+v", c)
		}
	}
}

func TestAVersionThatHasPassedInABatchIsStillReplaced(t *testing.T) {
	s := newCheckedSite(t)
	s.propose(files{"b": "b"})
	old := s.version("I1", files{"bug": "x"}, s.first)
	s.must(s.revise(old).Err)
	s.propose(files{"c": "c"})
	s.test()
	s.settle()
	if s.test(); !s.change(old).InBatch() {
		t.Fatal("the change is in no batch")
	}
	s.must(s.revise(s.version("I1", files{"fix": "x"}, s.first)).Err)
	s.drain()
	s.want(4, files{"a": "a", "b": "b", "c": "c", "fix": "x"})
}

// The old version lands before each write of the push in turn. Exactly one of the two must win, and the pusher must be told which.
func TestARevisionThatRacesWithTheLandingIsToldTheTruth(t *testing.T) {
	outcomes := map[bool]int{}
	for _, byPlainPush := range []bool{false, true} {
		for before, raced := 1, true; raced; before++ {
			s := newCheckedSite(t)
			old, fixed := s.version("I1", files{"b": "b", "bug": "x"}, s.first), s.version("I1", files{"b": "b"}, s.first)
			s.must(s.revise(old).Err)
			s.settle()
			writes := 0
			gateway := s.through(beforeSwaps{s.Refs, func() {
				if writes++; writes == before && byPlainPush {
					s.force(old)
				} else if writes == before {
					s.pass(old)
				}
			}})
			result := s.revisionOf(fixed, "")(gateway)
			raced = writes >= before
			if outcomes[raced]++; raced {
				wantRefusal(t, result, "too late to replace "+old.String())
				s.drain()
				s.want(2, files{"a": "a", "b": "b", "bug": "x"})
				continue
			}
			s.must(result.Err)
			s.drain()
			s.want(2, files{"a": "a", "b": "b"})
		}
	}
	if outcomes[true] < 6 {
		t.Errorf("the landing came first only %d times", outcomes[true])
	}
}

type beforeSwaps struct {
	refstore.Store
	do func()
}

func (b beforeSwaps) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	b.do()
	return b.Store.Swap(ctx, txn)
}

func TestANameCanBeUsedAgainOnlyOnTopOfWhatLandedUnderIt(t *testing.T) {
	s := newCheckedSite(t)
	s.pass(s.propose(files{"z": "z"})) // So what lands is a copy.
	old := s.git.Commit(files{"b": "old"}, s.first)
	s.must(s.revisionOf(old, "topic")(s.lander).Err)
	s.drain()
	for _, edit := range []files{{"b": "conflicts"}, {"c": "does not"}, {"b": "old"}} {
		wantRefusal(t, s.revisionOf(s.saying("Again", edit, s.first), "topic")(s.lander), "has landed as "+s.change(old).Became.String())
	}
	s.must(s.revisionOf(old, "topic")(s.lander).Err)
	s.must(s.revisionOf(s.git.Commit(files{"b": "new"}, old), "topic")(s.lander).Err)
	s.drain()
	s.want(4, files{"a": "a", "b": "new", "z": "z"})
}

func TestANameThatIsUsedAgainSparesWhatWaitsOnItsLandedCommit(t *testing.T) {
	s := newCheckedSite(t)
	lower := s.version("I1", files{"b": "b"}, s.first)
	upper := s.version("I2", files{"c": "c"}, lower)
	again := s.version("I1", files{"d": "d"}, lower)
	s.must(s.revise(lower).Err)
	s.must(s.revise(upper).Err)
	s.pass(lower)
	s.must(s.revise(again).Err)
	s.wantWaiting(upper, again)
}

func TestAReplacedCommitComesBackOnlyWhenItIsPushedByItself(t *testing.T) {
	s := newCheckedSite(t)
	old, fixed := s.version("I1", files{"bug": "x"}, s.first), s.version("I1", files{"fix": "x"}, s.first)
	s.must(s.revise(old).Err)
	s.must(s.revise(fixed).Err)
	wantRefusal(t, s.revise(s.version("I2", files{"c": "c"}, old)), "has replaced")
	s.wantWaiting(fixed)
	s.must(s.revise(old).Err)
	s.wantWaiting(old)
}

func TestAVersionThatAddsNothingStillReplacesTheOldOne(t *testing.T) {
	s := newCheckedSite(t)
	s.must(s.revise(s.version("I1", files{"b": "b", "bug": "x"}, s.first)).Err)
	s.pass(s.propose(files{"b": "b"}))
	s.must(s.revise(s.version("I1", files{"b": "b"}, s.first)).Err)
	s.drain()
	s.want(2, files{"a": "a", "b": "b"})
}

func TestAVersionThatIsRefusedLeavesTheOldOneWaiting(t *testing.T) {
	s := newCheckedSite(t)
	s.pass(s.propose(files{"a": "edited"}))
	old := s.version("I1", files{"b": "b"}, s.first)
	s.must(s.revise(old).Err)
	wantRefusal(t, s.revise(s.version("I1", files{"a": "conflicts"}, s.first)), "conflict in a")
	s.wantWaiting(old)
}

func TestOfVersionsThatArePushedAtOnceOneWaits(t *testing.T) {
	for range 20 {
		s := newCheckedSite(t)
		var pushes []func(*Lander) push.Result
		for i := range 4 {
			pushes = append(pushes, s.revisionOf(s.git.Commit(files{fmt.Sprint("f", i): "x"}, s.first), "topic"))
		}
		var pushing sync.WaitGroup
		for _, send := range pushes {
			gateway := s.through(s.Refs)
			pushing.Go(func() {
				if result := send(gateway); result.Err != nil {
					t.Error(result.Err)
				}
			})
		}
		pushing.Wait()
		if changes, err := s.queue().Read(t.Context()); err != nil || len(changes) != 1 || changes[0].Stage != checks.Waiting {
			t.Fatalf("the queue has %d changes: %v", len(changes), err)
		}
		s.drain()
	}
}

func TestARevisionThatLosesAReplyStillSaysWhatItReplaced(t *testing.T) {
	s := newCheckedSite(t)
	old, fixed := s.version("I1", files{"bug": "x"}, s.first), s.version("I1", files{"fix": "x"}, s.first)
	s.must(s.revise(old).Err)
	result := s.revisionOf(fixed, "")(s.losingOneReply(s.isAt(old, checks.Dropped), func() {}))
	if result.Err != nil || !strings.Contains(result.Note, "Replaced "+old.String()) {
		t.Errorf("the push ended in %+v", result)
	}
	s.wantWaiting(fixed)
}

func TestAFullQueueTakesANewVersion(t *testing.T) {
	s := newCheckedSite(t)
	s.must(s.revise(s.version("I1", files{"bug": "x"}, s.first)).Err)
	defer func(was int) { crowdedChanges = was }(crowdedChanges)
	crowdedChanges = 0
	fixed := s.version("I1", files{"fix": "x"}, s.first)
	s.must(s.revise(fixed).Err)
	wantRefusal(t, s.revise(s.version("I2", files{"b": "b"}, s.first)), errQueueFull.Message)
	s.wantWaiting(fixed)
}
