package push

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/bits"
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

var (
	// maxDiffBytes is the size of the largest object that a push makes a new delta for.
	maxDiffBytes = limit.Of[int64](16<<20, 16<<10)
	// maxWholeTreeBytes is the size of the largest tree that is stored whole because it was sent so.
	maxWholeTreeBytes = limit.Of[int64](16<<10, 256)
	// maxKeptBytes is how much of a push is kept inflated for the next one to build on.
	maxKeptBytes = limit.Of[int64](8<<20, 2<<10)
	// maxChainBytes bounds a delta's size times its depth. So the larger the deltas, the shorter their chain, and no chain
	// is too much work for one request to read.
	maxChainBytes = limit.Of[int64](256<<20, 16<<10)
	// firstClassBytes is the size at which the lowest sizeClass ends.
	firstClassBytes int64 = 64 << 10
)

// A sizeClass is 0 for a small object, and one more for each factor of four. No delta rests on an object of a
// higher class than its own, since whoever reads the delta must first read that object. One that is too large for memory is above every delta.
type sizeClass uint8

func classOf(size int64) sizeClass {
	if size > packfile.DefaultLimits.ObjectBytes {
		return math.MaxUint8
	}
	return sizeClass((bits.Len64(uint64(size/firstClassBytes)) + 1) / 2)
}

// origin is an object's entry in the pushed pack or on another line.
type origin struct {
	t    object.Type
	size int64
	sent bool
	// base is zero if the entry is whole.
	base object.ID
	// The entry has entryBytes, and inflates to an object or a delta of inflatedBytes.
	entryBytes, inflatedBytes int64
	// copyTo writes the entry, unless that was sent.
	copyTo func(context.Context, io.Writer) error
}

// wasteful reports whether the entry is longer than any sensible encoder makes one. A zlib stream may hold any number of
// empty blocks, and a delta may spend eight bytes on each byte that it copies. Such an entry is never stored as it came,
// so whoever reads an object can go by its size, and whoever pushes it first cannot make it costly for others.
func (o origin) wasteful() bool {
	exceeds := func(got, content int64) bool {
		const framingBytes = 64
		return got > content+content/4+framingBytes
	}
	return exceeds(o.entryBytes, o.inflatedBytes) || exceeds(o.inflatedBytes, o.size)
}

func (s *stored) locate(ctx context.Context, id object.ID) (origin, error) {
	in := s.push.incoming
	if e, ok := in.find(id); ok {
		return origin{e.Type, e.Size, true, e.Base, in.pack.StoredBytes(e), in.pack.Header(e).Size, nil}, nil
	}
	if isEmptyTree(id) {
		return emptyTree(), nil
	}
	e, found, err := s.findEntry(ctx, id)
	if !found {
		return origin{}, missing(id, err)
	}
	header, err := e.Header(ctx)
	return origin{e.Type, e.Size, false, header.Base, e.End - e.Offset, header.Size, e.Copy}, err
}

// sink takes entries as a pack.Writer does.
type sink interface {
	io.Writer
	StartRoot(pack.Root)
	StartEntry(pack.Entry)
	Close() error
}

// encoder writes a plan's roots as a pack in which every delta points backward.
type encoder struct {
	checker
	out sink
	// at is the position being written, and deltas were made for it.
	at     line.Position
	deltas deltas
	// kept holds the new objects that the next push is likely to need.
	kept      map[object.ID]objectdb.Object
	keptBytes int64
	// split is the large object of which the last to be stored whole was a piece, and splitID is its id.
	split   []byte
	splitID object.ID
}

