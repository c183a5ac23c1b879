// Package catalog is the cluster's control plane. It owns what the whole cluster must agree on: the nodes, shards,
// repositories, credentials and epoch. The original is in one Raft group, the catalog group. Every node has a copy,
// in memory and on disk, and reads only that, so pushes and fetches go on while the catalog group is down.
//
// A change is a compare-and-swap at the group's leader. It is applied at most once, and returns when every node
// in touch has it. Nodes learn of changes by long polling, and are sent only what changed (I7).
//
//	catalog.go                  reading and changing the catalog; catchup.go makes a read current
//	follower.go, replica.go     how a node keeps its copy; cache*.go put that on disk; relay.go goes round a cut link
//	leader.go, store.go         how the leader commits changes and hands them out
//	amend.go                    the edits that many nodes want at once, which share a change
//	agent.go, enrol.go          joining the cluster, and running this node's members of groups
//	controller.go, place.go     the leader's reconciliation loop: it places shards and replaces dead nodes, as zones.go allows
//	recover.go, survey.go       restarting a stuck group, from the latest copy; leap.go and names.go follow a recovery
//	status.go, health.go        what `coppice status` says; reach.go decides whether this node is ready
package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	minConflictPause = 5 * time.Millisecond
	maxConflictPause = time.Second

	// epochSpacing is the least time from one advance of the epoch to the next that a client causes.
	epochSpacing = 2 * time.Second
)

var (
	// ErrExists means that the name is taken.
	ErrExists = errors.New("already exists")
	// ErrNotFound means that nothing has the name.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable means that the catalog group did not answer. A change may still have been made.
	ErrUnavailable = errors.New("the catalog group is unavailable; see `coppice status`")
	// ErrRevoked means that a change was refused, because its author's credential had been revoked.
	ErrRevoked = rpc.NewError("catalog.revoked", "the credential has been revoked")

	errConflict = rpc.NewError("catalog.conflict", "the catalog changed meanwhile")
	errDeposed  = errors.New("this node no longer leads the catalog group")
)

// Refusal is why an operator's request would do harm, in words meant for the operator.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// Catalog is one node's copy, and the way to change the original.
type Catalog struct {
	*replica
	origin  origin
	secrets auth.Secrets
	rescuer atomic.Pointer[rescuer]
	// agent is nil if there are no nodes, as in NewMemory.
	agent *Agent
	// process is random, and tells this process from every other.
	process string
	// editing makes this node's updates take turns, which spares them conflicts with each other.
	editing sync.Mutex
	// advancing lets one call of NextEpoch at a time advance the epoch, for all that are waiting.
	advancing sync.Mutex
	catchUps  batch.Shared[any]
}

// origin is where the truth is kept.
type origin interface {
	// commit applies a proposal at most once, and returns the change that it became.
	commit(ctx context.Context, p proposal) (change, error)
	// sync brings the replica up to date with every commit that has returned.
	sync(ctx context.Context) error
}

// proposal asks for a change.
type proposal struct {
	// Stamp is random, and lets the catalog group recognise a proposal that is sent again.
	Stamp string
	// Base is a revision from before the proposal was first sent.
	Base int64
	Rows []row
	// By, if not nil, is a credential that must still stand when the change is committed.
	By *auth.Issue `json:",omitempty"`
	// Edits means that Rows were worked out from the State at Base, which must still stand.
	Edits bool `json:",omitempty"`
	// Adds, if set, is the name of the credential that Rows adds. No other had that name or its ID at Base, and none may since.
	Adds string `json:",omitempty"`
	// Advance raises the epoch. No one waits for that to spread.
	Advance bool `json:",omitempty"`
	// From, if set, is the only epoch to raise. So nodes that ask together raise it once, however slow a commit is.
	From cluster.Epoch `json:",omitempty"`
	// term, unless it is zero, is the Raft term in which the proposer must still lead. Such a proposal never leaves its node.
	term uint64
}

// isRival reports whether a row takes the name or the ID of a credential that the proposal adds.
func (p proposal) isRival(r row) bool {
	putsCredential := r.Value != nil && strings.HasPrefix(r.Key, credentialPrefix)
	if p.Adds == "" || !putsCredential {
		return false
	}
	var other auth.Credential
	return r.Key == p.Rows[0].Key || json.Unmarshal(r.Value, &other) != nil || other.Name == p.Adds
}

type authorKey struct{}

// OnBehalfOf returns a context whose changes fail with ErrRevoked once a credential has been revoked. The leader
// checks that as it commits, so it holds however long the request or its node is held up.
func OnBehalfOf(ctx context.Context, credential auth.Issue) context.Context {
	return context.WithValue(ctx, authorKey{}, &credential)
}

type termKey struct{}

// asLeaderOf returns a context whose changes fail once this node has ceased to lead the catalog group in a term.
func asLeaderOf(ctx context.Context, term uint64) context.Context {
	return context.WithValue(ctx, termKey{}, term)
}

// Sync makes this node's copy reflect every change that returned before the call.
func (c *Catalog) Sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	return c.origin.sync(ctx)
}

// Reach returns a State whose revision is at least the one given. It makes a call only if this copy is behind.
func (c *Catalog) Reach(ctx context.Context, revision int64) (*cluster.State, error) {
	if state := c.State(); state.Revision >= revision {
		return state, nil
	}
	err := c.Sync(ctx)
	if state := c.State(); state.Revision >= revision {
		return state, nil
	}
	return nil, cmp.Or(err, ErrUnavailable)
}

