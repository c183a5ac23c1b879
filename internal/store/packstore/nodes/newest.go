package nodes

import (
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
)

// maxNewestNames bounds a generation of newest (I7). A node takes fewer packs than that in an epoch.
var maxNewestNames = limit.Of(1<<15, 8)

// newest spares a new pack the search of the index for a copy of it, which costs twice as much as to add its entry.
//
// The invariant is that it has the fingerprint of every name in the index whose epoch is after upTo, once it is complete.
// It is safe for concurrent use.
type newest struct {
	mu         sync.Mutex
	isComplete bool
	upTo       cluster.Epoch
	young, old generation
}

type generation struct {
	fingerprints map[uint64]struct{}
	latest       cluster.Epoch
}

// complete is told the latest epoch among the names that the index had when it was opened.
func (n *newest) complete(latest cluster.Epoch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.isComplete, n.upTo = true, max(n.upTo, latest)
}

// add must come before the name is in the index.
func (n *newest) add(name packstore.Name) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if name.Epoch <= n.upTo {
		return
	}
	if n.young.fingerprints == nil || len(n.young.fingerprints) >= maxNewestNames {
		n.upTo, n.old, n.young = max(n.upTo, n.old.latest), n.young, generation{fingerprints: map[uint64]struct{}{}}
	}
	n.young.fingerprints[fingerprintOf(name)] = struct{}{}
	n.young.latest = max(n.young.latest, name.Epoch)
}

// rulesOut reports whether the index is known not to have a name.
func (n *newest) rulesOut(name packstore.Name) bool {
	fingerprint := fingerprintOf(name)
	n.mu.Lock()
	defer n.mu.Unlock()
	_, isYoung := n.young.fingerprints[fingerprint]
	_, isOld := n.old.fingerprints[fingerprint]
	return n.isComplete && name.Epoch > n.upTo && !isYoung && !isOld
}
