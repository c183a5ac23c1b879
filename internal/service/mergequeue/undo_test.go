package mergequeue

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
)

func wantUndoRefused(t *testing.T, err error) {
	t.Helper()
	if push.ReasonOf(err) != push.Conflict || !strings.Contains(err.Error(), "part of a squash") {
		t.Errorf("the change ended in %v", err)
	}
}

func TestAChangeNeverLandsWithoutItsUndoOfAPartOfASquash(t *testing.T) {
	const text = "1\n2\n3\n4\n5\n"
	for name, c := range map[string]struct{ lower, upper, undo files }{
		"an added file":    {files{"d/secret": "x"}, files{"u": "u"}, files{"d/secret": "", "e": "e"}},
		"nothing else":     {files{"secret": "x"}, files{"u": "u"}, files{"secret": ""}},
		"one edited since": {files{"secret": "x"}, files{"secret": "y"}, files{"secret": ""}},
		"a deleted file":   {files{"a": ""}, files{"u": "u"}, files{"a": text}},
		"a rename":         {files{"old": "x"}, files{"u": "u"}, files{"old": "", "new": "x"}},
		"a line":           {files{"a": "secret\n" + text}, files{"u": "u"}, files{"a": text + "6\n"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, files{"a": text, "b": "b"})
			lower := s.git.Commit(c.lower, s.first)
			s.land(s.git.Commit(c.upper, lower), Squash)
			for _, style := range []Style{Squash, Merge} {
				wantUndoRefused(t, s.try(s.git.Commit(c.undo, lower), style).Err)
			}
		})
	}
}

func TestAnUndoWithinAChangeIsRefusedOnlyIfASquashHoldsWhatItUndoes(t *testing.T) {
	for _, commits := range []int{1, fewDisputed + 1} {
		s := newSite(t, files{"a": "a"})
		lower, stranger := s.first, s.first
		for i := range commits {
			lower, stranger = s.git.Commit(files{"b": fmt.Sprint(i)}, lower), s.git.Commit(files{"b": fmt.Sprint("own", i)}, stranger)
		}
		s.land(s.git.Commit(files{"b": "b"}, lower), Squash)
		wantUndoRefused(t, s.try(s.git.Commit(files{"b": ""}, lower), Squash).Err)
		s.land(s.git.Commit(files{"b": "", "c": "c"}, stranger), Squash)
		s.want(3, files{"a": "a", "b": "b", "c": "c"})
	}
}

func TestAnUndoThatWaitsBesideASquashDoesNotLandInPart(t *testing.T) {
	for isKept, upper := range map[bool]files{true: {"c": "c"}, false: {"c": "c", "key": ""}} {
		s := newCheckedSite(t)
		s.propose(files{"b": "b"}) // So the next two meet in one batch.
		lower := s.git.Commit(files{"secret": "x", "key": "x"}, s.first)
		s.enqueue(s.git.Commit(upper, lower), Squash)
		undo := s.enqueue(s.git.Commit(files{"secret": "", "key": "", "d": "d"}, lower), Squash)
		s.drain()
		if !isKept { // So the squash does not stand for what is undone.
			s.wantEnd(undo, checks.Dropped, checks.Conflict)
			s.enqueue(undo, Rebase)
			s.drain()
		}
		s.wantEnd(undo, checks.Landed, "")
		s.want(map[bool]int{true: 4, false: 5}[isKept], files{"a": "a", "b": "b", "c": "c", "d": "d"})
	}
}

// A copy whose message has two paragraphs is just like a squash of release 065f5527.
func TestAnUndoOfAPartOfASquashThatListsNoneIsNotLost(t *testing.T) {
	s := newCheckedSite(t)
	s.force(s.git.Commit(files{"b": "b"}, s.first))
	s.enqueue(s.saying("Add it\n\nMore", files{"secret": "x", "c": "c"}, s.first), Rebase)
	s.drain()
	undo := s.git.Commit(files{"secret": ""}, s.saying("Add it", files{"secret": "x"}, s.first))
	wantUndoRefused(t, s.offer(s.lander, undo, Squash).Err)
}

// The addition and its undo cancel, and no path of the change is on the branch, so Git's merge would keep the file.
func TestADeletionIsNotLostThoughItsFileWasRenamedAfterASquash(t *testing.T) {
	for _, style := range []Style{Squash, Merge} {
		for _, edit := range []files{{"b": "b"}, {"b": "b", "notes": ""}} {
			s := newSite(t, files{"a": "a"})
			lower := s.git.Commit(files{"d/secret": "x", "notes": "n"}, s.first)
			upper := s.git.Commit(edit, lower)
			s.land(upper, Squash)
			s.land(s.git.Commit(files{"d/secret": "", "renamed": "x"}, upper), Rebase)
			wantUndoRefused(t, s.try(s.git.Commit(files{"d/secret": "", "c": "c"}, lower), style).Err)
		}
	}
}

func TestManyEditsToALargeFileThatTheBranchHasEditedLand(t *testing.T) {
	shrink(t)
	var text strings.Builder
	for i := range 4000 {
		fmt.Fprintf(&text, "  \"node_modules/package-%d\": \"1.0.0\",\n", i)
	}
	bump := func(lock string, i int) string {
		return strings.Replace(lock, fmt.Sprintf(`-%d": "1`, i), fmt.Sprintf(`-%d": "2`, i), 1)
	}
	for _, style := range []Style{Squash, Merge} {
		lock := text.String()
		s := newSite(t, files{"lock": lock})
		s.land(s.git.Commit(files{"lock": bump(lock, 3900)}, s.first), Rebase)
		tip := s.first
		for i := range fewDisputed {
			lock = bump(lock, 20*i)
			tip = s.git.Commit(files{"lock": lock}, tip)
		}
		s.land(tip, style)
	}
}
