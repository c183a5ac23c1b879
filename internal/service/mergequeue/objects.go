package mergequeue

import (
	"bytes"
	"context"
	"errors"

	"coppice.dev/coppice/internal/git/merge"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// The work of making an object: it is hashed, compared with the one that it replaces, and deflated.
const (
	writeBytes = 16 << 10
	writeRatio = 2
)

// minKnownBytes is the size from which comparing a tree with a few others costs less than hashing it.
var minKnownBytes = limit.Of(64<<10, 64)

// objects is what a branch holds and, in memory on top of that, what some changes brought and what their
// merges made. It is a merge.Objects, and charges all that it does to the budget in the context.
type objects struct {
	format     object.Format
	reader     *objectdb.Reader
	stored     objectdb.Scope
	packs      []*packfile.Received
	payer      payer
	scratchDir string

	made map[object.ID][]byte
	// order lists the keys of made, and entries is those objects as a pack holds them.
	order     []object.ID
	entries   []byte
	madeTrees []object.ID
	madeBytes int
}

// payer charges the decoding of any of the packs to the change that was received last.
type payer struct{ ctx context.Context }

func (p *payer) Work(bytes int64) error  { return budget.Work(p.ctx, bytes) }
func (p *payer) Count(bytes int64) error { return budget.Count(p.ctx, bytes) }

func (p *payer) Keep(bytes int64) error { return budget.Hold(p.ctx, bytes) }

// savepoint returns a function that discards whatever has been received or made since.
func (o *objects) savepoint() (rollBack func()) {
	then := *o
	return func() {
		for _, p := range o.packs[len(then.packs):] {
			_ = p.Close() // it was only read
		}
		for _, id := range o.order[len(then.order):] {
			delete(o.made, id)
		}
		*o = then
	}
}

func (o *objects) close() {
	for _, p := range o.packs {
		_ = p.Close() // it was only read
	}
}

// receive makes the objects of a thin pack readable.
func (o *objects) receive(ctx context.Context, thin []byte) error {
	if err := budget.Work(ctx, len(thin)); err != nil {
		return err
	}
	limits := packfile.DefaultLimits
	o.payer.ctx, limits.Meter = ctx, &o.payer
	received, err := packfile.Receive(o.format, bytes.NewReader(thin), limits, o.scratchDir)
	if err != nil {
		return err
	}
	o.packs = append(o.packs, received)
	if err := budget.Hold(ctx, received.ResolveBytes()); err != nil {
		return err
	}
	defer budget.Release(ctx, received.ResolveBytes())
	return received.Resolve(ctx, func(ctx context.Context, id object.ID) (object.Type, []byte, error) {
		base, err := o.readStored(ctx, id, false)
		return base.Type, base.Data, err
	})
}

func (o *objects) Work(ctx context.Context, bytes int) error { return budget.Work(ctx, bytes) }

func (o *objects) Keep(ctx context.Context, bytes int) error { return budget.Hold(ctx, bytes) }

func (o *objects) Release(ctx context.Context, bytes int) { budget.Release(ctx, bytes) }

func (o *objects) Size(ctx context.Context, id object.ID) (int64, error) {
	if err := budget.Work(ctx, budget.StepBytes); err != nil {
		return 0, err
	}
	if data, ok := o.made[id]; ok {
		return int64(len(data)), nil
	}
	if _, e, ok := o.received(id); ok {
		return e.Size, nil
	}
	if cached, ok := o.reader.Cached(id); ok {
		return int64(len(cached.Data)), nil
	}
	e, err := o.entry(ctx, id)
	return e.Size, err
}

// Read holds its result until that is released, or the change's budget ends.
func (o *objects) Read(ctx context.Context, id object.ID) (data []byte, err error) {
	if made, ok := o.made[id]; ok {
		data, err = made, budget.Hold(ctx, len(made))
	} else if p, e, ok := o.received(id); ok {
		return budget.Load(ctx, p.ContentBytes(e), func() ([]byte, error) { return p.Content(ctx, e) })
	} else {
		var stored objectdb.Object
		stored, err = o.readStored(ctx, id, true)
		data = stored.Data
	}
	if err != nil {
		return nil, err
	}
	return data, budget.Work(ctx, budget.StepBytes+len(data)) // Whoever reads an object goes through it.
}

// readStored may hold its result, as Read does.
func (o *objects) readStored(ctx context.Context, id object.ID, hold bool) (objectdb.Object, error) {
	if cached, ok := o.reader.Cached(id); ok && hold {
		return cached, budget.Hold(ctx, len(cached.Data))
	} else if ok {
		return cached, nil
	}
	e, err := o.entry(ctx, id)
	if err == nil && hold {
		err = budget.Hold(ctx, e.Size)
	}
	if err != nil {
		return objectdb.Object{}, err
	}
	return e.Glance(ctx)
}

var errRewritten = &push.Refusal{Reason: push.Conflict,
	Message: "this change builds on something that its branch no longer has, as after a force-push; fetch, rebase and push again"}

// entry finds a stored object. A change leaves out whatever the branch had when the change was checked, which was earlier.
func (o *objects) entry(ctx context.Context, id object.ID) (objectdb.Entry, error) {
	e, found, err := o.stored.FindEntry(ctx, id)
	if err == nil && !found {
		err = errRewritten
	}
	return e, err
}

func (o *objects) received(id object.ID) (*packfile.Received, packfile.Entry, bool) {
	for _, p := range o.packs {
		if e, ok := p.Find(id); ok {
			return p, e, true
		}
	}
	return nil, packfile.Entry{}, false
}

// Write makes an object, as a delta against the version that it replaces if that is smaller.
func (o *objects) Write(ctx context.Context, t object.Type, data []byte, previous merge.Version) (object.ID, error) {
	if bytes.Equal(data, previous.Data) && !previous.ID.IsZero() {
		return previous.ID, nil
	}
	if err := budget.Work(ctx, writeBytes+writeRatio*len(data)); err != nil {
		return object.ID{}, err
	}
	id, err := o.format.Hash(t, data)
	if _, dup := o.made[id]; dup || err != nil {
		return id, err
	}
	if err := budget.Hold(ctx, len(data)); err != nil { // until the change's budget ends
		return object.ID{}, err
	}
	o.made[id], o.order, o.madeBytes = data, append(o.order, id), o.madeBytes+len(data)
	if t == object.TypeTree {
		o.madeTrees = append(o.madeTrees, id)
	}
	if delta := packfile.Diff(previous.Data, data); delta != nil && !previous.ID.IsZero() {
		o.entries = packfile.AppendDelta(o.entries, previous.ID, delta)
	} else {
		o.entries = packfile.AppendWhole(o.entries, t, data)
	}
	return id, nil
}

// wideTrees returns the large trees that have been received or made, which the push need not hash again.
func (o *objects) wideTrees() (known []packfile.Known) {
	add := func(id object.ID, data []byte) {
		if len(data) >= minKnownBytes {
			known = append(known, packfile.Known{ID: id, Type: object.TypeTree, Data: data})
		}
	}
	for _, id := range o.madeTrees {
		add(id, o.made[id])
	}
	for _, p := range o.packs {
		for e := range p.All() {
			if data, ok := p.AtHand(e.ID); ok && e.Type == object.TypeTree {
				add(e.ID, data)
			}
		}
	}
	return known
}

// pack returns every object that has been received or made. A push keeps those that its tip reaches.
func (o *objects) pack() ([]byte, error) {
	count := len(o.made)
	for _, p := range o.packs {
		count += p.Len()
	}
	var out bytes.Buffer
	w := packfile.NewWriter(o.format, &out, uint32(count))
	for _, p := range o.packs {
		for e := range p.All() {
			if err := p.WriteEntry(w, e); err != nil {
				return nil, err
			}
		}
	}
	_, err := w.Write(o.entries)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}
