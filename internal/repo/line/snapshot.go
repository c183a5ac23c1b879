package line

import (
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wire"
)

// Snapshot names packs that hold the trees and blobs of a recent tip once more, whole. Package snapshot reads them. They
// are derived, so they are never repaired or backed up. The zero Snapshot is none.
type Snapshot struct {
	// Layers are oldest first.
	Layers []packstore.Location
	// Tip is the commit that the last layer was made for, or zero if that layer has been lost. Last was then the line's length.
	Tip  object.ID
	Last Position
}

// Below returns the snapshot with only its first so many layers.
func (s Snapshot) Below(layers int) Snapshot {
	if layers == 0 {
		return Snapshot{}
	}
	return Snapshot{Layers: slices.Clip(s.Layers[:layers]), Last: s.Last}
}

// Layer returns the number of the layer with a name, or -1.
func (s Snapshot) Layer(name packstore.Name) int {
	return slices.IndexFunc(s.Layers, func(at packstore.Location) bool { return at.Name == name })
}

// IsLong reports whether the line may have so much history, of its own or borrowed, that a snapshot pays.
func (l *Line) IsLong() bool {
	return len(l.Snapshot.Layers) > 0 || len(l.Bases) > 0 || Size(l.Packs) >= LargePackBytes
}

// Encode writes the snapshot in its stored form, less what the key of its record says.
func (s Snapshot) Encode(f object.Format, w *wire.Writer) {
	w.Fixed(f.Bytes(&s.Tip))
	w.Uint(uint64(s.Last))
	w.Len(len(s.Layers))
	for _, at := range s.Layers {
		EncodeLocation(w, at)
	}
}

// DecodeSnapshot is the inverse of Snapshot.Encode.
func DecodeSnapshot(f object.Format, r *wire.Reader, repo cluster.RepoID, slot cluster.Slot) (s Snapshot) {
	r.Fixed(f.Bytes(&s.Tip))
	s.Last = Position(r.Uint())
	for range r.Len() {
		s.Layers = append(s.Layers, DecodeLocation(r, repo, slot))
	}
	return s
}
