package mergequeue

import (
	"context"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// purge hides all of a line that its ref has left but what is needed, and counts that.
func (s *checkedSite) purge(left line.Name, needs line.Frontier) {
	pin, err := s.Store.RefDB.Line(s.t.Context(), s.Repo.ID, left)
	s.must(err)
	_, err = s.Store.RefDB.Hide(s.t.Context(), pin, needs, time.Hour)
	s.must(err)
	s.Repo = new(*s.Repo)
	s.Repo.Purges++
}

func TestAPurgeStopsOnlyTheChangesUnderWayThatTookItsHistory(t *testing.T) {
	const leak, other = "refs/heads/leak", "refs/heads/other"
	for _, checked := range []bool{false, true} {
		for _, from := range []string{leak, other, "the client"} {
			s := newCheckedSite(t)
			if !checked {
				s.Repo.Rules = nil
			}
			tips := map[string]object.ID{}
			for _, ref := range []string{leak, other} {
				tips[ref] = s.git.Commit(files{"b": ref}, s.first)
				s.Push(ref, tips[ref], s.git.Pack(tips[ref], s.first))
			}
			req := s.Request("refs/for/main", object.ID{}, tips[from], nil)
			if tips[from].IsZero() {
				req = s.request(s.git.Commit(files{"b": from}, s.first))
			}
			req.Recheck = s.Reach
			err := s.lander.Land(context.Background(), req, Terms{}, func() {
				left := s.Record(leak).Line.Name
				s.Push(leak, object.ID{}, nil)
				s.purge(left, nil)
			}).Err
			isStored := s.Record(pushtest.Trunk).Tip != s.first || len(s.refs(cluster.EnqueuedPrefix)) > 0
			if isRefused := push.ReasonOf(err) == push.Incomplete; isRefused != (from == leak) || isRefused == isStored {
				t.Errorf("checked is %v: a change from %s ended with %v, and stored is %v", checked, from, err, isStored)
			}
		}
	}
}

func TestAPurgeOfTheBranchDropsOnlyWhatHasItsHistory(t *testing.T) {
	s := newCheckedSite(t)
	secret := s.git.Commit(files{"secret": "x"}, s.first)
	s.force(secret)
	innocent, tainted := s.propose(files{"b": "b"}), s.enqueue(s.git.Commit(files{"c": "c"}, secret), Rebase)
	s.settle()
	left := s.Record(pushtest.Trunk).Line.Name
	s.force(s.first)
	s.lander.HandleDiscards(t.Context(), s.Repo.ID, pushtest.Trunk)
	s.purge(left, s.Record(pushtest.Trunk).Line.Needs())
	candidates := s.refs(cluster.CandidatePrefix)
	s.settle()
	s.wantEnd(tainted, checks.Dropped, checks.Conflict)
	if c := s.change(innocent); c.Stage != checks.Waiting || len(candidates) != 1 || c.Candidate.Base != s.first || c.Candidate.Ref != candidates[0].Ref {
		t.Errorf("the innocent change is %+v, among the candidates %v", c, candidates)
	}
}