// encode checks and writes each root of the plan.
func (pl *plan) encode(ctx context.Context, out sink) (kept map[object.ID]objectdb.Object, err error) {
	en := &encoder{
		checker: checker{plan: pl, open: pl.reader.OpenPending(pl.line), known: map[object.ID]fact{}},
		out:     out,
		kept:    map[object.ID]objectdb.Object{},
	}
	nextDeltas, stop := pl.prefetch(ctx)
	defer stop()
	defer en.dropSplit(ctx)
	defer func() { budget.ReleaseBounded(ctx, en.chargedBytes) }()
	for _, root := range pl.roots {
		en.at, en.deltas = root.Position, nextDeltas()
		if err := en.checkConnectivity(ctx, root); err != nil {
			return nil, err
		}
		note := root.Root
		note.Complete = root.Type == object.TypeCommit && !en.reused
		en.out.StartRoot(note)
		for i := range en.added {
			if err := en.write(ctx, &en.added[i], 0); err != nil {
				return nil, err
			}
		}
		en.dropSplit(ctx)
	}
	return en.kept, en.out.Close()
}

// write adds an object to the pack, unless it has been. Waiting counts the deltas that are being
// held back until it is.
func (en *encoder) write(ctx context.Context, p *pending, waiting int) error {
	if p.started {
		return nil
	}
	p.started = true
	a := &addition{id: p.id, previous: p.previous}
	if p.from != nil {
		a.origin = *p.from
	} else {
		a.origin, _ = en.locate(ctx, p.id) // It is in the pack.
	}
	depth, usable, err := en.depthAsIs(ctx, a, waiting)
	if err != nil {
		return err
	}
	usable = usable && !a.wasteful() && int64(depth)*a.inflatedBytes <= maxChainBytes
	var entry []byte
	if !usable || en.worthDiffing(a) {
		var newDepth uint8
		if entry, newDepth, err = en.reencode(ctx, a, usable); err != nil {
			return err
		}
		if entry != nil {
			depth = newDepth
		}
	}

	row := pack.Entry{ID: a.id, Type: a.t, Size: a.size, Depth: depth}
	if depth > 0 {
		base := a.base
		if entry != nil {
			base = a.previous[0] // A new entry rests on the previous version.
		}
		row.BaseAt, row.OnPrevious = en.positionOf(base), slices.Contains(a.previous, base)
	}
	en.out.StartEntry(row)
	err = en.store(ctx, a, entry)
	en.known[a.id] = fact{t: a.t, depth: depth, class: classOf(a.size), at: en.at}
	en.keep(a, depth)
	return err
}

// store writes a new entry for an object or, if that is nil, the one that the object came in.
func (en *encoder) store(ctx context.Context, a *addition, entry []byte) error {
	bytes := en.chargeFor(a, cmp.Or(int64(len(entry)), a.entryBytes))
	if !a.sent {
		en.push.unpaidBytes.Add(bytes)
	}
	if err := en.push.chargeWrite(ctx, bytes); err != nil {
		return err
	}
	switch in := en.push.incoming; {
	case entry == nil && a.sent:
		e, _ := in.find(a.id)
		return in.pack.WriteEntry(en.out, e)
	case entry == nil:
		return a.copyTo(ctx, en.out)
	}
	_, err := en.out.Write(entry)
	return err
}

// chargeWrite draws on the budget for bytes that are stored. Git does not send what it knows the server has, so a squash or a
// merge may have to copy any amount, and earn nothing. Once the budget is spent, it is given back what those copies took, if
// the caller will pay for them. So what bounds them is how many the caller has lately made, and not the size of one.
func (p *push) chargeWrite(ctx context.Context, bytes int64) error {
	err := budget.Write(ctx, bytes)
	if !errors.Is(err, budget.ErrSpent) || p.PayForCopies == nil {
		return err
	}
	p.paying.Lock()
	defer p.paying.Unlock()
	unpaid := p.unpaidBytes.Load()
	if err := p.PayForCopies(unpaid); err != nil {
		return err
	}
	p.unpaidBytes.Add(-unpaid)
	return budget.Write(ctx, -unpaid)
}

// chargeFor returns how many of the bytes that are stored for an object count against the budget.
func (en *encoder) chargeFor(a *addition, bytes int64) int64 {
	switch {
	case en.copiesFreely && !a.sent:
		return 0
	case bytes > a.entryBytes && a.sent && !a.base.IsZero() && en.push.expansionBytes.Add(-a.size) >= 0:
		return a.entryBytes
	}
	return bytes
}

