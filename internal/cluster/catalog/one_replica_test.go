package catalog

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

func TestOnlyAnOperatorsWordSpreadsOneReplicaOverNodes(t *testing.T) {
	s := emptyState()
	s.Replicas, s.CatalogMembers = 1, []string{"founder"}
	for _, step := range []struct {
		name          string
		roles         cluster.Roles
		flag, refused bool
	}{
		{"early", cluster.AllRoles, false, true},
		{"founder", cluster.AllRoles, false, false},
		{"founder", cluster.AllRoles, false, false},
		{"second", cluster.AllRoles, false, true},
		{"second", cluster.RolePacks, false, true},
		{"gateway", cluster.RoleGateway | cluster.RoleWorker, false, false},
		{"gateway", cluster.RoleGateway | cluster.RoleRefs, false, true},
		{"second", cluster.AllRoles, true, false},
		{"second", cluster.AllRoles, false, false},
		{"third", cluster.AllRoles, false, false},
	} {
		node := cluster.Node{Name: step.name, Addr: step.name, Roles: step.roles}
		err := enrolment{Self: node, AllowOneReplica: step.flag}.apply(s)
		listed, _ := nodeNamed(s, step.name)
		if errors.Is(err, errOneReplica) != step.refused || (listed.Roles != step.roles) != step.refused {
			t.Fatalf("%+v: %v, and the catalog has %+v", step, err, listed)
		}
	}
}

func TestOneReplicaOnSeveralNodesIsHealthyOnlyIfItWasAskedFor(t *testing.T) {
	want := func(s *cluster.State, health Health) {
		t.Helper()
		status := found(s)
		told := slices.ContainsFunc(status.Advice, func(advice string) bool { return strings.Contains(advice, "one copy of everything") })
		if status.Health != health || told != (s.Replicas == 1) {
			t.Errorf("%d nodes with %d replicas are %s: %q", len(s.Nodes), s.Replicas, status.Health, status.Advice)
		}
	}
	want(zoned(3, "abc"), Healthy)
	want(zoned(1, "a"), Healthy)

	grown := zoned(1, "abc") // as an earlier release allowed
	for _, flag := range []bool{false, true} {
		want(grown, Degraded)
		if err := (enrolment{Self: grown.Nodes[3], AllowOneReplica: flag}).apply(grown); err != nil {
			t.Fatal("a node cannot restart:", err)
		}
	}
	want(grown, Healthy)
}
