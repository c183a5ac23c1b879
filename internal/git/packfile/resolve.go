package packfile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/panics"
)

// BaseFunc returns an object from outside the pack, or an error that wraps ErrNoBase. It may call Find,
// All and Content, which see what has been resolved so far. Content may call it again later, from any
// goroutine.
type BaseFunc = func(ctx context.Context, id object.ID) (object.Type, []byte, error)

// ErrNoBase reports that a BaseFunc does not have the object.
var ErrNoBase = errors.New("no such base")

const (
	// A pack gets a core for each workerBytes that it inflates to, up to maxWorkers.
	workerBytes = 8 << 20
	maxWorkers  = 4
	// maxThinPasses bounds how often a missing base is asked for again.
	maxThinPasses = 32
)

// Resolve names every delta: first those that the pack explains by itself, then the thin ones, for
// which it calls base, one call at a time and in the order of the pack. A base that is missing is asked
// for again after others have been found, unless the pack has produced it meanwhile. Only for what is
// missing even then does it turn to the further BaseFuncs, each of which must find all that the last did.
func (p *Received) Resolve(ctx context.Context, base BaseFunc, further ...BaseFunc) error {
	r := resolver{Received: p}
	p.base = base
	err := r.resolveInPack(ctx)
	if err == nil {
		err = r.resolveAllThin(ctx)
	}
	for ; err == nil && len(p.waiting) > 0 && len(further) > 0; further = further[1:] {
		p.base = further[0]
		err = r.resolveAllThin(ctx)
	}
	if err != nil {
		return err
	}
	for _, id := range p.awaited {
		if p.waiting[id] != 0 {
			return invalid("a delta needs the object %v, which the server cannot find; "+
				"fetch and try again, or push with --no-thin", id)
		}
	}
	p.waiting, p.awaited = nil, nil
	return nil
}

// A resolver walks down from each known object to the deltas that wait for it. Every delta is on one
// list, which is taken once, so neither duplicates nor cycles make it visit anything twice.
type resolver struct {
	*Received
	mu sync.Mutex // guards waiting, the table, and the resolving of a record
}

func (r *resolver) resolveInPack(ctx context.Context) error {
	workers := min(r.inflated/workerBytes, maxWorkers, int64(cores.Count))
	return eachRecord(ctx, 1, r.entries, r.workers(workers), func(ctx context.Context, n number) error {
		if r.index.at(n).deltaBytes > 0 {
			return nil
		}
		return r.resolveWhole(ctx, n)
	})
}

// eachRecord visits the records from first to last, on so many goroutines.
func eachRecord(ctx context.Context, first, last number, workers int, visit func(context.Context, number) error) error {
	var claimed atomic.Uint32
	claimed.Store(uint32(first - 1))
	work := func(ctx context.Context) error {
		for n := number(claimed.Add(1)); n <= last; n = number(claimed.Add(1)) {
			if err := visit(ctx, n); err != nil {
				return err
			}
		}
		return nil
	}
	if workers < 2 {
		return work(ctx)
	}
	group, ctx := panics.WithContext(ctx)
	for range workers {
		group.Go(func() error { return work(ctx) })
	}
	return group.Wait()
}

func (r *resolver) resolveWhole(ctx context.Context, n number) error {
	r.mu.Lock()
	root := r.family(n, *r.index.cell(r.index.at(n).id))
	r.mu.Unlock()
	if root.isEmpty() {
		return nil
	}
	if r.index.at(n).size > r.largest && !r.isLarge(n) { // The deltas have understated their base.
		return errBadDelta
	}
	return r.descend(ctx, root)
}

