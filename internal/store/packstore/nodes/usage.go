package nodes

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// A large pack goes to the emptiest of sampledPerReplica nodes for each replica. The sample bounds the calls, and
	// keeps the writers of a large cluster from all choosing the same nodes. They wait sampleTimeout for it.
	sampledPerReplica = 5
	sampleTimeout     = 100 * time.Millisecond
	// sampleTTL is how long a node's answer serves further samples.
	sampleTTL = 100 * time.Millisecond
	// askedAtOnce bounds the calls of one askEach.
	askedAtOnce = 64
)

// Usage returns how full some nodes are. It leaves out those that do not answer.
func (c *Client) Usage(ctx context.Context, ids []cluster.NodeID) map[cluster.NodeID]cluster.DiskUsage {
	return askAll(ctx, c, ids, func(ctx context.Context, n cluster.Node) (cluster.DiskUsage, error) {
		if c.calls.Alive(n.Addr) {
			return c.measure(ctx, n)
		}
		brief, cancel := context.WithTimeout(ctx, timeouts.Optional) // Others may reach it, but it must not hold up the rest.
		defer cancel()
		return c.measure(brief, n)
	})
}

func (c *Client) measure(ctx context.Context, n cluster.Node) (cluster.DiskUsage, error) {
	return rpc.CallJSON[cluster.DiskUsage](ctx, c.detour, n.Addr, methodUsage, struct{}{})
}

func (c *Client) recentUsage(ctx context.Context, n cluster.Node) (cluster.DiskUsage, error) {
	measure := func(ctx context.Context, _ cluster.NodeID) (cluster.DiskUsage, error) { return c.measure(ctx, n) }
	return c.measured.Get(ctx, n.ID, otter.LoaderFunc[cluster.NodeID, cluster.DiskUsage](measure))
}

// askEach is askAll for the nodes that seem to be up.
func askEach[T any](
	ctx context.Context, c *Client, ids []cluster.NodeID, ask func(context.Context, cluster.Node) (T, error),
) map[cluster.NodeID]T {
	isDown := func(id cluster.NodeID) bool { return !c.calls.Alive(c.catalog.State().Nodes[id].Addr) }
	return askAll(ctx, c, slices.DeleteFunc(slices.Clone(ids), isDown), ask)
}

// askAll returns the answers of those of some nodes that give one.
func askAll[T any](
	ctx context.Context, c *Client, ids []cluster.NodeID, ask func(context.Context, cluster.Node) (T, error),
) map[cluster.NodeID]T {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(askedAtOnce)
	answers := map[cluster.NodeID]T{}
	for _, id := range ids {
		n, err := c.node(id)
		if err != nil {
			continue
		}
		calls.Go(func() error {
			if answer, err := ask(ctx, n); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[id] = answer
			}
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	return answers
}

// forLarge puts the emptiest nodes first. Zones still come before that, as next sees to.
func (c *Client) forLarge(ctx context.Context, l *layout, measure func(context.Context, cluster.Node) (cluster.DiskUsage, error)) *layout {
	all := l.state.PackNodes()
	if len(all) <= l.state.Replicas {
		return l
	}
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout+c.smallReads.HedgeAfter())
	defer cancel()
	sample := cluster.Rendezvous(all, rand.Uint64(), sampledPerReplica*l.state.Replicas)
	willing := slices.DeleteFunc(slices.Clone(sample), func(n cluster.Node) bool { return !c.willing(n) })
	usage := askEach(ctx, c, ids(willing), measure)
	sample = slices.DeleteFunc(sample, func(n cluster.Node) bool { _, answered := usage[n.ID]; return !answered })
	slices.SortFunc(sample, func(a, b cluster.Node) int { return cmp.Compare(usage[a.ID].Fill(), usage[b.ID].Fill()) })
	large := *l
	large.self, large.near, large.far = nil, nil, sample
	for _, n := range slices.Concat(l.near, l.far) {
		if _, answered := usage[n.ID]; !answered {
			large.far = append(large.far, n)
		}
	}
	return &large
}
