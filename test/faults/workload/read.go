package workload

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

var errNoRef = errors.New("there is no such ref")

// read asks where a ref is. Zero means that there is no such ref.
func (c client) read(ctx context.Context, ref string) (tip object.ID, ok bool) {
	op := c.begin(record.Read, ref)
	refs, err := c.lsRefs(ctx, ref)
	op.New = refs[ref]
	return op.New, c.end(op, err)
}

// list asks for every ref under a prefix.
func (c client) list(ctx context.Context, prefix string) (refs map[string]object.ID, ok bool) {
	op := c.begin(record.List, prefix)
	refs, err := c.lsRefs(ctx, prefix)
	op.Refs = refs
	return refs, c.end(op, err)
}

// fetch gets a ref by name, or the commit want by id if ref is empty, and checks the pack.
func (c client) fetch(ctx context.Context, ref string, want object.ID, d delivery) (tip *commit, ok bool) {
	op := c.begin(record.Fetch, ref)
	if ref == "" {
		op.Kind, op.New = record.Want, want
	} else { // Git lists the name, and then wants the id.
		refs, err := c.lsRefs(ctx, ref)
		if want = refs[ref]; want.IsZero() {
			return nil, c.end(op, cmp.Or(err, errNoRef))
		}
	}
	request := protocol.FetchRequest{Wants: []object.ID{want}}
	if d.shallow {
		request.Depth = 1 + rand.N(3)
	}
	for _, have := range d.haves {
		request.Haves = append(request.Haves, have.id)
	}
	var err error
	if d.pack, err = c.download(ctx, &request); err != nil {
		return nil, c.end(op, err)
	}
	op.New, d.tip = want, want
	op.Extras, err = c.graph.receive(d, c.Dir)
	c.end(op, nil)
	if err != nil {
		c.Log.Violation("closed", "%v: with the haves %v, %v", op, request.Haves, err)
	}
	return c.graph.commit(d.tip), true
}

// fetchBranch is `git fetch` by a clone that has trunk, and perhaps an earlier state of the branch.
func (c client) fetchBranch(ctx context.Context, b *branch) {
	d := delivery{haves: []*commit{c.trunk.Load()}}
	if earlier := b.tip.Load(); earlier != nil && chance(0.8) {
		d.haves = append(d.haves, earlier.back(1+rand.N(4)))
	}
	id, ok := c.read(ctx, b.ref)
	if !ok {
		return
	}
	b.tip.Store(c.graph.commit(id))
	switch {
	case id.IsZero():
	case chance(0.003):
		c.fetch(ctx, b.ref, id, delivery{shallow: true})
	case chance(0.2):
		c.fetch(ctx, "", id, d)
	default:
		c.fetch(ctx, b.ref, id, d)
	}
}

// fetchTrunk brings the newest trunk into the graph.
func (c client) fetchTrunk(ctx context.Context, haves ...*commit) bool {
	tip, ok := c.fetch(ctx, record.Trunk, object.ID{}, delivery{haves: haves})
	for tip != nil {
		known := c.trunk.Load()
		if known != nil && known.depth >= tip.depth || c.trunk.CompareAndSwap(known, tip) {
			break
		}
	}
	return ok
}

// pry asks by id for a commit whose push was turned down. The judge expects that to fail.
func (c client) pry(ctx context.Context, id object.ID) {
	c.fetch(ctx, "", id, delivery{haves: []*commit{c.trunk.Load()}})
}
