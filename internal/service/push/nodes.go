package push

import (
	"hash/maphash"

	"coppice.dev/coppice/internal/git/object"
)

// nodeSet finds nodes by their ids. It is a hash table with linear probing, since a map would keep each id twice, and a
// push may have a million commits. The zero nodeSet is empty.
type nodeSet struct {
	// slots are a power of two, and at most half of them are taken.
	slots []*node
	count int
}

// idSeed keeps a sender from choosing ids that share a slot.
var idSeed = maphash.MakeSeed()

// slot returns where an id is, or else where it would go.
func (s *nodeSet) slot(id object.ID) **node {
	for i := maphash.Bytes(idSeed, id[:]); ; i++ {
		if at := &s.slots[i&uint64(len(s.slots)-1)]; *at == nil || (*at).ID == id {
			return at
		}
	}
}

func (s *nodeSet) get(id object.ID) *node {
	if s.count == 0 {
		return nil
	}
	return *s.slot(id)
}

// add takes a node whose id is not yet there.
func (s *nodeSet) add(n *node) {
	if s.count++; 2*s.count > len(s.slots) {
		earlier := s.slots
		s.slots = make([]*node, max(8, 2*len(earlier)))
		for _, kept := range earlier {
			if kept != nil {
				*s.slot(kept.ID) = kept
			}
		}
	}
	*s.slot(n.ID) = n
}
