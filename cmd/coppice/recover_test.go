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
