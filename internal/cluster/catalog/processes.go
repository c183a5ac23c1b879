package catalog

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
)

// Processes names those that now run the catalog group's members, as far as they answer. No process outlives the return of its
// disk to an earlier state. So if two answers have one in common, the cluster's disks were not put back between them.
func (c *Catalog) Processes(ctx context.Context) (processes []string, _ error) {
	if c.agent == nil {
		return []string{c.process}, nil
	}
	state := c.State()
	members := slices.DeleteFunc(sortedNodes(state), func(n cluster.Node) bool { return !slices.Contains(state.CatalogMembers, n.Addr) })
	for _, reply := range c.agent.pingAll(ctx, members) {
		if reply != nil {
			processes = append(processes, reply.Process)
		}
	}
	if len(processes) == 0 {
		return nil, ErrUnavailable
	}
	return processes, nil
}
