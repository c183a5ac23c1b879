package catalog

import (
	"context"
	"crypto/rand"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

// NewMemory returns a Catalog that is its own origin, for tests.
func NewMemory(state cluster.State) *Catalog {
	m, secrets := newReplica(), auth.Secrets{rand.Text()}
	state.SealedKeys = secrets.NewKeys()
	for repo := range state.Repos.All() {
		state.LastRepo = max(state.LastRepo, repo.ID)
	}
	whole := change{head: head{Epoch: max(state.Epoch, 1)}, Whole: true, Rows: stateRows(&state)}
	if _, err := m.apply(head{}, whole); err != nil {
		panic(err)
	}
	return &Catalog{replica: m, origin: &memoryOrigin{replica: m}, secrets: secrets, process: rand.Text()}
}

type memoryOrigin struct {
	mu      sync.Mutex
	replica *replica
	cutOff  func() bool
}

// CutOff keeps a Catalog from NewMemory from catching up, whenever cut says so.
func (c *Catalog) CutOff(cut func() bool) { c.origin.(*memoryOrigin).cutOff = cut }

func (r *memoryOrigin) sync(context.Context) error {
	if r.cutOff != nil && r.cutOff() {
		return ErrUnavailable
	}
	return nil
}

func (r *memoryOrigin) commit(_ context.Context, p proposal) (change, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if p.By != nil && p.By.Revoked(r.replica) {
		return change{}, ErrRevoked
	}
	at := r.replica.position()
	if p.Adds != "" && at.Revision != p.Base { // There is no log to show that no rival has come.
		return change{}, errConflict
	}
	next, err := at.next(p)
	if err == nil {
		_, err = r.replica.apply(at, next)
	}
	return next, err
}
