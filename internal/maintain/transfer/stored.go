package transfer

import (
	"slices"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Backups store the types of this file, so a field's key and meaning never change. They are apart from the cluster's
// own records, which may.

// Ref is a ref at one moment.
type Ref struct {
	Line   Line      `cbor:"line"`
	Tip    object.ID `cbor:"tip"`
	Peeled object.ID `cbor:"peeled,omitzero"`
	// Time is when it last moved, in milliseconds of Unix time.
	Time    int64   `cbor:"time"`
	Pusher  string  `cbor:"pusher"`
	Owners  []Owner `cbor:"owners,omitempty"`
	LogTail []byte  `cbor:"log,omitempty"`
}

// Owner is a refdb.Owner.
type Owner struct {
	Credential string `cbor:"credential"`
	Person     string `cbor:"person,omitempty"`
	Verified   bool   `cbor:"verified,omitempty"`
}

// Line is a prefix of a line, and the bases that make it closed.
type Line struct {
	Ref     string        `cbor:"ref"`
	ID      line.ID       `cbor:"id"`
	Length  line.Position `cbor:"length"`
	Rank    line.Rank     `cbor:"rank,omitempty"`
	Bases   []Base        `cbor:"bases,omitempty"`
	Cold    line.Position `cbor:"cold,omitempty"`
	Doubted line.Position `cbor:"doubted,omitempty"`
}

// Base is a line.Base.
type Base struct {
	Ref      string        `cbor:"ref"`
	ID       line.ID       `cbor:"id"`
	Position line.Position `cbor:"position"`
	Covered  line.Position `cbor:"covered"`
	Rank     line.Rank     `cbor:"rank"`
}

// Slice describes a pack that holds the positions of a line after After, up to Last.
type Slice struct {
	After line.Position `cbor:"after,omitempty"`
	Last  line.Position `cbor:"last"`
	// Root is the one at Last.
	Root object.ID `cbor:"root"`
	Size int64     `cbor:"size"`
	// Sum is the CRC-32C of the pack. The node that makes it works that out, and the node that restores it checks it.
	Sum uint32 `cbor:"sum"`
}

// Landing lists the pushed commits that an unsigned commit of the merge queue stands for.
type Landing struct {
	Made   object.ID   `cbor:"made"`
	Pushed []object.ID `cbor:"pushed"`
}

// Name is enough to find the line.
func (l Line) Name() line.Name { return line.Name{Ref: l.Ref, ID: l.ID} }

// Equal reports whether the two are the same prefix of one line, with the same bases.
func (l Line) Equal(other Line) bool {
	return l.ID == other.ID && l.Length == other.Length && slices.Equal(l.Bases, other.Bases)
}

// Shared reports whether the line has positions that others may borrow.
func (l Line) Shared() bool { return l.Rank != line.Private && l.Length > 0 }

// AsBase is the base of a line that reaches all of this one.
func (l Line) AsBase() Base {
	return Base{Ref: l.Ref, ID: l.ID, Position: l.Length, Covered: l.Length, Rank: l.Rank}
}

func refOf(r *refdb.Record) Ref {
	saved := Ref{Line: lineOf(r.Line), Tip: r.Tip, Peeled: r.Peeled, Time: r.Time.UnixMilli(), Pusher: r.Pusher, LogTail: r.LogTail}
	for _, owner := range r.Owners {
		saved.Owners = append(saved.Owners, Owner(owner))
	}
	return saved
}

// record undoes refOf, but for the line.
func (r Ref) record(l *line.Line) refdb.Record {
	record := refdb.Record{Line: l, Tip: r.Tip, Peeled: r.Peeled, Time: time.UnixMilli(r.Time), Pusher: r.Pusher, LogTail: r.LogTail}
	for _, owner := range r.Owners {
		record.Owners = append(record.Owners, refdb.Owner(owner))
	}
	return record
}

// lineOf leaves out what is hidden.
func lineOf(l *line.Line) Line {
	saved := Line{
		Ref: l.Ref, ID: l.ID, Length: l.Visible(), Rank: l.Rank, Cold: min(l.Cold, l.Visible()), Doubted: l.Doubted,
	}
	for _, b := range l.Bases {
		if b.Position > 0 {
			saved.Bases = append(saved.Bases, Base{b.Ref, b.ID, b.Position, b.Covered, b.Rank})
		}
	}
	return saved
}

// withoutPacks undoes lineOf, but for the packs.
func (l Line) withoutPacks() *line.Line {
	empty := &line.Line{Name: l.Name(), Rank: l.Rank, Cold: l.Cold, Doubted: l.Doubted}
	for _, b := range l.Bases {
		empty.Bases = append(empty.Bases, line.Base{
			Name: line.Name{Ref: b.Ref, ID: b.ID}, Rank: b.Rank, Position: b.Position, Covered: b.Covered,
		})
	}
	return empty
}