func (r *resolver) resolveAllThin(ctx context.Context) error {
	for pass, before := 0, -1; len(r.waiting) > 0 && r.index.objects != before && pass < maxThinPasses; pass++ {
		before = r.index.objects
		for _, id := range r.awaited {
			if err := r.resolveThin(ctx, id); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *resolver) resolveThin(ctx context.Context, id object.ID) error {
	if r.waiting[id] == 0 || r.base == nil {
		return nil
	}
	t, data, err := r.base(ctx, id)
	if large, ok := errors.AsType[*LargeBaseError](err); ok {
		n, err := r.index.add(record{id: id, typ: object.TypeBlob, size: large.Size})
		if err != nil {
			return err
		}
		return r.descend(ctx, r.family(n, n))
	}
	if errors.Is(err, ErrNoBase) {
		return nil
	} else if err != nil {
		return fmt.Errorf("reading the base %v: %w", id, err)
	}
	n, err := r.index.add(record{id: id})
	if err != nil {
		return err
	}
	return r.descendFromOutside(ctx, n, t, data)
}

// descendFromOutside resolves what waits for a base that is not in the pack, and has the record n.
func (r *resolver) descendFromOutside(ctx context.Context, n number, t object.Type, data []byte) error {
	r.mu.Lock()
	record := r.index.at(n)
	record.typ, record.size = t, int64(len(data))
	root := r.family(n, n)
	r.mu.Unlock()
	if err := r.chargeRebuild(ctx, n); err != nil || root.isEmpty() { // a few bytes can name many large bases
		return err
	}
	r.cache.put(n, data)
	root.data = data
	return r.descend(ctx, root)
}

// A family is a base and the deltas that still wait for it.
type family struct {
	base           number
	data           []byte // nil unless it happens to be at hand
	byOffset, byID number
}

// family takes the deltas that wait for the resolved record n, whose object is that of first.
func (r *resolver) family(n, first number) family {
	record := r.index.at(n)
	f := family{base: first, byOffset: record.firstDelta, byID: r.waiting[record.id]}
	delete(r.waiting, record.id)
	return f
}

func (f *family) isEmpty() bool { return f.byOffset == 0 && f.byID == 0 }

func (f *family) pop(x *index) number {
	list := &f.byOffset
	if *list == 0 {
		list = &f.byID
	}
	n := *list
	*list = x.at(n).nextDelta
	return n
}

// descend resolves a family and all its descendants, depth first. It holds only the base in use. The
// others are left to the cache, so no shape of chain can take more memory.
func (r *resolver) descend(ctx context.Context, root family) (err error) {
	for stack := append(make([]family, 0, 4), root); len(stack) > 0; {
		top := &stack[len(stack)-1]
		if top.data == nil && !r.isLarge(top.base) {
			if top.data, err = r.content(ctx, top.base); err != nil {
				return err
			}
		}
		next, err := r.apply(ctx, top.pop(&r.index), top)
		if err != nil {
			return err
		}
		if top.isEmpty() || !next.isEmpty() {
			top.data = nil
		}
		if top.isEmpty() {
			stack = stack[:len(stack)-1]
		}
		if !next.isEmpty() {
			stack = append(stack, next)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// apply resolves the delta n, of the given family, and returns the family that it heads in turn.
func (r *resolver) apply(ctx context.Context, n number, of *family) (next family, err error) {
	if err := r.limits.work(max(r.index.at(n).size, minStepBytes)); err != nil {
		return family{}, err
	}
	delta, cached := r.cache.take(n)
	if !cached {
		if delta, err = r.inflateDelta(n); err != nil {
			return family{}, err
		}
	}
	collectBefore(r.index.at(n).size)
	data, err := r.applyOn(ctx, of.base, of.data, delta)
	if err != nil {
		return family{}, err
	}
	base := r.index.at(of.base)
	id, data, err := r.name(base.typ, data)
	if err != nil {
		return family{}, invalid("%v", err)
	}

	r.mu.Lock()
	record := r.index.at(n)
	record.id, record.typ, record.base = id, base.typ, of.base
	record.depth = min(base.depth, math.MaxUint16-1) + 1
	next = r.family(n, r.index.publish(n))
	r.mu.Unlock()

	r.cache.put(next.base, data)
	next.data = data
	return next, nil
}
