package workload

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

const (
	finalClients  = 32
	refusedSample = 2000
	// maxLost is how many unreadable refs are enough to stop waiting for the rest.
	maxLost = 8
	// droppedSample is how many of the commits that no ref reaches are asked for.
	droppedSample = 64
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
// every ref down to trunk, and every ref's log. It also asks for commits that were refused or dropped.
func (l *Load) Finish(ctx context.Context) {
	var lost atomic.Int64
	must := func(what string, try func(client) bool) {
		if lost.Load() < maxLost && !l.insist(ctx, func(c client) bool { c.final = true; return try(c) }) {
			lost.Add(1)
			l.Log.Violation("saved", "%s could not be read in %v", what, l.Timeout)
		}
	}
	must(l.trunkRef, func(c client) bool { return c.fetchTrunk(ctx) })
	refs := map[string]object.ID{}
	for _, prefix := range []string{l.branches.prefix, l.tags.prefix, record.RecoveredPrefix} {
		must("the listing of "+prefix, func(c client) bool {
			listed, ok := c.list(ctx, prefix)
			maps.Copy(refs, listed)
			return ok
		})
	}
	var auditors sync.WaitGroup
	defer auditors.Wait()
	names := slices.Concat(l.branches.refs(), l.tags.refs(), []string{l.trunkRef})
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
			if lost.Load() == 0 { // each miss is a search of the repository, and the run has failed already
				l.elsewhere().pry(ctx, id)
			}
			return nil
		})
	}
	_ = clients.Wait() // none of them fails
	if l.Stock > 0 {
		must("a mirror by stock Git", func(c client) bool { return c.mirror(ctx) })
	}
	if l.Grace > 0 && lost.Load() == 0 {
		l.awaitDropped(ctx, refs)
	}
}

// awaitDropped waits until commits that were deleted or forced away, and that no ref reaches in the end,
// are no longer given out by id.
func (l *Load) awaitDropped(ctx context.Context, refs map[string]object.ID) {
	reached := map[*commit]bool{}
	for _, id := range append(slices.Collect(maps.Values(refs)), l.trunk.Load().id) {
		l.graph.commit(id).walk(reached, func(*commit) bool { return false }, func(*commit) {})
	}
	l.graph.mu.RLock()
	commits := slices.Collect(maps.Values(l.graph.commits)) // in no order
	l.graph.mu.RUnlock()
	dropped := slices.DeleteFunc(commits, func(c *commit) bool { return reached[c] || !c.dropped.Load() })
	time.Sleep(2 * l.Grace)
	var running sync.WaitGroup
	defer running.Wait()
	for _, gone := range dropped[:min(len(dropped), droppedSample)] {
		running.Go(func() {
			var served bool
			l.insist(ctx, func(c client) bool {
				request := protocol.FetchRequest{Wants: []object.ID{gone.id}, Haves: []object.ID{l.Trunk()}}
				_, err := c.download(ctx, &request)
				refused := err != nil && saysNoObject.MatchString(err.Error())
				served = err == nil || served && !refused // any other failure says nothing
				return refused
			})
			if served {
				l.Log.Violation("dropped", "no ref reaches %s, and it is still given out after %v", gone.id, 2*l.Grace+l.Timeout)
			}
		})
	}
}
