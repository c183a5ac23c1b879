package main

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
)

// The members may have all of their own history, and that may be the one to be given up.
func TestAChoiceBetweenCatalogsIsNotSaidToLoseNothing(t *testing.T) {
	group := catalog.GroupStatus{Name: "catalog", MajorityHasData: true, Members: []catalog.MemberStatus{{Node: "n2", HasData: true}}}
	for choice, want := range map[string]string{"": "will lose nothing", "n4": "may lose acknowledged changes"} {
		if said := describeLoss(group, choice); !strings.Contains(said, want) {
			t.Errorf("with the choice %q, it says: %s", choice, said)
		}
	}
}

func TestARecoveryBeginsOnlyOnceEveryGroupsHistoryIsChosen(t *testing.T) {
	groups := []catalog.GroupStatus{
		{Name: "catalog", Rivals: [][]string{{"n0"}, {"n1", "n2"}}},
		{Name: "shard-1", Rivals: [][]string{{"n3"}, {"n4", "n5"}}},
		{Name: "shard-2"},
	}
	for keep, settles := range map[string]bool{"": false, "n0": false, "n0 n1 n3": false, "n0 n3": true, "n1 n2 n5": true} {
		if err := requireSides(groups, strings.Fields(keep)); (err == nil) != settles {
			t.Errorf("to keep %q gives %v", keep, err)
		}
	}
	if got := keptIn(groups[1], []string{"n0", "n3"}); got != "n3" {
		t.Errorf("the shard keeps the history on %s", got)
	}
}
