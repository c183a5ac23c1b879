package advertise

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// sealAfter is how long a node sees a seal broken before it seals the tags again.
var sealAfter = limit.Of(3*time.Second, 200*time.Millisecond)

// sealedTags is what a node knows of a repository's tag seal: see refdb/seal.go.
type sealedTags struct {
	broken atomic.Bool

	mu sync.Mutex
	// version is that of the latest seal that was read, and since is when it was first.
	version refstore.Version
	since   time.Time
	// listing, if not nil, was refreshed under that seal, at the time copied, and in the epoch seen or a later one. Only
	// its tags are current, and only until a recovery, which may bring back a seal that has been broken.
	listing *listing
	copied  time.Time
	seen    cluster.Epoch
}

// refreshTags is refresh for a request that needs only the tags and trunk. While the tags are sealed it asks
// one shard, and not all of them.
func (v *Lister) refreshTags(s *repoState) *refresh {
	f := &refresh{done: make(chan struct{})}
	go func() {
		defer close(f.done)
		defer panics.Catch(&f.err)
		ctx, cancel := detached(readTimeout)
		defer cancel()
		var all *refresh
		if s.sealed.broken.Load() {
			all = v.refresh(s) // It will most likely be needed, so its trip overlaps this one.
		}
		seal, trunk, err := v.refDB.ReadSeal(ctx, s.Repo)
		if err != nil {
			f.err = incomplete(err)
			return
		}
		f.listing = v.underSeal(s, seal)
		if f.listing != nil && trunk.Err == nil {
			f.trunk = trunk
			return
		}
		if all == nil || seal.Kind != refdb.Unsealed {
			all = v.refresh(s)
		}
		f.listing, f.err = all.wait(ctx)
		if f.err == nil {
			f.trunk = all.trunk
			s.sealed.keep(seal, f.listing)
		}
	}()
	return f
}

// underSeal returns a listing whose tags a seal shows to be current, if the node has one. It sees to it that
// a broken seal is made good.
func (v *Lister) underSeal(s *repoState, seal *refdb.Record) *listing {
	t := &s.sealed
	t.mu.Lock()
	defer t.mu.Unlock()
	t.broken.Store(seal.Kind == refdb.Unsealed)
	switch {
	case seal.Version != t.version:
		t.version, t.since, t.listing = seal.Version, time.Now(), nil
	case seal.Kind == refdb.Unsealed && time.Since(t.since) > sealAfter:
		t.since = time.Now()
		panics.Go(func() { v.seal(seal) })
	case time.Since(t.copied) < refdb.SealTTL && t.seen >= v.refDB.Recovered():
		return t.listing
	}
	return nil
}

// keep takes a listing whose refresh began after a seal was read.
func (t *sealedTags) keep(seal *refdb.Record, l *listing) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if seal.Kind != refdb.Unsealed && seal.Version == t.version {
		t.listing, t.copied, t.seen = l, time.Now(), seal.Seen
	}
}

func (v *Lister) seal(broken *refdb.Record) {
	ctx, cancel := detached(readTimeout)
	defer cancel()
	if err := v.refDB.Seal(ctx, broken); err != nil {
		slog.Debug("the tags were not sealed, and will be later", "error", err)
	}
}
