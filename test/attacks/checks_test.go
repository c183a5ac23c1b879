package attacks

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/devcluster"
)

func (s *site) wantReport(want int, commit object.ID, check string, state checks.State) {
	s.Helper()
	path := "/api/v3/repos/coppice/" + s.repo + "/statuses/" + commit.String()
	client, got := api.Client{URL: s.cluster.Nodes[0].URL, Token: s.token}, &api.Error{Status: http.StatusOK}
	err := client.Do(s.Context(), http.MethodPost, path, api.NewStatus{State: state, Context: check}, new(api.Status))
	if err != nil && !errors.As(err, &got) || got.Status != want {
		s.Errorf("reporting %q: got %v, want %d", check, err, want)
	}
}

// enqueue pushes a new change to trunk's queue.
func (s *site) enqueue(file string) (c api.Change) {
	s.Helper()
	tip := s.Commit(pushtest.Files{file: file}, s.first)
	s.mustPush("refs/for/main", object.ID{}, tip, s.Pack(tip, s.first))
	client := api.Client{URL: s.cluster.Nodes[0].URL, Token: s.token}
	if err := client.Do(s.Context(), http.MethodGet, "/repos/"+s.repo+"/queue/"+tip.String(), nil, &c); err != nil {
		s.Fatal(err)
	}
	return c
}

func TestNothingLandsUnchecked(t *testing.T) {
	c := devcluster.Start(t, "--nodes=2", "--replicas=1") // One of them forwards pushes to the other.

	t.Run("by a forged report", func(t *testing.T) {
		s := newSite(t, c, "forging")
		author, ci := s.as("--write", "--name", "author"), s.as("--read", "--name", "ci")
		tip := author.Commit(pushtest.Files{"a": "a"}, s.first)
		author.mustPush("refs/heads/mine", object.ID{}, tip, author.Pack(tip, s.first))
		author.wantReport(http.StatusOK, tip, "tests", checks.Success) // No rule names it yet.
		s.admin("policy", "set", s.repo, "main", "--require-check", "tests=ci")
		for _, forger := range []*site{author, author.mint(auth.Write), ci.mint(auth.Read)} {
			forger.wantReport(http.StatusForbidden, tip, "TESTS", checks.Success)
		}
		ci.wantReport(http.StatusForbidden, tip, "other", checks.Success)
		s.holding(s.admin("token", "create", "--repo", devcluster.Repo, "--write")).wantReport(http.StatusNotFound, tip, "x", checks.Success)

		s.admin("policy", "set", s.repo, "sandbox", "--require-check", "tests=author")
		author.wantReport(http.StatusOK, tip, "tests", checks.Success)
		move := protocol.Update{Ref: trunk, Old: s.first, New: tip}
		if err := author.push(t.Context(), 0, author.Pack(tip, s.first), move); err == nil || !strings.Contains(err.Error(), "requires the check") {
			t.Fatalf("a push on its author's own word ends in %v", err)
		}
		ci.wantReport(http.StatusOK, tip, "tests", checks.Success)
		author.wantReport(http.StatusOK, tip, "tests", checks.Failure)
		author.mustPush(trunk, s.first, tip, author.Pack(tip, s.first))
	})

	t.Run("by a push that is forwarded", func(t *testing.T) {
		const release = "refs/heads/release"
		s := newSite(t, c, "forwarding")
		old := s.Commit(pushtest.Files{"a": "a"}, s.first)
		s.mustPush(release, object.ID{}, old, s.Pack(old, s.first))
		move := protocol.Update{Ref: release, Old: old, New: s.Commit(pushtest.Files{"b": "b"}, old)}
		for _, flag := range []string{"--require-check", "--require-approval"} {
			s.admin("policy", "set", s.repo, release, flag, "x")
			for node := range c.Nodes {
				if err := s.push(t.Context(), node, s.Pack(move.New, old), move); err == nil || !strings.Contains(err.Error(), "refs/for/release") {
					t.Errorf("with %s, a push to node %d ends in %v", flag, node, err)
				}
			}
		}
	})

	t.Run("by writing the queue's refs", func(t *testing.T) {
		s := newSite(t, c, "writing")
		s.admin("policy", "set", s.repo, "main", "--require-check", "tests")
		waiting, own := s.enqueue("a"), s.Commit(pushtest.Files{"b": "b"}, s.first)
		for _, u := range []protocol.Update{
			{Ref: waiting.Ref, Old: waiting.Commit, New: own}, {Ref: waiting.Candidate.Ref, Old: waiting.Commit, New: own},
			{Ref: waiting.Ref, Old: waiting.Commit}, {Ref: waiting.Candidate.Ref, Old: waiting.Commit},
			{Ref: "refs/queue/other", New: own}, {Ref: "refs/enqueued/other", New: own},
		} {
			if err := s.push(t.Context(), 0, s.Pack(own, s.first), u); err == nil || !strings.Contains(err.Error(), "only the server") {
				t.Errorf("%+v ends in %v", u, err)
			}
		}
	})

	t.Run("by a commit through the API", func(t *testing.T) {
		s := newSite(t, c, "committing")
		s.admin("policy", "set", s.repo, "main", "--require-check", "tests")
		writer, narrow := s.as("--write"), s.as("--write", "--refs", "agents/*")
		for ref, who := range map[string]*site{trunk: writer, "refs/queue/main/x": writer, "refs/for/main": narrow} {
			commit := api.NewCommit{Ref: ref, Parent: s.first, Message: "m", Files: []api.NewFile{{Path: "a", Text: new(api.Text("a"))}}}
			if status, _ := who.api(http.MethodPost, "/repos/"+s.repo+"/commits", commit); status != http.StatusForbidden {
				t.Errorf("a commit to %s got %d", ref, status)
			}
		}
	})

	t.Run("or is kept from it by a stranger", func(t *testing.T) {
		s := newSite(t, c, "withdrawing")
		s.admin("policy", "set", s.repo, "main", "--require-check", "tests")
		fleet := s.as("--write", "--name", "fleet")
		task, sibling := fleet.mint(auth.Write), fleet.mint(auth.Write)
		fleets, tasks, second := fleet.enqueue("a"), task.enqueue("b"), task.enqueue("c")
		for i, try := range []struct {
			who    *site
			change api.Change
			want   int
		}{
			{s.as("--write"), fleets, http.StatusForbidden}, {task, fleets, http.StatusForbidden}, {sibling, tasks, http.StatusForbidden},
			{task, tasks, http.StatusOK}, {fleet, second, http.StatusOK},
		} {
			if got, _ := try.who.api(http.MethodDelete, "/repos/"+s.repo+"/queue/"+try.change.Commit.String(), nil); got != try.want {
				t.Errorf("withdrawal %d: got %d, want %d", i, got, try.want)
			}
		}
		s.admin("token", "revoke", "fleet")
		s.wantReport(http.StatusOK, fleets.Candidate.Commit, "tests", checks.Success)
		if _, err := c.Coppice("queue", "wait", s.repo, fleets.Commit.String()[:9]); err == nil || !strings.Contains(err.Error(), "revoked") {
			t.Errorf("the change of a revoked token ends in %v", err)
		}
	})
}
