package advertise

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/limit"
)

// sealAfter is how long a node sees a seal broken, or a notice open, before it renews the seal.
var sealAfter = limit.Of(3*time.Second, 200*time.Millisecond)

// sealedTags keeps a node's copy of a repository's tags current by their seal: see refdb/seal.go.
type sealedTags struct {
	refreshes batch.Shared[refreshed]

	mu   sync.Mutex
	kept tagCopy
	// openSince is when the seal was first seen to be closed only up to the notice closed.
	closed    int
	openSince time.Time
}

// tagCopy is a listing of which only the tags count. It is good up to a notice, but only until the first recovery after the epoch
// seen, since that may undo notices.
type tagCopy struct {
	*listing
	notice int
	seen   cluster.Epoch
}

// refreshTags is refresh for a request that needs only the tags and trunk. It asks the seal's shard, and those of the tags
// that have changed.
func (v *Lister) refreshTags(s *repoState) *refresh {
	return s.sealed.refreshes.Next(func() (refreshed, error) {
		ctx, cancel := detached(readTimeout)
		defer cancel()
		seal, trunk, err := v.refDB.ReadSeal(ctx, s.Repo)
		if err = cmp.Or(err, trunk.Err); err != nil {
			return refreshed{}, incomplete(err)
		}
		kept := v.keptUnder(&s.sealed, seal)
		changed, known := seal.ChangedAfter(kept.notice)
		if !known || kept.listing == nil {
			all, err := v.refresh(s).Wait(ctx)
			if err == nil && seal.Kind != refdb.Unsealed {
				s.sealed.keep(tagCopy{all.listing, seal.Closed(), seal.Seen})
			}
			return all, err
		}
		if len(changed) > 0 {
			tips, err := v.neededTips(ctx, s.ID, slices.DeleteFunc(changed, s.unlisted.Contains))
			if err != nil {
				return refreshed{}, incomplete(err)
			}
			tips = slices.DeleteFunc(tips, func(tip refdb.Tip) bool { return tip.ID == kept.tip(tip.Ref).ID })
			kept = tagCopy{kept.with(s.policy, tips), max(kept.notice, seal.Closed()), min(kept.seen, seal.Seen)}
			s.sealed.keep(kept)
		}
		return refreshed{kept.listing, trunk}, nil
	})
}

// keptUnder returns the node's copy, if it has one. It sees to it that a seal which stays open is renewed.
func (v *Lister) keptUnder(t *sealedTags, seal *refdb.Record) tagCopy {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch closed := seal.Closed(); {
	case seal.Kind != refdb.Unsealed && closed == seal.Noticed:
		t.openSince = time.Time{}
	case closed != t.closed || t.openSince.IsZero():
		t.closed, t.openSince = closed, time.Now()
	case time.Since(t.openSince) > sealAfter:
		t.openSince = time.Now()
		inBackground(func(ctx context.Context) error { return v.refDB.Seal(ctx, seal) })
	}
	if t.kept.seen < v.refDB.Recovered() {
		t.kept = tagCopy{}
	}
	return t.kept
}

func (t *sealedTags) keep(c tagCopy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if c.notice >= t.kept.notice {
		t.kept = c
	}
}
