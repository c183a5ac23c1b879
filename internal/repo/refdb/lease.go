package refdb

import (
	"context"
	"iter"
	"log/slog"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

// The grace period protects a reader for only so long, and a clone may take hours. So a slow reader takes a read
// lease on its packs, and workers put off deleting them. A lease hides nothing and keeps nothing visible: it only
// delays the last step, for packs that no new request can find. It is in the index, since its loss can do no more than
// fail that reader, loudly.
//
// Each slot has a set of its leased packs. One more set for each repository says whether there are any at all.

// maxLeaseGraces is for how many grace periods one reader can keep space from being reclaimed (I7).
const maxLeaseGraces = 24

var leasesPerPut = limit.Of(1024, 3)

func anyLeaseKey(repo cluster.RepoID) index.Key {
	return index.Key{Kind: index.KindReadLease, Repo: repo}
}

func leaseKey(repo cluster.RepoID, slot cluster.Slot) index.Key {
	return index.Key{Kind: index.KindReadLease, Repo: repo, Name: string([]byte{byte(slot >> 8), byte(slot)})}
}

// LeaseIfSlow has some packs of a repository kept until the caller ends the lease. It does nothing for a quarter of a
// grace period, and then ranges over packs on another goroutine.
func (db *DB) LeaseIfSlow(ctx context.Context, repo cluster.RepoID, packs iter.Seq[packstore.Name]) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	began, grace := time.Now(), db.Grace()
	timer := time.AfterFunc(grace/4, func() {
		defer panics.Catch(nil)
		for ctx.Err() == nil && time.Since(began) < maxLeaseGraces*grace {
			if err := db.renewLease(ctx, repo, packs, grace); err != nil {
				slog.DebugContext(ctx, "a read lease was not renewed, and will be later", "error", err)
			}
			wait.For(ctx, grace/4)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

func (db *DB) renewLease(ctx context.Context, repo cluster.RepoID, packs iter.Seq[packstore.Name], ttl time.Duration) error {
	entries := []index.Entry{{Key: anyLeaseKey(repo), Stamp: clock.Now(), TTL: ttl}}
	for name := range packs {
		if len(entries) == leasesPerPut {
			if err := db.index.Put(ctx, entries...); err != nil {
				return err
			}
			entries = nil
		}
		entries = append(entries, index.Entry{Key: leaseKey(repo, name.Slot), Member: string(name.Nonce[:]), Stamp: clock.Now(), TTL: ttl})
	}
	return db.index.Put(ctx, entries...)
}

// ReadLeases is the leases as one pass of a worker sees them. It reads each set once, and is for one goroutine.
type ReadLeases struct {
	db      *DB
	sets    map[index.Key]map[string]bool
	failure error
}

// ReadLeases reads nothing until it is asked.
func (db *DB) ReadLeases() *ReadLeases {
	return &ReadLeases{db: db, sets: map[index.Key]map[string]bool{}}
}

// Cover reports whether a reader has leased any of some packs. After a failure it asks the index no more.
func (l *ReadLeases) Cover(ctx context.Context, packs []packstore.Location) (bool, error) {
	leased := slices.ContainsFunc(packs, func(at packstore.Location) bool {
		return len(l.set(ctx, anyLeaseKey(at.Name.Repo))) > 0 && l.set(ctx, leaseKey(at.Name.Repo, at.Name.Slot))[string(at.Name.Nonce[:])]
	})
	return leased, l.failure
}

func (l *ReadLeases) set(ctx context.Context, key index.Key) map[string]bool {
	if l.sets[key] == nil && l.failure == nil {
		var entries []index.Entry
		entries, l.failure = l.db.index.Get(ctx, key, index.MaxMembers)
		l.sets[key] = make(map[string]bool, len(entries))
		for _, entry := range entries {
			l.sets[key][entry.Member] = true
		}
	}
	return l.sets[key]
}
