package view

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/ledger"
	"coppice.dev/coppice/internal/refstore"
)

const (
	// sizeLife is how often a repository is measured, if no listing has done so.
	sizeLife = 15 * time.Second
	// strictLife is how recently a repository must have been small for a push to be held to that.
	strictLife = time.Second
)

// errLarge means that a listing found more refs than a small repository has.
var errLarge = errors.New("the repository is large")

// list reads the refs below a prefix, in a repository that is thought to be small. If it may be
// partial it leaves out the refs of slow shards, unless the cluster has no others.
func (v *Views) list(ctx context.Context, s *repoState, prefix string, partial bool) ([]ledger.Tip, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	partial = partial && len(v.catalog.State().Shards) > 1
	var tips []ledger.Tip
	if prefix == allRefs {
		tips = make([]ledger.Tip, 0, s.lastCount.Load()+1)
	}
	bounded := refstore.Range{Repo: s.ID, Prefix: prefix, Limit: s.LargeAfter + 1, Partial: partial}
	for tip, err := range v.ledger.List(ctx, bounded) {
		if err != nil {
			return nil, fmt.Errorf("listing %s: %w", prefix, err)
		}
		tips = append(tips, tip)
	}
	if len(tips) > s.LargeAfter {
		s.large.set(true)
		return nil, errLarge
	}
	// The refs of some shards can show a repository to be large, but never to have become small.
	if prefix == allRefs && (!partial || !s.large.peek()) {
		s.large.set(false)
		s.lastCount.Store(int64(len(tips)))
	}
	return tips, nil
}

// Large reports whether a repository is past the size at which listings are bounded.
func (v *Views) Large(ctx context.Context, repo *cluster.Repo) bool {
	return v.isLarge(ctx, v.stateOf(repo), sizeLife)
}

func (v *Views) isLarge(ctx context.Context, s *repoState, life time.Duration) bool {
	return s.large.get(ctx, life, func(ctx context.Context, wasLarge bool) (bool, error) {
		_, err := v.list(ctx, s, allRefs, !wasLarge)
		if errors.Is(err, errLarge) {
			return true, nil
		}
		return false, err
	})
}

// Strict reports whether the caller was shown every ref that they are pushing to, so that a zero old
// id can only mean "create".
func (v *Views) Strict(ctx context.Context, c Caller, refs []string) bool {
	if c.Scope != "" && !slices.ContainsFunc(refs, func(ref string) bool { return !strings.HasPrefix(ref, c.Scope) }) {
		return true
	}
	s := v.stateOf(c.Repo)
	return !s.large.peek() && !v.isLarge(ctx, s, strictLife)
}
