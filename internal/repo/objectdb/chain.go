package objectdb

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/encoded"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// stepBytes is how much can be deflated for the cost of one step of a chain.
	stepBytes = 2 << 10

	// copiesPerInflation is how many bytes a delta copies for the work of inflating one.
	copiesPerInflation = 4

	// An entry of up to keptEntryBytes is read along with its header, and not again.
	keptEntryBytes = 16 << 10
	// spareBytes is held beyond what an object needs, so that the usual chain is followed only once.
	spareBytes = 128 << 10
)

// An object that took longChainDeltas to rebuild is kept whole in Encoded, so that its later
// versions are rebuilt from there. A large one must have taken more. On a private line it never
// pays, since few will ask again.
var longChainDeltas = limit.Of(4, 2)

// Object returns the content of the entry, which counts as kept until the request ends.
func (e Entry) Object(ctx context.Context) (Object, error) {
	if err := budget.Keep(ctx, e.Size); err != nil {
		return Object{}, err
	}
	return e.Glance(ctx)
}

// Glance is Object for a caller who has counted the entry's size already, or has bounded it and soon lets go of the
// content. It follows the entry's deltas as far as the caches lack them.
func (e Entry) Glance(ctx context.Context) (Object, error) {
	o, deltas, err := e.rebuild(ctx)
	r := e.Line.reader
	worthKeeping := deltas >= max(longChainDeltas, len(o.Data)/stepBytes) && e.Line.Shared()
	mayKeep := r.Encoded != nil && worthKeeping
	if err == nil && mayKeep {
		r.Encoded.Put(encoded.Key{Repo: r.Repo.ID, ID: e.ID}, packfile.AppendCompact(nil, o.Type, o.Data))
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
//
// What memory that takes is known only once the chain has been followed, since an earlier version or a delta may be far
// larger than the object. If it is more than has been held, rebuild lets go of all that it has and begins again.
func (e Entry) rebuild(ctx context.Context) (o Object, deltas int, err error) {
	r := e.Line.reader
	if o, ok := r.Cached(e.ID); ok {
		return o, 0, budget.Work(ctx, len(o.Data)/copiesPerInflation)
	}
	var data []byte
	for held, needed := int64(-1), 2*e.Size; err == nil && needed > held; {
		held = needed + spareBytes
		err = budget.While(ctx, held, func() error {
			c, err := e.followChain(ctx, held)
			if err != nil {
				return err
			}
			needed, deltas = c.memoryBytes(), len(c.deltas)
			if needed <= held {
				data, err = c.apply(ctx)
			}
			return err
		})
	}
	if err != nil {
		return Object{}, 0, err
	}
	o = e.objectOf(data)
	r.Cache(e.ID, o)
	return o, deltas, nil
}

// chain is the way to an object: a base, and the deltas to apply to it in turn. Nothing is inflated until it is applied,
// so a chain of any length needs memory for only a few versions.
type chain struct {
	format object.Format
	reader *Reader
	// The base is one of three: an object that is cached, an entry of Encoded or of a snapshot, or a whole entry of a pack.
	cached, shortcut []byte
	whole            *Entry
	deltas           []step
	// largest is the size of the largest version or delta, and keptBytes that of the entries which have been read.
	largest, keptBytes int64
}

// step is one delta of a chain.
type step struct {
	Entry
	deltaBytes int64
	// stored is the entry's bytes, if those came with its header.
	stored []byte
}

// followChain reads the header of each delta from the entry down to a base. It passes over a shortcut of over maxBytes.
func (e Entry) followChain(ctx context.Context, maxBytes int64) (chain, error) {
	c := chain{reader: e.Line.reader}
	done := c.startInCache(e.ID, maxBytes) || c.startInSnapshot(ctx, e.Line.snapshotAt(ctx, e.Position), e.ID, maxBytes)
	for at := e; !done; {
		c.largest = max(c.largest, at.Size)
		if at.Depth == 0 {
			c.whole = new(at)
			break
		}
		start, header, err := at.readStart(ctx, keptEntryBytes)
		if err != nil {
			return chain{}, err
		}
		s := step{Entry: at, deltaBytes: header.Size}
		if int64(len(start)) == at.End-at.Offset && c.keptBytes < spareBytes/2 {
			s.stored, c.keptBytes = start, c.keptBytes+int64(len(start))
		}
		c.deltas, c.largest = append(c.deltas, s), max(c.largest, header.Size)

		if o, ok := c.reader.Cached(header.Base); ok {
			c.cached = o.Data
			break
		}
		at, done, err = c.stepDown(ctx, at, header.Base, maxBytes)
		if errors.Is(err, line.ErrLost) && c.reader.LostBase != nil {
			c.cached, err = c.reader.LostBase(ctx, header.Base)
			done = true
		}
		if err != nil {
			return chain{}, err
		}
	}
	slices.Reverse(c.deltas)
	return c, nil
}

// stepDown is FindBase, unless the chain can start at a shortcut to that base.
func (c *chain) stepDown(ctx context.Context, delta Entry, id object.ID, maxBytes int64) (base Entry, started bool, _ error) {
	if c.startInCache(id, maxBytes) || c.startInSnapshot(ctx, delta.Line.snapshotAt(ctx, delta.BaseAt), id, maxBytes) {
		return Entry{}, true, nil
	}
	base, borrowed, err := delta.findOwnBase(ctx, id)
	if borrowed == nil {
		return base, false, err
	}
	if c.startInSnapshot(ctx, borrowed.snapshot(ctx), id, maxBytes) {
		return Entry{}, true, nil
	}
	base, err = delta.findBorrowedBase(ctx, borrowed, id)
	return base, false, err
}

func (c *chain) startInCache(id object.ID, maxBytes int64) bool {
	if c.reader.Encoded == nil {
		return false
	}
	entry, _ := c.reader.Encoded.Get(encoded.Key{Repo: c.reader.Repo.ID, ID: id}, nil, maxBytes)
	return c.startAt(id, entry)
}

func (c *chain) startInSnapshot(ctx context.Context, s *openSnapshot, id object.ID, maxBytes int64) bool {
	_, entry := s.entry(ctx, id, maxBytes)
	return c.startAt(id, entry)
}

// startAt makes a whole entry the chain's base, unless it is nil.
func (c *chain) startAt(id object.ID, entry []byte) bool {
	if entry == nil {
		return false
	}
	header, _, _ := packfile.ParseHeader(id.Format(), entry) // If it is damaged, inflate says so.
	c.shortcut, c.format, c.largest = entry, id.Format(), max(c.largest, header.Size)
	return true
}

// memoryBytes allows for a version, either the next or its own stored bytes, and the deltas between the two.
func (c *chain) memoryBytes() int64 {
	var deltaBytes int64
	for _, s := range c.deltas {
		deltaBytes += s.deltaBytes
	}
	return 2*c.largest + min(deltaBytes, c.batchBytes()) + c.keptBytes
}

// batchBytes bounds the deltas that are applied together.
func (c *chain) batchBytes() int64 { return c.largest / 8 }

// apply returns the chain's last version. It makes each earlier one that the cache could keep. The deltas of larger ones
// are composed, so that many small edits of a large object copy it once.
func (c *chain) apply(ctx context.Context) ([]byte, error) {
	data, err := c.base(ctx)
	for rest := c.deltas; len(rest) > 0 && err == nil; {
		count, bytes := 1, rest[0].deltaBytes
		for ; count < len(rest) && rest[count-1].Size > MaxCachedObjectBytes; count++ {
			bytes += rest[count].deltaBytes
			if bytes > c.batchBytes() {
				break
			}
		}
		made := rest[count-1]
		data, err = applyBatch(ctx, data, rest[:count])
		rest = rest[count:]
		isInnerTree := len(rest) > 0 && made.Type == object.TypeTree
		if err == nil && isInnerTree { // a walk comes back to these
			c.reader.Cache(made.ID, made.objectOf(data))
		}
	}
	return data, err
}

func (c *chain) base(ctx context.Context) (data []byte, err error) {
	switch e := c.whole; {
	case c.shortcut != nil:
		data, _, err = inflate(c.format, c.shortcut)
		c.shortcut = nil
	case e != nil:
		var base object.ID
		if data, base, err = e.Inflate(ctx); !base.IsZero() {
			return nil, e.damaged(errors.New("the index is wrong about whether it is a delta"))
		}
		isSharedBase := len(c.deltas) > 0 && isWideTree(e.Type, e.Size)
		if err == nil && isSharedBase { // Its other versions rest on it too.
			c.reader.Cache(e.ID, e.objectOf(data))
		}
	default:
		data = c.cached
	}
	return data, err
}

// applyBatch makes only the last version of some consecutive steps.
func applyBatch(ctx context.Context, base []byte, steps []step) (data []byte, err error) {
	deltas := make([][]byte, len(steps))
	for i, s := range steps {
		if deltas[i], _, err = s.inflateStored(ctx, s.stored); err != nil {
			return nil, err
		}
	}
	var spent error
	work := func(bytes int64) error {
		spent = budget.Work(ctx, bytes/copiesPerInflation)
		return spent
	}
	last := steps[len(steps)-1]
	if len(steps) > 1 {
		data, err = packfile.ApplyChain(base, deltas, work)
	} else if err = work(last.Size); err == nil {
		data, err = packfile.ApplyDelta(base, deltas[0])
	}
	if err != nil && spent == nil {
		return nil, last.damaged(err)
	}
	return data, err
}

func (e Entry) objectOf(data []byte) Object {
	return Object{Type: e.Type, Data: data, Line: e.Line.ID, Depth: e.Depth, Position: e.Position}
}

// Inflate returns the entry's content or delta, and its base if it is a delta.
func (e Entry) Inflate(ctx context.Context) ([]byte, object.ID, error) {
	return e.inflateStored(ctx, nil)
}

// inflateStored is Inflate for a caller who may have the entry's bytes.
func (e Entry) inflateStored(ctx context.Context, stored []byte) (_ []byte, _ object.ID, err error) {
	if stored == nil {
		if stored, err = e.Pack.Bytes(ctx, e.Offset, e.End); err != nil {
			return nil, object.ID{}, err
		}
	}
	header, _, _ := packfile.ParseHeader(e.ID.Format(), stored) // If it is damaged, inflate says so.
	if err := budget.Work(ctx, header.Size+budget.StepBytes); err != nil {
		return nil, object.ID{}, err
	}
	data, base, err := inflate(e.ID.Format(), stored)
	if err != nil {
		return nil, object.ID{}, e.damaged(err)
	}
	return data, base, nil
}

func (e Entry) damaged(fault error) error {
	return fmt.Errorf("%w: entry %s: %s", pack.ErrDamaged, e.ID, fault.Error())
}

func inflate(f object.Format, entry []byte) (data []byte, base object.ID, err error) {
	header, n, err := packfile.ParseHeader(f, entry)
	if err == nil {
		data, err = packfile.Inflate(entry[n:], header.Size)
	}
	return data, header.Base, err
}