// positionOf returns where the base of a delta is, as far as that is known.
func (en *encoder) positionOf(base object.ID) line.Position {
	if f := en.known[base]; f.exists() {
		return f.at
	}
	o, _ := en.reader.Cached(base)
	return o.Position
}

// depthAsIs reports whether the object's entry can be copied, and how deep it would then be. It can
// if it is whole, or if its base comes earlier and is not too deep.
func (en *encoder) depthAsIs(ctx context.Context, a *addition, waiting int) (uint8, bool, error) {
	if a.base.IsZero() {
		return 0, true, nil
	}
	f := en.known[a.base]
	mayGoFirst := f.pending > 0 && waiting < int(pack.MaxDepth)
	if mayGoFirst && a.id != en.added[0].id {
		if err := en.write(ctx, &en.added[f.pending-1], waiting+1); err != nil {
			return 0, false, err
		}
	}
	// A base that was sent and has not been met belongs to a later commit, or was resent.
	_, sent := en.push.incoming.find(a.base)
	isUnwritten := sent && !en.known[a.base].exists()
	if isUnwritten && !slices.Contains(a.previous, a.base) {
		return 0, false, nil
	}
	return en.depthOver(ctx, a, a.base)
}

// depthOver returns the depth of a delta against base, and whether the line may hold one here.
func (en *encoder) depthOver(ctx context.Context, a *addition, base object.ID) (uint8, bool, error) {
	f, err := en.baseOf(ctx, a, base)
	if !f.exists() {
		return 0, false, err
	}
	return f.depth + 1, f.pending == 0 && f.depth < pack.MaxDepth && f.class <= classOf(a.size), nil
}

// baseOf returns what is known of the copy from which a new delta's base will be read. Any other copy may be less deep,
// and to go by that would let a chain grow without end.
func (en *encoder) baseOf(ctx context.Context, a *addition, base object.ID) (fact, error) {
	// A previous version is known to be on the line or its bases, so the cache can save looking it up.
	o, cached := en.reader.Cached(base)
	if !cached || en.known[base].exists() || !slices.Contains(a.previous, base) {
		return en.held(ctx, en.needed, base)
	}
	if _, isBase := en.line.Base(o.Line); isBase && !en.trunk {
		// The line may repeat the object. So may another of its bases, which is a risk that trunk does not run.
		if f, err := en.held(ctx, en.needed[:1], base); f.exists() || err != nil {
			return f, err
		}
	} else if o.Line != en.line.ID {
		return en.held(ctx, en.needed, base)
	}
	return fact{t: o.Type, depth: o.Depth, class: classOf(int64(len(o.Data)))}, nil
}

// worthDiffing reports whether the previous version may be a better base than the client's choice.
// A client that pushes several commits sends the newest version first and the others against it, so
// it never tried that pair. Nor may one that has bitmaps, and a wide tree is too large to keep whole for that.
func (en *encoder) worthDiffing(a *addition) bool {
	wholeAndWide := a.t == object.TypeTree && a.base.IsZero() && a.size > maxWholeTreeBytes
	return (len(en.roots) > 1 || wholeAndWide) && a.sent && len(a.previous) > 0 && !slices.Contains(a.previous, a.base)
}

// reencode returns a new entry for an object and its depth: a delta against its previous version,
// or else the whole of it. If the entry at hand is usable and no larger, it returns nil.
func (en *encoder) reencode(ctx context.Context, a *addition, usable bool) ([]byte, uint8, error) {
	if usable && a.size > maxDiffBytes {
		return nil, 0, nil
	}
	if err := budget.Work(ctx, a.size); err != nil {
		return nil, 0, err
	}
	if !usable && en.split != nil && a.base == en.splitID { // There may be no memory for a diff beside that.
		entry, err := en.whole(ctx, a)
		return entry, 0, err
	}
	en.dropSplit(ctx)
	entry, depth, err := en.diff(ctx, a)
	switch {
	case err != nil, usable && (entry == nil || int64(len(entry)) >= a.entryBytes):
		return nil, 0, err
	case entry != nil:
		return entry, depth, nil
	}
	entry, err = en.whole(ctx, a)
	return entry, 0, err
}

