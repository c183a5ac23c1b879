package index

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
)

type changingCatalog struct{ atomic.Pointer[cluster.State] }

func (c *changingCatalog) State() *cluster.State { return c.Load() }

func TestATransferEndsOnceAnotherNodeHasJoined(t *testing.T) {
	var catalog changingCatalog
	catalog.Store(&cluster.State{})
	joined := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{1: {ID: 1, Roles: cluster.RolePacks}}}
	s := &Server{peers: &Client{placer: placer{catalog: &catalog}}}
	var moved atomic.Int64
	err := transfer(t.Context(), s, s.peers.placer.current(), slices.Values(make([]partition, partitions)), func(context.Context, partition) error {
		catalog.Store(joined)
		moved.Add(1)
		return nil
	})
	if !errors.Is(err, errOutdated) || moved.Load() > urgentTransfers {
		t.Errorf("it moved %d partitions by the old placement, and ended in %v", moved.Load(), err)
	}
}
