package nodes

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
)

// Confirm fails unless each part of a committed pack is still as durable as a new one would have to be (I2).
func (c *Client) Confirm(ctx context.Context, at packstore.Location) error {
	l := c.currentLayout()
	at = at.Resolve(l.state)
	names := map[cluster.NodeID][]packstore.Name{}
	for part := range at.Parts {
		for _, id := range part.Nodes {
			names[id] = append(names[id], part.Name)
		}
	}
	staying := slices.DeleteFunc(at.Holders(l.state), func(id cluster.NodeID) bool { return !l.state.Nodes[id].Works(cluster.RolePacks) })
	stat := func(ctx context.Context, n cluster.Node) ([]Copy, error) { return c.Stat(ctx, n.ID, names[n.ID]...) }
	confirmed := map[packstore.Name][]cluster.Node{}
	for id, copies := range askEach(ctx, c, staying, stat) {
		for _, found := range copies {
			if !found.Damaged {
				confirmed[found.Name] = append(confirmed[found.Name], l.state.Nodes[id])
			}
		}
	}
	for part := range at.Parts {
		if !l.durable(confirmed[part.Name]) {
			return fmt.Errorf("%w: too few nodes still have %s", packstore.ErrUnavailable, part.Name)
		}
	}
	return nil
}
