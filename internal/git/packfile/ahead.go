package packfile

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
)

// aheadWorkers is more than a pack gets for its own deltas, as these wait for storage too.
const aheadWorkers = 8

// Awaits returns how many objects the deltas name as their bases. They may be in the pack or not.
func (p *Received) Awaits() int { return len(p.awaited) }

// Awaited returns the ids of those objects, until Resolve.
func (p *Received) Awaited() []object.ID { return slices.Clone(p.awaited) }

// ResolveAhead may precede Resolve, for a pack with many thin deltas. It asks base for each awaited
// object, from several goroutines at once, so base must not use the pack. An object that base fails
// to give is left for Resolve.
func (p *Received) ResolveAhead(ctx context.Context, base BaseFunc) error {
	p.base = base
	r, first := resolver{Received: p}, p.index.records+1
	for _, id := range p.awaited { // now, as the index cannot grow while it is being read
		if _, err := p.index.add(record{id: id}); err != nil {
			return err
		}
	}
	return eachRecord(ctx, first, p.index.records, p.workers(aheadWorkers), func(ctx context.Context, n number) error {
		t, data, err := base(ctx, p.index.at(n).id)
		if err != nil {
			return ctx.Err()
		}
		return r.descendFromOutside(ctx, n, t, data)
	})
}
