package packfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/space"
)

// Git may send a file as a delta on a version that is too large for memory. Such a base is inflated to a file in the scratch
// folder, and the delta copies from there. It is always a whole blob, since no delta may make so large an object.

// LargeBaseError is the answer of a BaseFunc whose object is over Limits.ObjectBytes.
type LargeBaseError struct {
	Size int64
	// Read calls use with a way to copy the blob. It calls it again if the blob moves meanwhile.
	Read func(ctx context.Context, use func(CopyFunc) error) error
}

// CopyFunc writes a blob as a whole entry of a pack.
type CopyFunc func(io.Writer) error

func (*LargeBaseError) Error() string { return "the base of a delta is too large for memory" }

// largeBase is the one that a pack last needed. Its lock is held for as long as the file is used.
type largeBase struct {
	sync.Mutex
	file *space.Scratch
	// of is the record whose object is in the file, or zero.
	of number
}

func (b *largeBase) close() {
	if b.file != nil {
		_ = b.file.Close() // It has no name, and nothing more is read.
	}
	b.file, b.of = nil, 0
}

func (p *Received) isLarge(n number) bool { return p.index.at(n).size > p.limits.ObjectBytes }

// applyOn applies a delta to the object of a record. The caller gives that object, unless it is large.
func (p *Received) applyOn(ctx context.Context, base number, data, delta []byte) ([]byte, error) {
	if !p.isLarge(base) {
		return ApplyDelta(data, delta)
	}
	baseSize, size, rest, err := openDelta(delta)
	if err != nil || baseSize != p.index.at(base).size {
		return nil, errBadDelta
	}
	p.large.Lock()
	defer p.large.Unlock()
	if err := p.inflateLarge(ctx, base); err != nil {
		return nil, fmt.Errorf("reading the base %v: %w", p.index.at(base).id, err)
	}
	result := make([]byte, 0, size)
	for len(rest) > 0 && err == nil {
		var in instruction
		in, rest = nextInstruction(rest)
		start := int64(len(result) + len(in.insert))
		if !in.fits(baseSize) || start+in.length > size {
			return nil, errBadDelta
		}
		result = append(result, in.insert...)[:start+in.length]
		if in.length > 0 {
			_, err = p.large.file.ReadAt(result[start:], in.offset)
			err = cmp.Or(err, p.limits.work(minStepBytes))
		}
	}
	if err == nil && int64(len(result)) != size {
		err = errBadDelta
	}
	return result, err
}

// inflateLarge puts a record's object in the file, unless it is there.
func (p *Received) inflateLarge(ctx context.Context, n number) (err error) {
	if p.large.of == n {
		return nil
	}
	size := p.index.at(n).size
	p.large.close()
	if err := cmp.Or(p.chargeRebuild(ctx, n), space.Check(p.spool.dir, size)); err != nil {
		return err
	}
	err = p.readLarge(ctx, n, func(from CopyFunc) error { return p.fillLarge(ctx, from, size) })
	if err == nil {
		p.large.of = n
	}
	return err
}

func (p *Received) fillLarge(ctx context.Context, from CopyFunc, size int64) (err error) {
	p.large.close() // An earlier try may have written some.
	if p.large.file, err = space.NewScratch(p.spool.dir); err != nil {
		return err
	}
	entry, out := io.Pipe()
	var copying panics.WaitGroup
	copying.Go(func() { out.CloseWithError(panics.Guard(func() error { return copyPadded(out, from) })) })
	defer copying.Wait()
	defer entry.Close()
	in := bufferedReader(entry)
	defer releaseReader(in)
	if _, err = (&scanner{Received: p, in: in}).readHeader(); err == nil {
		guard := space.Guard{Dir: p.spool.dir}
		err = inflateFrom(in, size, nil, func(chunk []byte) error {
			_, err := p.large.file.Write(chunk)
			return cmp.Or(err, guard.Take(len(chunk)), ctx.Err())
		})
	}
	if _, blamesPack := errors.AsType[*InvalidError](err); blamesPack { // It has inflated once, so the fault is in the reading.
		_, cause := in.WriteTo(io.Discard)
		return cmp.Or(cause, errors.New(err.Error()))
	}
	return err
}

// readLarge is LargeBaseError.Read for a large record, in the pack or outside it.
func (p *Received) readLarge(ctx context.Context, n number, use func(CopyFunc) error) error {
	if n <= p.entries {
		return use(func(w io.Writer) error { return p.WriteEntry(w, p.entry(n)) })
	}
	_, _, err := p.base(ctx, p.index.at(n).id)
	if large, ok := errors.AsType[*LargeBaseError](err); ok {
		return large.Read(ctx, use)
	}
	return cmp.Or(err, p.limits.checkDelta(p.index.at(n).size))
}

// copyPadded writes an entry, and then the bytes that the inflater looks ahead at.
func copyPadded(w io.Writer, from CopyFunc) error {
	if err := from(w); err != nil {
		return err
	}
	_, err := w.Write(make([]byte, lookaheadBytes))
	return err
}