// whole returns an entry that is no delta. It holds no memory until the object has been read, which may need most of
// the budget.
func (en *encoder) whole(ctx context.Context, a *addition) ([]byte, error) {
	if limit := en.push.pusher.config.Limits.ObjectBytes; a.size > limit {
		return nil, refuse(BadPack, "object %s is over %d MiB, and is compressed to more than its own size; "+
			"run git repack -adF", a.id, limit>>20)
	}
	data, err := en.holdPiece(ctx, a)
	if err != nil {
		return nil, err
	}
	defer budget.Release(ctx, len(data))
	if err := budget.Hold(ctx, a.size); err != nil {
		return nil, err
	}
	defer budget.Release(ctx, a.size)
	return packfile.AppendWhole(nil, a.t, data), nil
}

// holdPiece is hold for an object that may have come as a delta on a much larger one. It keeps that base, since Git sends
// every piece of a file that was split as such a delta.
func (en *encoder) holdPiece(ctx context.Context, a *addition) (_ []byte, err error) {
	in := en.push.incoming
	e, sent := in.find(a.id)
	if !sent || classOf(in.pack.ContentBytes(e)) == classOf(e.Size) {
		en.dropSplit(ctx)
		return en.hold(ctx, a.id)
	}
	if en.splitID != e.Base {
		en.split, err = budget.Load(ctx, in.pack.ContentBytes(e), func() ([]byte, error) { return in.pack.BaseContent(ctx, e) })
		if err != nil {
			return nil, err
		}
		en.splitID = e.Base
	}
	return budget.Load(ctx, e.Size, func() ([]byte, error) { return in.pack.ContentOn(ctx, e, en.split) })
}

func (en *encoder) dropSplit(ctx context.Context) {
	budget.Release(ctx, len(en.split))
	en.split, en.splitID = nil, object.ID{}
}

// diff returns a delta entry against the object's previous version, or nil if that will not do.
func (en *encoder) diff(ctx context.Context, a *addition) ([]byte, uint8, error) {
	if len(a.previous) == 0 || a.size > maxDiffBytes {
		return nil, 0, nil
	}
	base := a.previous[0]
	depth, ok, err := en.depthOver(ctx, a, base)
	if !ok || err != nil {
		return nil, 0, err
	}
	if entry, prefetched := en.deltas[[2]object.ID{a.id, base}]; prefetched {
		return entry, depth, nil
	}
	held := 2 * a.size // the object, and its previous version
	if err := budget.Hold(ctx, held); err != nil {
		return nil, 0, err
	}
	defer budget.Release(ctx, held)
	previous, err := en.contentUpTo(ctx, base, maxDiffBytes)
	if previous == nil || err != nil {
		return nil, 0, err
	}
	data, err := en.content(ctx, a.id)
	if err != nil {
		return nil, 0, err
	}
	return deltaEntry(base, previous, data), depth, nil
}

// keep sets aside the trees and blobs of a small push, which are the bases of the next one's deltas.
// One that is not at hand costs as much to inflate now as then, when it may not be wanted.
func (en *encoder) keep(a *addition, depth uint8) {
	if !a.sent || a.t == object.TypeCommit {
		return
	}
	// The next push builds on the last version, which must not be crowded out by those before it.
	hasRoom := a.size <= objectdb.MaxCachedObjectBytes && en.keptBytes+a.size <= maxKeptBytes
	if len(a.previous) > 0 && !hasRoom {
		en.keptBytes -= int64(len(en.kept[a.previous[0]].Data))
		delete(en.kept, a.previous[0])
	}
	if en.keptBytes+a.size > maxKeptBytes {
		return
	}
	if data, ok := en.push.incoming.pack.AtHand(a.id); ok {
		en.kept[a.id] = objectdb.Object{
			Type: a.t, Data: data, Line: en.line.ID, Depth: depth, Position: en.at, Vouched: time.Now(),
		}
		en.keptBytes += a.size
	}
}
