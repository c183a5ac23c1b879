package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/service/push/pushtest"
)

// require has trunk require a check.
func (n *node) require(check string) {
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	policy.RuleFor(pushtest.Trunk).Require(cluster.Check{Name: check})
	n.want(200, n.admin, "PUT", "/repos/demo/policy", policy, nil)
}

func TestCommitsMadeByAPIAreQueuedListedAndWithdrawn(t *testing.T) {
	n := start(t, nil)
	n.require("ci")
	var sent []object.ID
	for i := range 5 {
		var made Committed
		files := []NewFile{{Path: Text(fmt.Sprint(i)), Text: new(Text("x"))}}
		n.want(200, n.admin, "POST", "/repos/demo/commits", NewCommit{Ref: "refs/for/main", Parent: n.First, Message: "m", Files: files}, &made)
		var c Change
		n.want(200, n.admin, "GET", fmt.Sprintf("/repos/demo/queue/%s?wait=1ms", made.Commit), nil, &c)
		if c.Ref != made.Ref || c.State != checks.Waiting || len(c.Checks) != 1 {
			t.Errorf("%+v is %+v", made, c)
		}
		sent = append(sent, made.Commit)
	}
	list := func(ended bool) (commits []object.ID) {
		for after := ""; ; {
			var page Changes
			n.want(200, n.admin, "GET", fmt.Sprintf("/repos/demo/queue?limit=2&ended=%t&after=%s", ended, after), nil, &page)
			for _, c := range page.Changes {
				commits = append(commits, c.Commit)
			}
			if after = page.Next; after == "" {
				return commits
			}
		}
	}
	if got := list(false); !slices.Equal(got, sent) {
		t.Errorf("%v are waiting, want %v", got, sent)
	}
	for _, commit := range slices.Backward(sent) {
		n.want(200, n.admin, "DELETE", "/repos/demo/queue/"+commit.String(), nil, nil)
	}
	if got := list(true); !slices.Equal(got, sent) || len(list(false)) > 0 {
		t.Errorf("%v have ended, want %v", got, sent)
	}
	for _, bad := range []string{"/abc", "?ended=maybe", "?branch=refs/tags/v1", "?branch=a%00b", "/" + sent[0].String() + "?wait=1h"} {
		n.want(400, n.admin, "GET", "/repos/demo/queue"+bad, nil, nil)
	}
}

func TestTrunkIsNotRenamedWhileChangesWaitForIt(t *testing.T) {
	n := start(t, nil)
	n.require("ci")
	waiting, renamed := n.commit("refs/for/main", n.First, writing("a", "1")).Commit, Repo{Trunk: "refs/heads/trunk"}
	if n.want(409, n.admin, "PUT", "/repos/demo", renamed, nil); n.Cluster.Record(renamed.Trunk).Exists() {
		t.Error("a rename that was refused has made a branch")
	}
	n.want(200, n.admin, "DELETE", "/repos/demo/queue/"+waiting.String(), nil, nil)
	n.want(200, n.admin, "PUT", "/repos/demo", renamed, nil)
}

func TestAChangeThatMayHaveLandedInAnOldSquashIsNotCalledDropped(t *testing.T) {
	n := start(t, nil)
	n.require("ci")
	lower := n.commit("refs/for/main", n.First, writing("a", "1")).Commit
	q := &checks.Queue{DB: n.Cluster.Store.RefDB, Repo: n.Cluster.Repo.ID, Branch: pushtest.Trunk}
	stored, err := q.Find(t.Context(), lower)
	if err != nil {
		t.Fatal(err)
	}
	stored.MayBeIn = []object.ID{n.First}
	stored.Drop(checks.Conflict, "of a conflict")
	if err := q.Save(t.Context(), stored); err != nil {
		t.Fatal(err)
	}
	var c Change
	n.want(200, n.admin, "GET", "/repos/demo/queue/"+lower.String(), nil, &c)
	if c.State != checks.Unknown || c.Reason != "" || !strings.Contains(c.Message, n.First.String()) {
		t.Errorf("the change is %+v", c)
	}
}

func TestAnApprovalFromAnEarlierReleaseKeepsItsMeaningAndANewOneExcludesThePusher(t *testing.T) {
	review, audit := cluster.Check{Name: "review", Approval: true}, cluster.Check{Name: "audit", Approval: true}
	strict := review
	strict.SelfApproval = new(false)
	old := &cluster.Repo{Rules: []cluster.Rule{
		{Refs: "refs/heads/main", Checks: []cluster.Check{review, {Name: "audit"}}}, {Refs: "refs/heads/release/*", Checks: []cluster.Check{strict}},
	}}
	repo := &cluster.Repo{Rules: []cluster.Rule{
		{Refs: "refs/heads/main", Checks: []cluster.Check{review, audit}},
		{Refs: "refs/heads/release/1", Checks: []cluster.Check{review}},
		{Refs: "refs/heads/release/*", Checks: []cluster.Check{review}},
		{Refs: "refs/heads/other", Checks: []cluster.Check{review}},
	}}
	settleSelfApproval(repo, old)
	var excludes []bool
	for _, rule := range repo.Rules {
		for _, check := range rule.Checks {
			excludes = append(excludes, check.ExcludesPusher())
		}
	}
	if want := []bool{false, true, true, true, true}; !slices.Equal(excludes, want) {
		t.Errorf("the approvals exclude the pusher: %v, want %v", excludes, want)
	}
}

func TestAnApprovalIsOfTheCommitsThatWereSeen(t *testing.T) {
	n := start(t, nil)
	var policy Policy
	n.want(200, n.admin, "GET", "/repos/demo/policy", nil, &policy)
	policy.RuleFor(pushtest.Trunk).Require(cluster.Check{Name: "review", Approval: true})
	n.want(200, n.admin, "PUT", "/repos/demo/policy", policy, nil)
	seen := n.commit("refs/for/main", n.First, writing("a", "1")).Commit
	short := seen.String()[:7]
	lower := n.commit("refs/heads/"+short, n.First, writing("b", "1")).Commit
	upper := n.commit("refs/heads/"+short, lower, writing("c", "1")).Commit
	n.want(200, n.admin, "PUT", "/repos/demo/refs/for/main", Swap{New: upper}, nil)

	var c Change
	if n.call(n.admin, "GET", "/repos/demo/queue/"+short, nil, &c); c.Commit == upper {
		t.Errorf("%s names the change of the branch with that name", short)
	}
	n.want(400, n.admin, "POST", "/repos/demo/queue/"+short+"/approvals", NewApproval{}, nil)
	path := fmt.Sprint("/repos/demo/queue/", upper, "/approvals")
	n.want(409, n.admin, "POST", path, NewApproval{Commits: []object.ID{upper}}, nil)
	if n.want(200, n.admin, "POST", path, NewApproval{Commits: []object.ID{lower, upper}}, &c); !slices.Equal(c.Commits, []object.ID{lower, upper}) {
		t.Errorf("the change is %+v", c)
	}
}
