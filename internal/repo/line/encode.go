package line

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wire"
)

// Encode writes the line in its stored form. What the key of its record says is left out: the ref,
// and the repository and slot of each pack.
func (l *Line) Encode(w *wire.Writer) {
	w.Fixed(l.ID[:])
	w.Uint(uint64(l.Born))
	w.Uint(uint64(l.Rank))
	w.Uint(uint64(l.Cold))
	w.Uint(uint64(l.Hidden))
	w.Uint(uint64(l.Mends))
	w.Uint(uint64(l.Mended))
	w.Len(len(l.Bases))
	for _, b := range l.Bases {
		w.Text(b.Ref)
		w.Fixed(b.ID[:])
		w.Uint(uint64(b.Rank))
		w.Uint(uint64(b.Position))
		w.Uint(uint64(b.Position - b.Covered))
		w.Uint(uint64(b.Mends))
	}
	w.Len(len(l.Packs))
	for _, k := range l.Packs {
		w.Uint(uint64(k.Last - k.After))
		EncodeLocation(w, k.Location)
		w.Bool(k.Lost)
	}
}

// Decode is the inverse of Encode.
func Decode(r *wire.Reader, repo cluster.RepoID, slot cluster.Slot, ref string) *Line {
	l := &Line{Name: Name{Ref: ref}}
	r.Fixed(l.ID[:])
	l.Born = cluster.Epoch(r.Uint())
	l.Rank = Rank(r.Uint())
	l.Cold, l.Hidden = Position(r.Uint()), Position(r.Uint())
	l.Mends, l.Mended = uint32(r.Uint()), Position(r.Uint())
	l.Bases = make([]Base, r.Len())
	for i := range l.Bases {
		b := &l.Bases[i]
		b.Ref = r.Text()
		r.Fixed(b.ID[:])
		b.Rank, b.Position = Rank(r.Uint()), Position(r.Uint())
		b.Covered, b.Mends = b.Position-Position(r.Uint()), uint32(r.Uint())
	}
	l.Packs = make([]Pack, r.Len())
	var after Position
	for i := range l.Packs {
		last := after + Position(r.Uint())
		l.Packs[i] = Pack{DecodeLocation(r, repo, slot), after, last, r.Bool()}
		after = last
	}
	return l
}

// EncodeLocation writes where a pack is, less its repository and slot.
func EncodeLocation(w *wire.Writer, at packstore.Location) {
	w.Uint(uint64(at.Name.Epoch))
	w.Fixed(at.Name.Nonce[:])
	w.Int(at.Size)
	w.Len(len(at.Nodes))
	for _, n := range at.Nodes {
		w.Uint(uint64(n))
	}
}

// DecodeLocation is the inverse of EncodeLocation.
func DecodeLocation(r *wire.Reader, repo cluster.RepoID, slot cluster.Slot) packstore.Location {
	at := packstore.Location{Name: packstore.Name{Repo: repo, Slot: slot, Epoch: cluster.Epoch(r.Uint())}}
	r.Fixed(at.Name.Nonce[:])
	at.Size = r.Int()
	if n := r.Len(); n > 0 {
		at.Nodes = make([]cluster.NodeID, n)
	}
	for i := range at.Nodes {
		at.Nodes[i] = cluster.NodeID(r.Uint())
	}
	return at
}
