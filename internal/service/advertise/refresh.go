package advertise

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/batch"
)

const (
	// A listing stays complete past its limit. At its ceiling it fails
	// instead, and is not scanned again for overflowRest.
	ceilingFactor  = 10
	minCeilingRefs = 100_000
	overflowRest   = 5 * time.Second
)

var (
	// ErrTooMany means that a repository lists more refs than a node will keep.
	ErrTooMany = errors.New("this repository has too many refs to list")
	// ErrIncomplete means that a listing failed rather than leave out the refs of some shard.
	ErrIncomplete = errors.New("the refs cannot be listed in full")
)

func incomplete(cause error) error { return fmt.Errorf("%w: %w", ErrIncomplete, cause) }

// refresher keeps a node's copy of one repository's listing. The copy is never served as it stands:
// each request waits for a refresh that began after it arrived, which makes its answer linearizable
// (I4). All who arrive while one refresh is under way share the next.
type refresher struct {
	refreshes batch.Shared[refreshed]

	// The rest belongs to the refresh under way. If listing is nil the next one must scan.
	listing    *listing
	checkpoint refstore.Checkpoint
	overflowed time.Time
}

type refresh = batch.Call[refreshed]

type refreshed struct {
	*listing
	trunk refdb.Tip
}

// refresh returns the next refresh of a repository's listing, which goes on whether or not anyone waits.
func (v *Lister) refresh(s *repoState) *refresh {
	r := &s.refresher
	return r.refreshes.Next(func() (refreshed, error) {
		refreshes.Inc()
		began := clock.Now()
		err := v.catchUp(s)
		if err == nil || errors.Is(err, ErrTooMany) {
			s.tooLong.Store(err != nil)
			s.lacksSmallPart.Store(err != nil || r.listing.smallPrefix() == "")
		}
		if err != nil {
			return refreshed{}, err
		}
		v.noteListed(s, r.listing.refs, began)
		return refreshed{r.listing, r.listing.tip(s.Trunk)}, nil
	})
}

// waitWhileUp is for a request that can do without a refresh. It outwaits a shard that is only slow.
func (v *Lister) waitWhileUp(ctx context.Context, f *refresh) (refreshed, error) {
	up, stop := v.whileUp(ctx)
	defer stop()
	return f.Wait(up)
}

// catchUp brings the copy up to date by its changes, or else makes it afresh.
func (v *Lister) catchUp(s *repoState) error {
	ctx, cancel := detached(readTimeout)
	defer cancel()
	r := &s.refresher
	if r.listing == nil {
		return v.scan(ctx, s)
	}
	changes, checkpoint, err := v.refDB.Changes(ctx, s.listedRange(allRefs), r.checkpoint)
	if errors.Is(err, refstore.ErrTooOld) {
		return v.scan(ctx, s)
	} else if err != nil {
		return incomplete(err)
	}
	r.listing, r.checkpoint = r.listing.with(s.policy, changes), checkpoint
	if r.listing.refs > s.ceiling {
		return r.overflow()
	}
	return nil
}

// scan reads every listed ref. The checkpoint is from before that, so the next refresh may repeat
// changes that the scan saw, on its way to a later moment.
func (v *Lister) scan(ctx context.Context, s *repoState) error {
	r := &s.refresher
	if time.Since(r.overflowed) < overflowRest {
		return ErrTooMany
	}
	scans.Inc()
	_, checkpoint, err := v.refDB.Changes(ctx, s.listedRange(allRefs), nil)
	if err != nil {
		return incomplete(err)
	}
	listed := s.listedRange(allRefs)
	listed.Limit = s.ceiling + 1
	tips, err := v.list(ctx, listed)
	if err != nil {
		return incomplete(err)
	} else if len(tips) > s.ceiling {
		return r.overflow()
	}
	r.listing, r.checkpoint = newListing(s.policy, tips), checkpoint
	return nil
}

func (r *refresher) overflow() error {
	r.listing, r.overflowed = nil, time.Now()
	return ErrTooMany
}

// listedRange is the listed refs that have a prefix.
func (s *repoState) listedRange(prefix string) refstore.Range {
	return refstore.Range{Repo: s.ID, Prefix: prefix, Except: &s.unlisted}
}

// ListedRefs scans the listed refs. It leaves out those of a shard that is down, and then ends with refstore.ErrPartial.
func (v *Lister) ListedRefs(ctx context.Context, repo *cluster.Repo) iter.Seq2[refdb.Tip, error] {
	listed := v.stateOf(repo).listedRange(allRefs)
	listed.Partial = v.lacksAShard()
	return v.refDB.List(ctx, listed)
}

// Unlisted returns the prefixes that a repository's latest policy unlists.
func (v *Lister) Unlisted(repo *cluster.Repo) []cluster.Unlisted {
	return v.latest(repo).Listing.Unlisted
}
