package nodes_test

import (
	"errors"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

func TestAConfirmationCountsNeitherAnEmptiedNodeNorALeavingOne(t *testing.T) {
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3})
	at := writeMovable(t, c)
	c.Node(2).Wipe()
	if err := c.Packs.Confirm(t.Context(), at); err != nil {
		t.Errorf("with a quorum left: %v", err)
	}
	c.Update(func(state *cluster.State) {
		leaving := state.Nodes[3]
		leaving.Leaving = true
		state.Nodes[3] = leaving
	})
	if err := c.Packs.Confirm(t.Context(), at); !errors.Is(err, packstore.ErrUnavailable) {
		t.Errorf("with one copy that stays: %v", err)
	}
}
