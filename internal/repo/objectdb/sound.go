package objectdb

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
)

// A search by id tries lines that the request never named, and a mend or a recovery leaves some of those sound only in part,
// for at least a grace period. So no search opens such a record's line itself. It asks this file where to look:
//
//	the line                                        where to look
//	has hidden or severed roots                     before those
//	has lost packs, and has been salvaged           on the line that the salvage made, which has all that it had
//	has lost packs otherwise                        on all of it. A miss then fails with line.ErrLost, since it proves nothing

// SoundParts returns where to look for the objects of some records' own lines. It names each line once. If there is an
// error, some may be missing or too short.
func (r *Reader) SoundParts(ctx context.Context, records ...*refdb.Record) (parts Scope, failure error) {
	for _, record := range records {
		part, err := r.soundPart(ctx, record)
		failure = cmp.Or(failure, err)
		for _, span := range part {
			i := slices.IndexFunc(parts, func(have Span) bool { return have.Line.ID == span.Line.ID })
			if i < 0 {
				parts = append(parts, span)
			} else if parts[i].Last < span.Last {
				parts[i] = span
			}
		}
	}
	return parts, failure
}

func (r *Reader) soundPart(ctx context.Context, record *refdb.Record) (Scope, error) {
	if record.Line.Intact(record.Line.Visible()) != nil {
		if salvaged := r.salvaged(ctx, record); salvaged != nil {
			return salvaged, nil
		}
	}
	open := r.Open(record.Line)
	sound, err := open.Unsevered(ctx)
	return Scope{{Line: open, Last: sound.Visible()}}, err
}

// SoundClosure is SoundParts for one line and its bases.
func (r *Reader) SoundClosure(ctx context.Context, record *refdb.Record) (Scope, error) {
	open := r.Open(record.Line)
	closure, err := open.Closure(ctx)
	if errors.Is(err, refdb.ErrNoLine) {
		var sound *Line
		if sound, err = open.Unsevered(ctx); err == nil {
			closure, err = open.Within(ctx, sound.Needs())
		}
	}
	if closure.Intact() != nil {
		if salvaged := r.salvaged(ctx, record); salvaged != nil {
			return salvaged, nil
		}
	}
	return closure, err
}

// salvaged returns a closure that has a pin's tip and no lost pack, or nil if it finds none. A salvage keeps the tip, and gives the
// new line to the ref, or to another of its pins.
func (r *Reader) salvaged(ctx context.Context, pin *refdb.Record) Scope {
	if pin.Exists() || pin.Discarded || pin.Tip.IsZero() {
		return nil
	}
	if ref, err := r.RefDB.Read(ctx, r.Repo.ID, pin.Ref()); err == nil && ref.Exists() {
		if closure := r.intactWith(ctx, ref, pin.Tip); closure != nil {
			return closure
		}
	}
	for other, err := range r.RefDB.Pins(ctx, r.Repo.ID, pin.Ref()) {
		if err == nil && other.Discarded && other.Tip == pin.Tip {
			if closure := r.intactWith(ctx, other, pin.Tip); closure != nil {
				return closure
			}
		}
	}
	return nil
}

// intactWith returns a record's closure if that is known to have a root and no lost pack, or else nil.
func (r *Reader) intactWith(ctx context.Context, record *refdb.Record, id object.ID) Scope {
	closure, err := r.Open(record.Line).Closure(ctx)
	if err != nil || closure.Intact() != nil {
		return nil
	}
	if _, found, _ := closure.FindRoot(ctx, id); !found {
		return nil
	}
	return closure
}
