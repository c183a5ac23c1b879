package fsck

import (
	"hash/maphash"
	"sync"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/support/recent"
)

// A check keeps up to maxProofs, at about 200 bytes each, and none with over maxProofLinks.
const maxProofs, maxProofLinks = 1 << 18, 16

// proof is what was found by rebuilding an entry that hashed to its id.
type proof struct {
	// base is its delta base, or zero.
	base  object.ID
	links []link
}

type link struct {
	id   object.ID
	kind object.Type
}

// proofs saves rebuilding an entry that several lines have copied byte for byte, as the branches of a trunk that was
// forced do. Each of those lines must still lead to the entry's base and to its links.
type proofs struct {
	seed maphash.Seed

	mu    sync.RWMutex
	known recent.Map[proofKey, proof]
}

// proofKey is what the pack index says of an entry, and a hash of its bytes under a seed that no pusher knows.
type proofKey struct {
	link
	size   int64
	stored uint64
}

func newProofs() *proofs { return &proofs{seed: maphash.MakeSeed()} }

func (p *proofs) keyOf(e objectdb.Entry, stored []byte) proofKey {
	return proofKey{link{e.ID, e.Type}, e.Size, maphash.Bytes(p.seed, stored)}
}

func (p *proofs) get(key proofKey) (proven proof, known bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	proven, found := p.known.Get(key)
	return proven, found != recent.Absent
}

func (p *proofs) add(key proofKey, proven proof) {
	if len(proven.links) > maxProofLinks {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.known.Put(key, proven, 0, recent.Bounds{Entries: maxProofs / 2})
}
