package packfile

import (
	"bytes"
	"context"
	"io"
	"iter"
	"sync/atomic"

	"coppice.dev/coppice/internal/git/object"
)

// Received is a pack that was pushed. Once Resolve has returned, and until Close, it is safe for
// concurrent use.
type Received struct {
	format  object.Format
	limits  Limits
	spool   spool
	end     int64 // of the last entry
	entries number
	index   index
	cache   cache
	large   largeBase

	// Deltas that name their base by id wait here. Awaited has those ids in the order of the pack.
	waiting map[object.ID]number
	awaited []object.ID
	largest int64 // of the deltas, their results, and their bases that fit in memory
	base    BaseFunc
	// known is by size.
	known map[int][]Known

	inflated int64        // by the first pass, counting the results of deltas in advance
	rebuilt  atomic.Int64 // since then, because the cache was too small
}

// Entry is an object in a received pack.
type Entry struct {
	ID   object.ID
	Type object.Type
	// Size is that of the object, even if it was sent as a delta.
	Size int64
	// Base is zero unless the object was sent as a delta.
	Base object.ID
	// Thin says that the base came from outside the pack. The pack may hold that object too, even as
	// a delta against this one. Following Base through entries that are not Thin always ends.
	Thin bool
	// Depth counts the deltas down to a whole object or a base outside the pack. It stops at 65535.
	Depth int

	number number
}

// Known is an object whose id the caller has worked out from its content.
type Known struct {
	ID   object.ID
	Type object.Type
	Data []byte
}

// Expect spares Resolve the hashing of any delta's result that equals one of these, byte for byte.
func (p *Received) Expect(objects []Known) {
	const maxOfOneSize = 64 // so that the comparisons have a bound
	if len(objects) > 0 {
		p.known = map[int][]Known{}
	}
	for _, o := range objects {
		if alike := p.known[len(o.Data)]; len(alike) < maxOfOneSize {
			p.known[len(o.Data)] = append(alike, o)
		}
	}
}

// name returns the id of an object, and the copy of its content to keep.
func (p *Received) name(t object.Type, data []byte) (object.ID, []byte, error) {
	for _, o := range p.known[len(data)] {
		if o.Type == t && bytes.Equal(o.Data, data) {
			return o.ID, o.Data, nil
		}
	}
	id, err := p.format.Hash(t, data)
	return id, data, err
}

// Len returns the number of distinct objects.
func (p *Received) Len() int { return p.index.objects }

// Size returns the length of the pack as it was sent.
func (p *Received) Size() int64 { return p.end + int64(p.format.Size()) }

// ResolveBytes returns about how much memory Resolve and ResolveAhead need.
func (p *Received) ResolveBytes() int64 {
	if p.largest <= smallObjectBytes {
		return p.largest
	}
	return min(p.deltaWorkBytes()*max(1, min(p.inflated/workerBytes, maxWorkers)), maxWorkBytes)
}

// deltaWorkBytes allows for a base, a delta and a result.
func (p *Received) deltaWorkBytes() int64 { return 3 * p.largest }

// workers returns how many of the wanted goroutines can apply deltas within ResolveBytes.
func (p *Received) workers(wanted int64) int {
	if p.largest > smallObjectBytes {
		wanted = min(wanted, p.ResolveBytes()/p.deltaWorkBytes())
	}
	return int(wanted)
}

// ContentBytes returns the size of the largest object that Content may have in hand on its way to an entry's.
func (p *Received) ContentBytes(e Entry) int64 {
	most := e.Size
	for n := e.number; n != 0 && p.largest > smallObjectBytes && most < p.largest; n = p.index.at(n).base {
		if !p.isLarge(n) {
			most = max(most, p.index.at(n).size)
		}
	}
	return most
}

// Find returns the entry of an object.
func (p *Received) Find(id object.ID) (Entry, bool) {
	if n := *p.index.cell(id); n != 0 {
		return p.entry(n), true
	}
	return Entry{}, false
}

// All yields each object once, in the order of the pack.
func (p *Received) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for n := number(1); n <= p.entries; n++ {
			r := p.index.at(n)
			isFirstCopy := r.typ != 0 && *p.index.cell(r.id) == n
			if isFirstCopy && !yield(p.entry(n)) {
				return
			}
		}
	}
}

func (p *Received) entry(n number) Entry {
	r := p.index.at(n)
	e := Entry{ID: r.id, Type: r.typ, Size: r.size, Thin: r.base > p.entries, Depth: int(r.depth), number: n}
	if r.base != 0 {
		e.Base = p.index.at(r.base).id
	}
	return e
}

// WriteEntry writes e with its compressed bytes as they were sent. A delta names its base by id, so
// what is written means the same anywhere.
func (p *Received) WriteEntry(w io.Writer, e Entry) error {
	if _, err := w.Write(AppendHeader(make([]byte, 0, MaxHeaderBytes), p.Header(e))); err != nil {
		return err
	}
	start, end := p.stream(e.number)
	return p.spool.copyTo(w, start, end)
}

// StoredBytes returns how many bytes WriteEntry writes.
func (p *Received) StoredBytes(e Entry) int64 {
	start, end := p.stream(e.number)
	return int64(len(AppendHeader(make([]byte, 0, MaxHeaderBytes), p.Header(e)))) + end - start
}

// Header returns the header that WriteEntry writes.
func (p *Received) Header(e Entry) Header {
	if r := p.index.at(e.number); r.base != 0 {
		return Header{Base: e.Base, Size: int64(r.deltaBytes)}
	}
	return Header{Type: e.Type, Size: e.Size}
}

// stream returns where an entry's compressed bytes lie.
func (p *Received) stream(n number) (start, end int64) {
	r := p.index.at(n)
	end = p.end
	if n < p.entries {
		end = p.index.at(n + 1).offset
	}
	return r.offset + int64(r.headerBytes), end
}

// Content returns the object, which the caller must not change and may keep after Close. It refuses a
// blob over Limits.ObjectBytes.
func (p *Received) Content(ctx context.Context, e Entry) ([]byte, error) {
	return p.content(ctx, e.number)
}

// BaseContent is Content for the base of an entry that is a delta.
func (p *Received) BaseContent(ctx context.Context, e Entry) ([]byte, error) {
	return p.content(ctx, p.index.at(e.number).base)
}

// ContentOn is Content for a caller who has the entry's BaseContent.
func (p *Received) ContentOn(ctx context.Context, e Entry, base []byte) ([]byte, error) {
	return p.rebuild(ctx, e.number, base)
}

// AtHand returns an object of the pack as Content would, but only if that takes no inflating.
func (p *Received) AtHand(id object.ID) ([]byte, bool) { return p.cache.get(*p.index.cell(id)) }

// Close frees the pack's memory and its file.
func (p *Received) Close() error {
	p.index.release()
	p.cache.release()
	p.large.close()
	return p.spool.close()
}
