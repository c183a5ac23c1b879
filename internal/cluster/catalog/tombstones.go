package catalog

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// maxTombstones bounds the removed nodes that the cluster remembers. The oldest is dropped first.
const maxTombstones = 1000

// forget takes a node out of the cluster. Its tombstone keeps it out, whatever is left of its folder,
// when a supervisor starts it again.
func forget(s *cluster.State, node cluster.Node) {
	if _, ok := s.Nodes[node.ID]; !ok {
		return
	}
	delete(s.Nodes, node.ID)
	s.Removed = append(s.Removed, cluster.Tombstone{Name: node.Name, Addr: node.Addr})
	s.Removed = s.Removed[max(len(s.Removed)-maxTombstones, 0):]
}

// Admit lets a node that was removed join again, as a new one, or fails with ErrNotFound.
func (c *Catalog) Admit(ctx context.Context, name string) error {
	return c.Update(ctx, func(s *cluster.State) error {
		named := func(t cluster.Tombstone) bool { return t.Name == name }
		if !slices.ContainsFunc(s.Removed, named) {
			return fmt.Errorf("removed node %s %w", name, ErrNotFound)
		}
		s.Removed = slices.DeleteFunc(s.Removed, named)
		return nil
	})
}
