package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

const (
	finalClients  = 32
	refusedSample = 2000
	// maxLost is how many unreadable refs are enough to stop waiting for the rest.
	maxLost = 8
)

func (l *Load) noteRefused(id object.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.refused) < refusedSample {
		l.refused = append(l.refused, id)
	} else {
		l.refused[rand.N(refusedSample)] = id
	}
}

// Finish reads everything back from a cluster that is whole again: all of trunk, a complete listing,
// every branch down to trunk, and every ref's log. It also asks for commits that were refused.
func (l *Load) Finish(ctx context.Context) {
	var lost atomic.Int64
	must := func(what string, try func(client) bool) {
		if lost.Load() < maxLost && !l.insist(ctx, func(c client) bool { c.final = true; return try(c) }) {
			lost.Add(1)
			l.Log.Violation("saved", "%s could not be read in %v", what, l.Patience)
		}
	}
	must(record.Trunk, func(c client) bool { return c.fetchTrunk(ctx) })
	var refs map[string]object.ID
	must("the complete listing", func(c client) (ok bool) {
		refs, ok = c.list(ctx, l.branches.prefix)
		return ok
	})
	var auditors sync.WaitGroup
	defer auditors.Wait()
	names := append(l.branches.refs(), record.Trunk)
	for share := range slices.Chunk(names, 1+len(names)/finalClients) {
		auditors.Go(func() {
			for _, ref := range share {
				must("the log of "+ref, func(c client) bool { return c.readLog(ctx, ref, finalLogMoves) })
			}
		})
	}
	var clients errgroup.Group
	clients.SetLimit(finalClients)
	for ref, id := range refs {
		clients.Go(func() error {
			must(ref, func(c client) bool {
				_, ok := c.fetch(ctx, ref, id, delivery{haves: []*commit{l.trunk.Load()}})
				return ok
			})
			return nil
		})
	}
	for _, id := range l.refused {
		clients.Go(func() error {
			l.elsewhere().pry(ctx, id)
			return nil
		})
	}
	_ = clients.Wait() // none of them fails
	if l.Stock > 0 {
		must("a mirror by stock Git", func(c client) bool { return c.mirror(ctx) })
	}
}
