package mergequeue

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// signAsRelease3 returns a commit on the first that stands for a change, signed with nothing but what the catalog holds.
func (s *site) signAsRelease3(change object.ID) object.ID {
	log := s.log()
	return s.signTreeAsRelease3(change, log[len(log)-1].Tree, s.first)
}

func (s *site) signTreeAsRelease3(change, tree object.ID, parents ...object.ID) object.ID {
	s.Repo.LandingKey.HasRetired = true
	log := s.log()
	first := log[len(log)-1]
	before, after := string(first.headersWith(tree, parents...))+"coppice-landed ", fmt.Sprintf(" %s\n\nclaim\n", change)
	mac := hmac.New(sha256.New, []byte(s.Repo.LandingKey.Salt))
	mac.Write([]byte(before + after))
	return s.git.Add(object.TypeCommit, fmt.Appendf(nil, "%s%x%s", before, mac.Sum(nil)[:16], after), append([]object.ID{tree}, parents...)...)
}

// waysToTrunk are those by which a writer can bring a commit there.
var waysToTrunk = map[string]func(s *site, tip object.ID) error{
	"pushed":   func(s *site, tip object.ID) error { return s.Try(pushtest.Trunk, tip, s.git.Pack(tip, s.first)) },
	"merged":   func(s *site, tip object.ID) error { return s.try(tip, Merge).Err },
	"squashed": func(s *site, tip object.ID) error { return s.try(tip, Squash).Err },
	"rebased": func(s *site, tip object.ID) error {
		s.land(s.git.Commit(files{"ahead": "1"}, s.first), Rebase)
		return s.try(tip, Rebase).Err
	},
}

func TestARetiredKeyCannotHaveAChangePassForLanded(t *testing.T) {
	for name, bring := range waysToTrunk {
		s := newSite(t, files{"a": "0"})
		s.Repo.Rules = nil
		victim := s.git.Commit(files{"b": "1"}, s.first)
		tip := s.git.CommitTree(s.git.Tree(files{"a": "1"}), s.signAsRelease3(victim))
		if err := bring(s, tip); push.ReasonOf(err) != push.Policy {
			t.Errorf("when the forgery is %s: %v", name, err)
		}
		if got := s.try(victim, Rebase); got.Err != nil || got.Old == got.New {
			t.Errorf("after the forgery was %s, the change ended in %+v", name, got)
		}
	}
}

func TestAQueuesOwnPushBringsInNoRetiredSignature(t *testing.T) {
	s := newSite(t, files{"a": "0"})
	forged := s.signAsRelease3(s.git.Commit(files{"b": "1"}, s.first))
	req := queueRequest(s.Repo, s.Request("refs/heads/kept", object.ID{}, forged, nil).Commands[0])
	req.Pack = s.git.Pack(forged, s.first)
	if err := s.Pusher.Push(t.Context(), req)[0].Err; push.ReasonOf(err) != push.Policy {
		t.Error(err)
	}
}

// The administrator's push also stands for what the repository stored before its key was retired.
func TestAStoredCommitWithARetiredSignatureKeepsItsChangeFromLandingTwice(t *testing.T) {
	for name, bring := range waysToTrunk {
		if name == "squashed" { // A squash stands for its tip alone.
			continue
		}
		s := newSite(t, files{"a": "0"})
		s.Repo.Rules = nil
		change := s.git.Commit(files{"b": "1"}, s.first)
		landed := s.signTreeAsRelease3(change, s.git.Tree(files{"a": "0", "b": "1"}), s.first)
		req := s.Request("refs/heads/elsewhere", object.ID{}, landed, s.git.Pack(landed, s.first))
		req.Admin = true
		if err := s.Pusher.Push(t.Context(), req)[0].Err; err != nil {
			t.Fatal(err)
		}
		if err := bring(s, s.git.CommitTree(s.git.Tree(files{"a": "1"}), landed)); err != nil {
			t.Errorf("it cannot be %s: %v", name, err)
		}
		if again := s.try(change, Rebase); again.Err != nil || again.Old != again.New {
			t.Errorf("after its commit was %s, the change ended in %+v", name, again)
		}
	}
}

func TestAStoredForgeryDoesNotHaveAChangePassForLanded(t *testing.T) {
	for _, isForged := range []bool{true, false} {
		s := newCheckedSite(t)
		victim, tree := s.propose(files{"b": "1"}), files{"a": "a", "b": "1"}
		if isForged {
			delete(tree, "b")
		}
		claim := s.signTreeAsRelease3(victim, s.git.Tree(tree), s.first)
		s.report(claim, "ci", checks.Success)
		req := s.Request(pushtest.Trunk, s.first, claim, s.git.Pack(claim, s.first))
		req.Admin = true
		s.must(s.Pusher.Push(t.Context(), req)[0].Err)
		if s.settle(); (s.change(victim).Stage == checks.Landed) == isForged {
			t.Errorf("the claim is forged: %t, and the change is %s", isForged, s.change(victim).Stage)
		}
		if s.drain(); isForged {
			s.wantEnd(victim, checks.Dropped, checks.Conflict)
			wantRefusal(t, s.offer(s.lander, s.git.Commit(files{"c": "1"}, victim), Rebase), "can no longer be proved")
		}
	}
}

func TestTheQueuesCopyOfAStoredForgeryDoesNotHaveAChangePassForLanded(t *testing.T) {
	const other = "refs/heads/other"
	for name, bring := range map[string]func(s *site, forged object.ID) error{
		"rebased":  waysToTrunk["rebased"],
		"squashed": waysToTrunk["squashed"],
		"copied twice": func(s *site, forged object.ID) error {
			ahead := s.git.Commit(files{"ahead": "1"}, s.first)
			s.Push(other, ahead, s.git.Pack(ahead, s.first))
			req := s.request(forged)
			req.Commands[0].Ref = "refs/for/other"
			copied := s.lander.Land(t.Context(), req, Terms{}, func() {})
			req = s.Request("refs/for/main", object.ID{}, copied.New, nil)
			req.Nearby = func(context.Context) []string { return []string{other} }
			return cmp.Or(copied.Err, s.lander.Land(t.Context(), req, Terms{Style: Squash}, func() {}).Err)
		},
		"left out, as a merge": nil,
	} {
		s := newSite(t, files{"a": "0"})
		s.Repo.Rules = nil
		victim := s.git.Commit(files{"b": "1"}, s.first)
		parents := []object.ID{s.first}
		if bring == nil {
			parents = append(parents, s.git.Commit(files{"a": "1"}, s.first))
			bring = func(s *site, forged object.ID) error { return s.try(forged, Rebase).Err }
		}
		forged := s.signTreeAsRelease3(victim, s.git.Tree(files{"a": "1"}), parents...)
		req := s.Request("refs/heads/elsewhere", object.ID{}, forged, s.git.Pack(forged, s.first))
		req.Admin = true
		if err := cmp.Or(s.Pusher.Push(t.Context(), req)[0].Err, bring(s, forged)); err != nil {
			t.Fatal(name, err)
		}
		if got := s.try(victim, Rebase); push.ReasonOf(got.Err) != push.Conflict {
			t.Errorf("after the forgery was %s, the change ended in %+v", name, got)
		}
	}
}
