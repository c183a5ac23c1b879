package packfile

import (
	"context"
	"fmt"
	"slices"
)

const (
	// A pack can be laid out to defeat any cache. So rebuilding objects may cost only rebuildFactor
	// times the pack's allowance, and each step counts as at least minStepBytes.
	rebuildFactor = 8
	minStepBytes  = 1 << 10
)

// content returns the object of a resolved record, rebuilding it from the nearest one in the cache.
func (p *Received) content(ctx context.Context, n number) (data []byte, err error) {
	var deltas []number
	for {
		var cached bool
		if data, cached = p.cache.get(n); cached {
			break
		}
		if base := p.index.at(n).base; base != 0 {
			deltas, n = append(deltas, n), base
			if p.isLarge(base) {
				break
			}
			continue
		}
		if data, err = p.load(ctx, n); err != nil {
			return nil, err
		}
		p.cache.put(n, data)
		break
	}
	for _, n := range slices.Backward(deltas) {
		if data, err = p.rebuild(ctx, n, data); err != nil {
			return nil, err
		}
		p.cache.put(n, data)
	}
	return data, nil
}

// rebuild applies a record's delta to its base.
func (p *Received) rebuild(ctx context.Context, n number, base []byte) ([]byte, error) {
	if err := p.chargeRebuild(ctx, n); err != nil {
		return nil, err
	}
	delta, err := p.inflateDelta(n)
	if err != nil {
		return nil, err
	}
	collectBefore(p.index.at(n).size)
	return p.applyOn(ctx, p.index.at(n).base, base, delta)
}

// load reads an object that is not a delta: a whole entry, or a base from outside the pack.
func (p *Received) load(ctx context.Context, n number) ([]byte, error) {
	r := *p.index.at(n)
	if r.size > p.limits.ObjectBytes {
		return nil, invalid("the object %v is too large for its purpose: the limit is %d MiB",
			r.id, p.limits.ObjectBytes>>20)
	}
	if err := p.chargeRebuild(ctx, n); err != nil {
		return nil, err
	}
	if n <= p.entries {
		start, end := p.stream(n)
		return p.spool.inflate(start, end, r.size)
	}
	_, data, err := p.base(ctx, r.id)
	if err != nil {
		return nil, fmt.Errorf("reading the base %v again: %w", r.id, err)
	}
	return data, nil
}

func (p *Received) inflateDelta(n number) ([]byte, error) {
	start, end := p.stream(n)
	return p.spool.inflate(start, end, int64(p.index.at(n).deltaBytes))
}

func (p *Received) chargeRebuild(ctx context.Context, n number) error {
	r := p.index.at(n)
	bytes := max(r.size+int64(r.deltaBytes), minStepBytes)
	if n <= p.entries { // A stream may be far longer than what it holds.
		start, end := p.stream(n)
		bytes = max(bytes, end-start)
	}
	if p.rebuilt.Add(bytes)/rebuildFactor > p.limits.allowance(p.end) {
		return errBomb
	}
	if err := p.limits.work(bytes); err != nil {
		return err
	}
	return ctx.Err()
}
