package catalog

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
)

var errNewerFormat = rpc.NewError("catalog.newer_format", "the catalog was written by a newer Coppice; upgrade this node")

// replica is a node's read-only copy of the catalog, in memory. It is no member of the catalog group: the node's
// follower feeds it the leader's changes, in order. Each change publishes a new State, so readers need no lock.
type replica struct {
	state atomic.Pointer[cluster.State]

	mu          sync.RWMutex
	head        head
	seen        etcdgroup.Sighting
	credentials map[string]*auth.Credential
	// idsByName lists the credentials of each name.
	idsByName map[string]map[string]bool
	changed   chan struct{}
	// advanced is when this node saw the epoch rise.
	advanced time.Time
	writes   writes
}

func newReplica() *replica {
	m := &replica{credentials: map[string]*auth.Credential{}, idsByName: map[string]map[string]bool{}, changed: make(chan struct{})}
	m.state.Store(emptyState())
	return m
}

// State implements cluster.Catalog. Its ID is empty until this node has heard from the catalog group.
func (m *replica) State() *cluster.State { return m.state.Load() }

// Changed returns a channel that is closed at the next change. Take it before reading.
func (m *replica) Changed() <-chan struct{} {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.changed
}

// Credential implements auth.Keyring.
func (m *replica) Credential(id string) *auth.Credential {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.credentials[id]
}

// Credentials returns every credential, oldest first. The caller must not change them.
func (m *replica) Credentials() []*auth.Credential {
	return m.credentialsWhere(func(*auth.Credential) bool { return true })
}

func (m *replica) credentialsWhere(wanted func(*auth.Credential) bool) (all []*auth.Credential) {
	m.mu.RLock()
	for _, c := range m.credentials {
		if wanted(c) {
			all = append(all, c)
		}
	}
	m.mu.RUnlock()
	slices.SortFunc(all, func(a, b *auth.Credential) int {
		return cmp.Or(a.Created.Compare(b.Created), cmp.Compare(a.ID, b.ID))
	})
	return all
}

// named returns a credential that has a name, and has not expired.
func (m *replica) named(name string) *auth.Credential {
	m.mu.RLock()
	defer m.mu.RUnlock()
	for id := range m.idsByName[name] {
		if c := m.credentials[id]; !c.Expired() {
			return c
		}
	}
	return nil
}

func (m *replica) sinceAdvance() time.Duration {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return time.Since(m.advanced)
}

func (m *replica) position() head {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.head
}

// apply publishes a change, unless the replica has moved on from where the change starts.
func (m *replica) apply(from head, c change) (applied bool, err error) {
	if c.Format > format {
		return false, errNewerFormat
	}
	credentials, err := decodeCredentials(c.Rows)
	if err != nil {
		return false, err
	}
	base := m.State()
	if c.Whole {
		base = emptyState()
	}
	state, err := withRows(base, c.Rows)
	if err != nil {
		return false, err
	}
	state.Revision, state.Epoch = c.Revision, c.Epoch

	m.mu.Lock()
	defer m.mu.Unlock()
	if m.head != from {
		return false, nil
	}
	if c.Whole {
		clear(m.credentials)
		clear(m.idsByName)
	}
	for id, credential := range credentials {
		m.setCredential(id, credential)
	}
	if c.Epoch != m.head.Epoch {
		m.advanced = time.Now()
	}
	m.head, m.seen = c.head, c.Seen
	m.writes.note(c, base, state)
	m.state.Store(state)
	close(m.changed)
	m.changed = make(chan struct{})
	return true, nil
}

// setCredential takes nil for one that is deleted.
func (m *replica) setCredential(id string, credential *auth.Credential) {
	if old := m.credentials[id]; old != nil {
		delete(m.credentials, id)
		if delete(m.idsByName[old.Name], id); len(m.idsByName[old.Name]) == 0 {
			delete(m.idsByName, old.Name)
		}
	}
	if credential != nil {
		if m.idsByName[credential.Name] == nil {
			m.idsByName[credential.Name] = map[string]bool{}
		}
		m.credentials[id], m.idsByName[credential.Name][id] = credential, true
	}
}

// decodeCredentials maps a revoked credential's ID to nil.
func decodeCredentials(rows []row) (map[string]*auth.Credential, error) {
	credentials := map[string]*auth.Credential{}
	for _, r := range rows {
		id, ok := strings.CutPrefix(r.Key, credentialPrefix)
		if !ok {
			continue
		}
		var credential *auth.Credential
		if r.Value != nil {
			if err := json.Unmarshal(r.Value, &credential); err != nil {
				return nil, fmt.Errorf("decoding a credential: %w", err)
			}
		}
		credentials[id] = credential
	}
	return credentials, nil
}

// whole returns the change that leads to this replica from nothing.
func (m *replica) whole() change {
	m.mu.RLock()
	at, seen, state, credentials := m.head, m.seen, m.State(), slices.Collect(maps.Values(m.credentials))
	m.mu.RUnlock()
	rows := stateRows(state)
	for _, credential := range credentials {
		rows = append(rows, credentialRow(*credential))
	}
	return change{head: at, Seen: seen, Whole: true, Rows: rows}
}
