package refdb

import (
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
)

// standInOwner begins the Owner of a stand-in's holding, where that of a line's own pack has the kind of its key.
const standInOwner = 0xff

// Needed returns the parts that should have all their copies for a record's sake: those that its line awaits, or the
// stand-ins on the nodes from which its Successor could be made again.
func (r *Record) Needed() (parts []line.Pack) {
	if r.Line != nil {
		return r.Line.Awaited()
	}
	if r.Successor == nil {
		return nil
	}
	for _, at := range r.Packs {
		for part := range at.Parts {
			if !part.InBucket() {
				parts = append(parts, line.Pack{Location: part})
			}
		}
	}
	return parts
}

// Holdings is the refstore.Holder. It leaves out the packs that only slow readers need, and those in the bucket.
func Holdings(e refstore.Entry) (holdings []refstore.Holding) {
	r, err := Decode(e)
	unsettled := func(name packstore.Name) []refstore.Holding {
		return []refstore.Holding{{Location: packstore.Location{Name: name}, Need: refstore.Unsettled, Owner: []byte(e.Key.Name)}}
	}
	switch {
	case err != nil: // It may name any pack of its slot.
		return unsettled(packstore.Name{Repo: e.Key.Repo, Slot: e.Key.Slot()})
	case r.Kind == WriteLease:
		return unsettled(r.Packs[0].Name)
	case r.Successor != nil:
		owner := slices.Concat([]byte{standInOwner}, r.Successor.Line[:], []byte(r.Ref()))
		for _, k := range r.Needed() {
			holdings = append(holdings, refstore.Holding{Location: k.Location, Owner: owner})
		}
		return holdings
	case r.Line == nil:
		return nil
	}
	owner, needed := slices.Concat([]byte{byte(e.Key.Kind)}, r.Line.ID[:], []byte(r.Line.Ref)), len(r.Line.Awaited())
	for i, k := range r.Line.Parts() {
		h := refstore.Holding{Location: k.Location, Owner: owner}
		if i >= needed {
			h.Need = refstore.Forsaken
		}
		if !k.InBucket() {
			holdings = append(holdings, h)
		}
	}
	return holdings
}

// LineOf returns the line of a holding that is not unsettled.
func LineOf(h refstore.Holding) (name line.Name) {
	rest := h.Owner[min(1, len(h.Owner)):]
	name.Ref = string(rest[copy(name.ID[:], rest):])
	return name
}

// LeaseOf returns the key of the write lease that an unsettled holding stands for.
func LeaseOf(h refstore.Holding) refstore.Key {
	return refstore.Key{Kind: refstore.KindPin, Repo: h.Name.Repo, Name: string(h.Owner)}
}