// Update changes the State. It gives edit a private copy of the latest, and calls it again if
// someone else got in first. The epoch and the revision are not edit's to change. A change of
// topology begins a new cluster.RedundancyCheck.
func (c *Catalog) Update(ctx context.Context, edit func(*cluster.State) error) error {
	return c.serially(ctx, func(base *cluster.State) ([]row, error) {
		return editRows(base, func(draft *cluster.State) error {
			if err := edit(draft); err != nil {
				return err
			}
			return c.sealRepos(base, draft)
		})
	})
}

// serially commits the rows that decide works out from the latest copy, unless another change that was made in this way
// has come between. Then it asks again, with its time renewed, since a conflict shows that the group is at work.
func (c *Catalog) serially(ctx context.Context, decide func(base *cluster.State) ([]row, error)) error {
	deadline := time.Now().Add(timeouts.CatalogChange)
	c.editing.Lock()
	defer c.editing.Unlock()
	for pause := minConflictPause; ; pause = min(2*pause, maxConflictPause) {
		if err := c.tryChange(ctx, deadline, decide); !errors.Is(err, errConflict) {
			return err
		}
		wait.For(ctx, mathrand.N(pause))
		deadline = time.Now().Add(timeouts.CatalogChange)
	}
}

// tryChange gives the group until a deadline to answer. If it does, the proposal has its own time, however long decide takes.
func (c *Catalog) tryChange(ctx context.Context, deadline time.Time, decide func(base *cluster.State) ([]row, error)) error {
	syncing, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := c.origin.sync(syncing); err != nil {
		return err
	}
	base := c.State()
	rows, err := decide(base)
	if err != nil || len(rows) == 0 {
		return err
	}
	_, err = c.propose(ctx, proposal{Base: base.Revision, Rows: rows, Edits: true})
	return err
}

func (c *Catalog) propose(ctx context.Context, p proposal) (change, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	// A row that cannot be decoded would stop every node from following.
	if _, err := newReplica().apply(head{}, change{Rows: p.Rows}); err != nil {
		return change{}, err
	}
	proviso := provisoOf(ctx, p)
	if proviso != nil {
		if err := proviso.check(c.lastWritten(p.Rows)); err != nil {
			return change{}, err
		}
	}
	p.Stamp = rand.Text()
	p.By, _ = ctx.Value(authorKey{}).(*auth.Issue)
	if !p.Edits && p.Adds == "" {
		p.Base = c.State().Revision
	}
	entries := c.auditEntries(p.Rows)
	for _, entry := range entries {
		entry.attempt(ctx)
	}
	commit := c.origin.commit
	if p.term, _ = ctx.Value(termKey{}).(uint64); p.term != 0 {
		commit = c.agent.leader.commit
	}
	made, err := commit(ctx, p)
	refused := errors.Is(err, errConflict) || errors.Is(err, ErrRevoked) || errors.Is(err, errDeposed)
	if !refused {
		for _, entry := range entries {
			entry.record(ctx, err)
		}
	}
	if err == nil && proviso != nil {
		proviso.met.Store(true)
	}
	if err == nil && c.State().Revision < made.Revision {
		_ = c.origin.sync(ctx) // The change is made, and will arrive here whether or not this fails.
	}
	return made, err
}

// AdvanceEpoch implements cluster.Catalog.
func (c *Catalog) AdvanceEpoch(ctx context.Context) (cluster.Epoch, error) {
	made, err := c.propose(ctx, proposal{Advance: true})
	return made.Epoch, err
}

// NextEpoch implements cluster.Catalog. Any advance that follows the call's start will do, whoever made it.
func (c *Catalog) NextEpoch(ctx context.Context) (cluster.Epoch, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	if err := c.origin.sync(ctx); err != nil {
		return 0, err
	}
	known := c.State().Epoch
	if rest := epochSpacing - c.sinceAdvance(); rest > 0 {
		wait.For(ctx, rest+mathrand.N(epochSpacing/4)) // At random, so that the first node to wake advances for all.
	}
	c.advancing.Lock()
	defer c.advancing.Unlock()
	if epoch := c.State().Epoch; epoch > known {
		return epoch, nil
	}
	made, err := c.propose(ctx, proposal{Advance: true, From: known})
	return made.Epoch, err
}

// CreateRepo gives the repository an id and stores it, or fails with ErrExists or a Refusal.
func (c *Catalog) CreateRepo(ctx context.Context, repo cluster.Repo) (*cluster.Repo, error) {
	if c.agent != nil {
		if err := c.agent.mayCreateRepo(ctx); err != nil {
			return nil, err
		}
	}
	saved := repo
	err := c.Update(ctx, func(s *cluster.State) error {
		if s.Repos.Get(repo.Name) != nil {
			return fmt.Errorf("repository %s %w", repo.Name, ErrExists)
		}
		if err := c.giveSigner(s, &repo); err != nil {
			return err
		}
		s.LastRepo++
		repo.ID, repo.CopyOf = s.LastRepo, s.Originals(saved)
		if repo.Hidden != nil {
			s.Hide(new(repo), *repo.Hidden)
		} else {
			s.Repos.Put(&repo)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &repo, nil
}

// UpdateRepo is Update for one repository.
func (c *Catalog) UpdateRepo(ctx context.Context, name string, edit func(*cluster.Repo) error) error {
	return c.Update(ctx, func(s *cluster.State) error {
		if s.Repos.Get(name) == nil {
			return fmt.Errorf("repository %s %w", name, ErrNotFound)
		}
		return edit(s.Repos.Get(name))
	})
}
