package line

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wire"
)

// Before format 3, a line and each of its bases had a count of mends, of countBits. Those are now written as zero and not
// read, so that an upgrade need not rewrite every record.
const countBits = 32

// Encode writes the line in its stored form. What the key of its record says is left out: the ref,
// and the repository and slot of each pack.
func (l *Line) Encode(w *wire.Writer) {
	w.Fixed(l.ID[:])
	w.Uint(uint64(l.Born))
	w.Uint(uint64(l.Rank))
	w.Uint(uint64(l.Cold))
	w.Uint(uint64(l.Hidden))
	w.Uint(uint64(l.Doubted) << countBits)
	w.Uint(uint64(l.Renumbered))
	w.Len(len(l.Bases))
	for _, b := range l.Bases {
		w.Text(b.Ref)
		w.Fixed(b.ID[:])
		w.Uint(uint64(b.Rank))
		w.Uint(uint64(b.Position))
		w.Uint(uint64(b.Position - b.Covered))
		w.Uint(0)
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
	l.Doubted, l.Renumbered = Position(r.Uint()>>countBits), Position(r.Uint())
	l.Bases = make([]Base, r.Len())
	for i := range l.Bases {
		b := &l.Bases[i]
		b.Ref = r.Text()
		r.Fixed(b.ID[:])
		b.Rank, b.Position = Rank(r.Uint()), Position(r.Uint())
		b.Covered, _ = b.Position-Position(r.Uint()), r.Uint()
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

// EncodeLocation writes where a pack is, less its repository and slot. A negative size says that extents follow, and not nodes.
func EncodeLocation(w *wire.Writer, at packstore.Location) {
	encodeName(w, at.Name)
	if at.Extents == nil {
		w.Int(at.Size)
		encodeNodes(w, at.Nodes)
		return
	}
	w.Int(-at.Size)
	w.Len(len(at.Extents))
	previous := at.Name
	for _, x := range at.Extents {
		follows := x.Name == previous.Next()
		w.Bool(follows)
		if !follows {
			encodeName(w, x.Name)
		}
		w.Uint(uint64(x.Size))
		encodeNodes(w, x.Nodes)
		previous = x.Name
	}
}

// DecodeLocation is the inverse of EncodeLocation.
func DecodeLocation(r *wire.Reader, repo cluster.RepoID, slot cluster.Slot) packstore.Location {
	at := packstore.Location{Name: decodeName(r, repo, slot), Size: r.Int()}
	if at.Size >= 0 {
		at.Nodes = decodeNodes(r)
		return at
	}
	at.Size, at.Extents = -at.Size, make([]packstore.Location, r.Len())
	name := at.Name
	for i := range at.Extents {
		if follows := r.Bool(); follows {
			name = name.Next()
		} else {
			name = decodeName(r, repo, slot)
		}
		at.Extents[i] = packstore.Location{Name: name, Size: int64(r.Uint()), Nodes: decodeNodes(r)}
	}
	return at
}

func encodeName(w *wire.Writer, name packstore.Name) {
	w.Uint(uint64(name.Epoch))
	w.Fixed(name.Nonce[:])
}

func decodeName(r *wire.Reader, repo cluster.RepoID, slot cluster.Slot) packstore.Name {
	name := packstore.Name{Repo: repo, Slot: slot, Epoch: cluster.Epoch(r.Uint())}
	r.Fixed(name.Nonce[:])
	return name
}

func encodeNodes(w *wire.Writer, nodes []cluster.NodeID) {
	w.Len(len(nodes))
	for _, n := range nodes {
		w.Uint(uint64(n))
	}
}

func decodeNodes(r *wire.Reader) (nodes []cluster.NodeID) {
	if n := r.Len(); n > 0 {
		nodes = make([]cluster.NodeID, n)
	}
	for i := range nodes {
		nodes[i] = cluster.NodeID(r.Uint())
	}
	return nodes
}
