package workload

import (
	"context"
	"maps"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/faults/record"
)

// saysNoObject matches the answer that the repository does not have what was wanted.
var saysNoObject = regexp.MustCompile(`not our ref|no longer be found by its id`)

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

// poll asks for the listing of a plain `git fetch`, which nodes keep a copy of. Of that it records a few
// groups that are in use. Where the listing need not be whole, what it shows must still be fresh.
func (c client) poll(ctx context.Context) {
	begun := c.begin(record.List, "")
	refs, err := c.lsRefs(ctx, "HEAD", branchPrefix, tagPrefix)
	if err != nil {
		c.end(begun, err)
		return
	}
	show := func(ref string) {
		op := *begun
		op.Kind, op.Ref, op.New = record.Read, ref, refs[ref]
		c.end(&op, nil)
	}
	show(c.trunkRef)
	groups := []string{c.tags.pick().group}
	if !c.Unlisted {
		groups = append(groups, c.branches.pick().group, c.branches.pick().group, c.branches.any().group)
	} else {
		for ref := range refs {
			if strings.HasPrefix(ref, c.branches.prefix) {
				show(ref)
			}
		}
	}
	for _, group := range groups {
		op := *begun
		op.Ref, op.Refs = group, maps.Clone(refs)
		maps.DeleteFunc(op.Refs, func(ref string, _ object.ID) bool { return !strings.HasPrefix(ref, group) })
		c.end(&op, nil)
	}
}

// resolve asks for one ref in the words of `git fetch --no-tags origin REF`. Unlike read, that needs only
// the ref's own shard. It is recorded by itself, so that it is judged whatever becomes of the fetch.
func (c client) resolve(ctx context.Context, ref string) (tip object.ID, ok bool) {
	op := c.begin(record.Read, ref)
	refs, err := c.lsRefs(ctx, ref, "refs/"+ref, tagPrefix+ref, branchPrefix+ref, "refs/remotes/"+ref, "refs/remotes/"+ref+"/HEAD")
	op.New = refs[ref]
	return op.New, c.end(op, err)
}

// checkServed checks a fetch that failed against the promise that a client gets what it was listed,
// whatever has become of the ref since, for as long as the grace period.
func (c client) checkServed(op *record.Op, err error) {
	if c.Log.Now()-op.Start < c.Grace && saysNoObject.MatchString(err.Error()) {
		c.Log.Violation("listed", "%s was listed since %.3fs, and yet %s says: %v", op.Ref, op.Start.Seconds(), c.node.name, err)
	}
}

// fetch gets a ref by name, or the commit want by id if ref is empty, and checks the pack. As behind a
// balancer, the node that lists the name may not be the one that is asked for the id.
func (c client) fetch(ctx context.Context, ref string, want object.ID, d delivery) (tip *commit, ok bool) {
	op := c.begin(record.Fetch, ref)
	if ref == "" {
		op.Kind, op.New = record.Want, want
	} else {
		lister := c
		if !c.sticky && chance(0.3) {
			lister.node = c.elsewhere().node
		}
		if want, ok = lister.resolve(ctx, ref); !ok || want.IsZero() {
			return nil, false
		}
		if !c.final && chance(0.1) { // a slow client, under whom the ref may move or go
			time.Sleep(time.Duration(rand.Float64() * float64(c.Grace/2)))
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
		if ref != "" {
			c.checkServed(op, err)
		}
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
	if earlier := b.tip.Load(); earlier != nil && !earlier.tag && chance(0.8) {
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
	tip, ok := c.fetch(ctx, c.trunkRef, object.ID{}, delivery{haves: haves})
	for tip != nil {
		known := c.trunk.Load()
		if known != nil && !c.Rewrites && known.depth >= tip.depth || c.trunk.CompareAndSwap(known, tip) {
			break
		}
	}
	return ok
}

// pry asks by id for a commit whose push was turned down. The judge expects that to fail.
func (c client) pry(ctx context.Context, id object.ID) {
	c.fetch(ctx, "", id, delivery{haves: []*commit{c.trunk.Load()}})
}
