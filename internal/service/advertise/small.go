package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// A push's advertisement has bounds of its own, since every push waits for it. It is made from every ref
// only while the whole repository is small. Past that, see large.go.
const (
	smallRefs = 1000
	// sizeTTL is how often a repository is measured, if no advertisement has done so.
	sizeTTL = 15 * time.Second
	// strictTTL is how recently a repository must have been small for a push to be held to that.
	strictTTL = time.Second
)

// errLarge means that a repository has more refs than a push is shown.
var errLarge = errors.New("the repository is large")

// allTips reads every ref of a repository that is thought to be small. Callers share them. If it may be partial it leaves
// out the refs of slow shards, unless the cluster has no others, and returns the rest with refstore.ErrPartial.
func (v *Views) allTips(ctx context.Context, s *repoState, partial bool) ([]refdb.Tip, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	partial = partial && len(v.catalog.State().Shards) > 1
	most := min(smallRefs, s.Listing.Limit)
	tips := make([]refdb.Tip, 0, s.lastCount.Load()+1)
	all := refstore.Range{Repo: s.ID, Prefix: allRefs, Limit: most + 1, Partial: partial, Cached: true}
	var short error
	for tip, err := range v.refDB.List(ctx, all) {
		switch {
		case errors.Is(err, refstore.ErrPartial):
			short = err
		case err != nil:
			return nil, fmt.Errorf("listing refs: %w", err)
		default:
			tips = append(tips, tip)
		}
	}
	if len(tips) > most {
		s.large.set(true)
		return nil, errLarge
	}
	// The refs of some shards can show a repository to be large, but never to have become small.
	if !partial || !s.large.cached() {
		s.large.set(false)
		s.lastCount.Store(int64(len(tips)))
	}
	if short == nil {
		s.survey.set(survey{folders: v.noteFolders(s, folders{}.addTips(tips), s.survey.cached().folders), refs: tips})
	}
	return tips, short
}

func (v *Views) isLarge(ctx context.Context, s *repoState, ttl time.Duration) bool {
	return s.large.get(ctx, ttl, func(ctx context.Context, wasLarge bool) (bool, error) {
		_, err := v.allTips(ctx, s, !wasLarge)
		if large := errors.Is(err, errLarge); large || errors.Is(err, refstore.ErrPartial) {
			return large, nil
		}
		return false, err
	})
}

// Strict reports whether the caller was shown every ref that they are pushing to, so that a zero old
// id can only mean "create".
func (v *Views) Strict(ctx context.Context, c Caller, refs []string) bool {
	if !slices.ContainsFunc(refs, func(ref string) bool { return !c.Lists(ref) }) {
		return true
	}
	s := v.stateOf(c.Repo)
	return !s.large.cached() && !slices.ContainsFunc(refs, s.unlisted.Contains) && !v.isLarge(ctx, s, strictTTL)
}
