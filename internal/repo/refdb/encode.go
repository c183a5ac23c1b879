package refdb

import (
	"bytes"
	"fmt"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wire"
)

func (r *Record) format() byte {
	if r.Options != "" {
		return formatOptions
	}
	if r.Line != nil && len(r.Line.Snapshot.Layers) > 0 {
		return formatSnapshot
	}
	if len(r.Owners) > 0 {
		return formatOwners
	}
	if r.Successor != nil {
		return 3
	}
	if r.Kind >= AbortedLine || len(r.LogTail) > 0 {
		return 2
	}
	return 1
}

func (r *Record) objectFormat() object.Format {
	if r.Kind == Landing {
		return object.FormatOf(r.Landed...)
	}
	if r.Line != nil {
		return object.FormatOf(r.Tip, r.Line.Snapshot.Tip)
	}
	return r.Tip.Format()
}

// How Discarded and ByRestore are stored.
const (
	fateKept byte = iota
	fateDiscarded
	fateByRestore
)

func (r *Record) fate() byte {
	switch {
	case r.ByRestore:
		return fateByRestore
	case r.Discarded:
		return fateDiscarded
	}
	return fateKept
}

// Encode returns the value that Decode reads.
func (r *Record) Encode() []byte {
	w := make(wire.Writer, 0, 256+len(r.LogTail))
	f := r.objectFormat()
	w.Byte(f.Mark(r.format()))
	w.Byte(byte(r.Kind))
	w.Fixed(f.Bytes(&r.Tip))
	w.Fixed(f.Bytes(&r.Peeled))
	w.Bool(r.Retiring)
	w.Int(r.Time.UnixMilli())
	switch r.Kind {
	case Live, FormerLine:
		w.Text(r.Pusher)
		if r.format() >= formatOwners {
			w.Len(len(r.Owners))
			for _, owner := range r.Owners {
				w.Text(owner.Credential)
				w.Text(owner.Person)
				w.Bool(owner.Verified)
			}
		}
		if r.format() >= formatOptions {
			w.Text(r.Options)
		}
		w.Byte(r.fate())
		w.Len(len(r.Ops))
		for _, op := range r.Ops {
			w.Fixed(op[:])
		}
		r.Line.Encode(&w)
		if r.format() >= formatSnapshot {
			r.Line.Snapshot.Encode(f, &w)
		}
		w.Fixed(r.LogTail)
	case ReplacedPacks, WriteLease, SpoolLease:
		w.Len(len(r.Packs))
		for _, at := range r.Packs {
			line.EncodeLocation(&w, at)
		}
		if r.Successor != nil {
			line.EncodeLocation(&w, r.Successor.Location)
			w.Fixed(r.Successor.Line[:])
		}
	case Archive, LFSFile:
		r.Line.Encode(&w)
		w.Fixed(r.LogTail)
	case LogTail:
		w.Fixed(r.LogTail)
	case AbortedLine:
		w.Uint(uint64(r.Born))
	case Landing:
		w.Len(len(r.Landed))
		for _, id := range r.Landed {
			w.Fixed(f.Bytes(&id))
		}
	case Note:
		w.Fixed(r.Body)
	case Sealed, Unsealed:
		w.Uint(uint64(r.Noticed))
		w.Len(len(r.Notices))
		for _, n := range r.Notices {
			w.Fixed(n.ID[:])
			w.Text(n.Tag)
			w.Bool(n.Open)
		}
	case Absent, DirMarker:
	}
	return w
}

// decodeHead reads the head of a record, and returns its format and that of its ids.
func (r *Record) decodeHead(in *wire.Reader) (byte, object.Format, error) {
	v, f := object.Unmark(in.Byte())
	if v == 0 || v > format {
		return v, f, fmt.Errorf("the record of %q has format %d and this program reads up to %d: upgrade it",
			r.Key.Name, v, format)
	}
	r.Kind = Kind(in.Byte())
	if r.Kind > LFSFile {
		return v, f, fmt.Errorf("the record of %q: %w", r.Key.Name, wire.ErrMalformed)
	}
	in.Fixed(f.Bytes(&r.Tip))
	in.Fixed(f.Bytes(&r.Peeled))
	return v, f, in.Err()
}

// Decode gives meaning to an entry of the store.
func Decode(e refstore.Entry) (*Record, error) {
	r := &Record{Key: e.Key, Version: e.Version}
	if e.Version == refstore.Absent {
		return r, nil
	}
	if e.Key.Kind.ServesListings() { // Package owners writes those, with no header.
		r.Kind, r.Body = Note, e.Value
		return r, nil
	}
	in := wire.NewReader(e.Value)
	v, f, err := r.decodeHead(in)
	if err != nil {
		return nil, err
	}
	r.Retiring = in.Bool()
	r.Time = time.UnixMilli(in.Int())
	switch r.Kind {
	case Live, FormerLine:
		r.Pusher = in.Text()
		if v >= formatOwners {
			for range in.Len() {
				r.Owners = append(r.Owners, Owner{Credential: in.Text(), Person: in.Text(), Verified: in.Bool()})
			}
		}
		if v >= formatOptions {
			r.Options = in.Text()
		}
		fate := in.Byte()
		r.Discarded, r.ByRestore = r.Kind == FormerLine && fate != fateKept, fate == fateByRestore
		r.Ops = make([]Op, in.Len())
		for i := range r.Ops {
			in.Fixed(r.Ops[i][:])
		}
		r.Line = line.Decode(in, e.Key.Repo, e.Key.Slot(), r.Ref())
		if v >= formatSnapshot {
			r.Line.Snapshot = line.DecodeSnapshot(f, in, e.Key.Repo, e.Key.Slot())
		}
		if in.More() {
			r.LogTail = bytes.Clone(in.Rest())
		}
	case ReplacedPacks, WriteLease, SpoolLease:
		r.Packs = make([]packstore.Location, in.Len())
		for i := range r.Packs {
			r.Packs[i] = line.DecodeLocation(in, e.Key.Repo, e.Key.Slot())
		}
		if in.More() {
			r.Successor = &Successor{Location: line.DecodeLocation(in, e.Key.Repo, e.Key.Slot())}
			in.Fixed(r.Successor.Line[:])
		}
	case Archive, LFSFile:
		r.Line = line.Decode(in, e.Key.Repo, e.Key.Slot(), r.Ref())
		r.LogTail = bytes.Clone(in.Rest())
	case LogTail:
		r.LogTail = bytes.Clone(in.Rest())
	case AbortedLine:
		r.Born = cluster.Epoch(in.Uint())
	case Landing:
		r.Landed = make([]object.ID, in.Len())
		for i := range r.Landed {
			in.Fixed(f.Bytes(&r.Landed[i]))
		}
	case Note:
		r.Body = in.Rest()
	case Sealed, Unsealed:
		r.decodeNotices(in)
	case Absent, DirMarker:
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("the record of %q: %w", e.Key.Name, err)
	}
	return r, nil
}

// decodeNotices reads the rest of a seal. One from before format 3 has none.
func (r *Record) decodeNotices(in *wire.Reader) {
	if !in.More() {
		return
	}
	r.Noticed, r.Notices = int(in.Uint()), make([]Notice, in.Len())
	for i := range r.Notices {
		in.Fixed(r.Notices[i].ID[:])
		r.Notices[i].Tag, r.Notices[i].Open = in.Text(), in.Bool()
	}
}
