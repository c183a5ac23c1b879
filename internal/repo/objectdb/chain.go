package objectdb

import (
	"context"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/checkout"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// stepBytes is how much can be deflated for the cost of one step of a chain.
	stepBytes = 2 << 10

	// copiesPerInflation is how many bytes a delta copies for the work of inflating one.
	copiesPerInflation = 4
)

// An object that took longChainDeltas to rebuild is kept whole in Checkouts, so that its later
// versions are rebuilt from there. A large one must have taken more. On a private line it never
// pays, since few will ask again.
var longChainDeltas = limit.Of(4, 2)

// Object returns the content of the entry, following its deltas as far as the caches lack them.
func (e Entry) Object(ctx context.Context) (Object, error) {
	o, deltas, err := e.rebuild(ctx)
	r := e.Line.reader
	worthKeeping := deltas >= max(longChainDeltas, len(o.Data)/stepBytes) && e.Line.Shared()
	if err == nil && r.Checkouts != nil && worthKeeping {
		r.Checkouts.Put(checkout.Key{Repo: r.Repo.ID, ID: e.ID}, packfile.AppendCompact(nil, o.Type, o.Data))
	}
	return o, err
}

// AppendWhole appends an entry that holds the same object, and is no delta.
func (e Entry) AppendWhole(ctx context.Context, dst []byte) ([]byte, error) {
	if e.Depth == 0 {
		stored, err := e.Pack.Bytes(ctx, e.Offset, e.End)
		return append(dst, stored...), err
	}
	o, _, err := e.rebuild(ctx)
	if err != nil {
		return nil, err
	}
	return packfile.AppendCompact(dst, o.Type, o.Data), nil
}

// rebuild returns the entry's object, and how many deltas it had to apply.
func (e Entry) rebuild(ctx context.Context) (o Object, deltas int, err error) {
	if o, ok := e.Line.reader.Cached(e.ID); ok {
		return o, 0, budget.Work(ctx, len(o.Data)/copiesPerInflation)
	}
	err = budget.While(ctx, 2*e.Size, func() error { // the object, and either its base or its stored bytes
		o, deltas, err = e.followChain(ctx)
		return err
	})
	return o, deltas, err
}

// followChain is rebuild for an object that is not cached.
func (e Entry) followChain(ctx context.Context) (_ Object, deltas int, err error) {
	r := e.Line.reader
	// held is the memory that the chain needs beyond what its caller allowed for.
	var held, deltaBytes int64
	defer func() { budget.Release(ctx, held) }()
	var chain []step
	data, done := r.checkedOut(e.ID)
	for at := e; !done; {
		if more := deltaBytes + 2*(at.Size-e.Size) - held; more > 0 {
			if err = budget.Hold(ctx, more); err != nil {
				break
			}
			held += more
		}
		var base object.ID
		if data, base, err = at.Inflate(ctx); err != nil || base.IsZero() {
			if err == nil && len(chain) > 0 && isWideTree(at.Type, at.Size) { // Its other versions rest on it too.
				r.Cache(at.ID, objectOf(at.Entry, data))
			}
			break
		}
		deltaBytes += int64(len(data))
		chain = append(chain, step{at.Entry, data})
		if data, done = r.atHand(base); !done {
			if at, err = at.FindBase(ctx, base); err != nil {
				break
			}
		}
	}
	slices.Reverse(chain)
	if err == nil && len(chain) > 1 && isWideTree(e.Type, e.Size) {
		data, err = e.composeChain(ctx, data, chain)
	} else if err == nil {
		data, err = e.applyChain(ctx, data, chain)
	}
	if err != nil {
		return Object{}, 0, err
	}
	o := objectOf(e.Entry, data)
	r.Cache(e.ID, o)
	return o, len(chain), nil
}

// step is one delta of a chain.
type step struct {
	pack.Entry
	delta []byte
}

// applyChain makes each version on the way from a base to the entry.
func (e Entry) applyChain(ctx context.Context, data []byte, chain []step) (_ []byte, err error) {
	for _, s := range chain {
		if err := budget.Work(ctx, s.Size/copiesPerInflation); err != nil {
			return nil, err
		}
		if data, err = packfile.ApplyDelta(data, s.delta); err != nil {
			return nil, fmt.Errorf("%w: entry %s: %s", pack.ErrDamaged, s.ID, err.Error())
		}
		if s.Type == object.TypeTree && s.ID != e.ID { // a walk comes back to these
			e.Line.reader.Cache(s.ID, objectOf(s.Entry, data))
		}
	}
	return data, nil
}

// composeChain makes only the last version, since the cache has no room for the others.
func (e Entry) composeChain(ctx context.Context, base []byte, chain []step) ([]byte, error) {
	deltas := make([][]byte, len(chain))
	for i, s := range chain {
		deltas[i] = s.delta
	}
	var spent error
	data, err := packfile.ApplyChain(base, deltas, func(bytes int64) error {
		spent = budget.Work(ctx, bytes/copiesPerInflation)
		return spent
	})
	if err != nil && spent == nil {
		return nil, fmt.Errorf("%w: the deltas of %s: %s", pack.ErrDamaged, e.ID, err.Error())
	}
	return data, err
}

func objectOf(e pack.Entry, data []byte) Object {
	return Object{Type: e.Type, Data: data, Depth: e.Depth, Position: e.Position}
}

func (r *Reader) atHand(id object.ID) ([]byte, bool) {
	if o, ok := r.Cached(id); ok {
		return o.Data, true
	}
	return r.checkedOut(id)
}

func (r *Reader) checkedOut(id object.ID) ([]byte, bool) {
	if r.Checkouts == nil {
		return nil, false
	}
	entry, ok := r.Checkouts.Get(checkout.Key{Repo: r.Repo.ID, ID: id}, nil)
	if !ok {
		return nil, false
	}
	data, _, err := inflate(entry)
	return data, err == nil
}

// Inflate returns the entry's content or delta, and its base if it is a delta.
func (e Entry) Inflate(ctx context.Context) ([]byte, object.ID, error) {
	stored, err := e.Pack.Bytes(ctx, e.Offset, e.End)
	if err != nil {
		return nil, object.ID{}, err
	}
	header, _, _ := packfile.ParseHeader(stored) // If it is damaged, inflate says so.
	if err := budget.Work(ctx, header.Size+budget.StepBytes); err != nil {
		return nil, object.ID{}, err
	}
	data, base, err := inflate(stored)
	if err != nil {
		return nil, object.ID{}, fmt.Errorf("%w: entry %s: %s", pack.ErrDamaged, e.ID, err.Error())
	}
	return data, base, nil
}

func inflate(entry []byte) (data []byte, base object.ID, err error) {
	header, n, err := packfile.ParseHeader(entry)
	if err == nil {
		data, err = packfile.Inflate(entry[n:], header.Size)
	}
	return data, header.Base, err
}
