package fetch

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/ledger"
)

// A name is remembered for namedLife, unless maxNamed others follow it sooner.
const (
	namedLife = 30 * time.Second
	maxNamed  = 1 << 15
)

type tipKey struct {
	repo cluster.RepoID
	id   object.ID
}

// NoteListed remembers a ref that a client asked to be shown by name, since its next request will want
// the tip by id alone. Only the name is kept: the record is read again, so this keeps no object alive.
func (f *Fetcher) NoteListed(repo *cluster.Repo, tip ledger.Tip) {
	if tip.Ref != repo.Trunk { // Every search looks there.
		f.named.put(tipKey{repo.ID, tip.ID}, tip.Ref)
	}
}

// ListedAs returns the ref that NoteListed was lately told of for an id, or "".
func (f *Fetcher) ListedAs(repo *cluster.Repo, id object.ID) string {
	return f.named.get(tipKey{repo.ID, id})
}

// recent is a map in two generations, of which the older is dropped when the younger is old or full. Unlike
// a cache that favours what is popular, it always has room for the newest entry, which is read just once.
type recent[K comparable, V any] struct {
	life time.Duration
	size int

	mu         sync.Mutex
	young, old map[K]V
	born       time.Time
}

func (r *recent[K, V]) put(key K, value V) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	r.young[key] = value
}

// get returns the zero value for a key that is unknown.
func (r *recent[K, V]) get(key K) V {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age()
	if value, ok := r.young[key]; ok {
		return value
	}
	return r.old[key]
}

func (r *recent[K, V]) age() {
	age := time.Since(r.born)
	if age >= 2*r.life {
		r.young = nil
	}
	if age >= r.life || len(r.young) >= r.size {
		r.young, r.old, r.born = map[K]V{}, r.young, time.Now()
	}
}
