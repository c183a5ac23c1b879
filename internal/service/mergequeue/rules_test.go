package mergequeue

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
)

var fixedCI = cluster.ContentRule{ID: "1", Name: "ci", DenyPaths: []string{"ci/**"}}

func TestANewRuleDropsOnlyTheWaitingChangesThatBreakIt(t *testing.T) {
	s := newCheckedSite(t)
	good := s.propose(files{"b": "b"})
	bad := s.enqueue(s.git.Add(s.git.Object(good).Type, append(s.git.Object(good).Data, "WIP\n"...), s.git.Reachable(good)[1:]...), Squash)
	candidate := s.change(good).Candidate.Commit
	s.Repo.ContentRules = []cluster.ContentRule{{ID: "1", Name: "messages", Message: `^Change \d+$`}}
	s.settle()
	s.wantEnd(bad, checks.Dropped, checks.Refused)
	if now := s.change(good); now.Candidate.Commit != candidate || now.Passed != "1" {
		t.Errorf("the innocent change is now %+v", now)
	}
	s.drain()
	s.wantEnd(good, checks.Landed, "")
}

func TestANewRuleStopsACandidateWhoseMergeBreaksIt(t *testing.T) {
	s := newCheckedSite(t)
	text := pushtest.Text("one")
	base := s.git.Commit(files{"job": text}, s.first)
	moved := s.git.Commit(files{"job": "", "ci/job": text}, base)
	rules := s.Repo.Rules
	s.Repo.Rules = nil
	s.Push(pushtest.Trunk, moved, s.git.Pack(moved, s.first))
	s.Repo.Rules = rules
	carried, innocent := s.enqueue(s.git.Commit(files{"job": text + "two\n"}, base), Rebase), s.propose(files{"b": "b"})
	s.test()

	s.Repo.ContentRules = []cluster.ContentRule{fixedCI}
	s.drain()
	s.wantEnd(carried, checks.Dropped, checks.Refused)
	s.wantEnd(innocent, checks.Landed, "")
	if why := s.change(carried).Message; !strings.Contains(why, `changes "ci/job"`) {
		t.Errorf("it was dropped since %s", why)
	}
}

func TestAChangeThatARuleHasNotSeenIsSentBack(t *testing.T) {
	s := newCheckedSite(t)
	s.Repo.Rules = nil
	tip := s.git.Commit(files{"b": "b"}, s.first)
	req := s.request(tip)
	req.Recheck = func(context.Context, int64) (*cluster.State, error) { return s.State(), nil }
	addRule := func() { s.Repo.ContentRules = []cluster.ContentRule{{ID: "1", Name: "messages", Message: "never"}} }
	if err := s.lander.Land(t.Context(), req, Terms{}, addRule).Err; push.ReasonOf(err) != push.Rule {
		t.Errorf("got %v", err)
	}
}

func TestEachChangeOfABatchIsJudgedAsItsOwnPushers(t *testing.T) {
	s := newSite(t, files{"a": "a"})
	rule := fixedCI
	rule.Except = []cluster.Pattern{"platform"}
	s.Repo.ContentRules = []cluster.ContentRule{rule}
	first := s.git.Commit(files{"ci/job": "job"}, s.first)
	second := s.git.Commit(files{"b": "b"}, first)
	try := func(a, b string) error {
		req := s.Request(pushtest.Trunk, s.first, second, s.git.Pack(second, s.first))
		req.Merges = push.Merges{
			ByQueue: true, Branch: pushtest.Trunk, Onto: s.first, Steps: []push.Step{{Tip: first, Pusher: a}, {Tip: second, Pusher: b}},
		}
		return s.Pusher.Push(t.Context(), req)[0].Err
	}
	if err := try("agent", "platform"); push.ReasonOf(err) != push.Rule {
		t.Errorf("the last pusher's exemption gave %v", err)
	}
	if err := try("platform", "agent"); err != nil {
		t.Error(err)
	}
}

func TestAMergeChangesNoPathThatTheServiceWasNotShown(t *testing.T) {
	service := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer service.Close()
	for _, style := range []Style{Rebase, Merge, Squash} {
		text := pushtest.Text("one")
		s := newSite(t, files{"job": text, "a": "a"})
		moved := s.land(s.git.Commit(files{"job": "", "ci/job": text}, s.first), Rebase)
		s.Repo.ContentRules = []cluster.ContentRule{{ID: "1", Name: "ours", Ask: cluster.Webhook{URL: service.URL, Secret: "s"}}}
		refused := []object.ID{s.git.Commit(files{"job": text + "two\n"}, s.first)}
		if style != Rebase { // This merge commit takes the file's old place from its other parent.
			side := s.git.Commit(files{"b": "b"}, s.first)
			refused = append(refused, s.git.Commit(nil, side, moved))
		}
		for _, tip := range refused {
			if err := s.try(tip, style).Err; push.ReasonOf(err) != push.Conflict || !strings.Contains(err.Error(), `rule "ours"`) {
				t.Errorf("in style %d, the change ended with %v", style, err)
			}
		}
		s.land(s.git.Commit(files{"a": "more"}, s.first), style)
	}
}

func TestTheQueueDoesNotSearchAgainWhatHadNoSecret(t *testing.T) {
	const versions, fileBytes = 8, 1 << 20
	work := func(rules ...cluster.ContentRule) int64 {
		text := strings.Repeat("a line\n", fileBytes/7)
		s := newSite(t, files{"lock": text})
		s.Repo.ContentRules = rules
		c := &change{repo: s.Repo, ref: pushtest.Trunk, tip: s.first}
		for i := range versions {
			c.tip = s.git.Commit(files{"lock": fmt.Sprint(text, i)}, c.tip)
		}
		unchecked := s.lander.check(t.Context(), s.request(c.tip), c)
		c, unsent := decodeChange(c.encode(), s.State())
		b, result := s.lander.mergeOnce(t.Context(), c, warmUpAllowance)
		defer b.close()
		pack, unpacked := b.pack()
		req := s.Request(pushtest.Trunk, s.first, b.tip, pack)
		req.Merges = b.merges(pushtest.Trunk)
		ctx, spending := budget.Start(t.Context(), budget.Request{Limits: budget.Push})
		defer spending.End()
		if err := cmp.Or(unchecked, unsent, result.Err, unpacked, s.Pusher.Push(ctx, req)[0].Err); err != nil {
			t.Fatal(err)
		}
		return budget.Worked(ctx)
	}
	if more := work(cluster.ContentRule{ID: "1", Name: "no-secrets", Secrets: true}) - work(); more > fileBytes {
		t.Errorf("the rule took %d bytes of work in the queue's turn", more)
	}
}
