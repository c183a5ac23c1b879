package refdb

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/timeouts"
)

// ClashError reports that a ref cannot be created because another's name is a directory of its own,
// or the other way round.
type ClashError struct{ Ref, With string }

func (e *ClashError) Error() string {
	return fmt.Sprintf("'%s' exists; cannot create '%s'", e.With, e.Ref)
}

// Clashes finds x and x/y among names that come in order. It holds those that start the latest.
type Clashes []string

// Add returns a name that came earlier and is a directory of this one, if there is one.
func (c *Clashes) Add(name string) (directory string) {
	for len(*c) > 0 && !strings.HasPrefix(name, (*c)[len(*c)-1]) {
		*c = (*c)[:len(*c)-1]
	}
	for _, earlier := range *c {
		if strings.HasPrefix(name[len(earlier):], "/") {
			directory = earlier
		}
	}
	*c = append(*c, name)
	return directory
}

// claimDirectories sees to it that each directory of a ref's name, below its namespace, has a marker.
// It returns the oldest epoch in which one of them was seen to stand. Markers are cached, so most
// creations ask no other shard.
func (db *DB) claimDirectories(ctx context.Context, repo cluster.RepoID, ref string) (cluster.Epoch, error) {
	var relied cluster.Epoch
	for key := range directories(repo, ref) {
		seen, ok := db.knownMarker(key)
		if !ok {
			var err error
			if seen, err = db.claimDirectory(ctx, key, ref); err != nil {
				return 0, asUnavailable(err)
			}
			key.Name = strings.Clone(key.Name)
			db.markers.Set(key, seen)
		}
		relied = oldest(relied, seen)
	}
	return relied, nil
}

// ClaimEarly starts what the creation of a ref would otherwise do just before its swap, so that the
// trips to other shards overlap the building of its pack. It returns the function that waits for them.
func (db *DB) ClaimEarly(ctx context.Context, repo cluster.RepoID, ref string) (wait func()) {
	var claiming panics.WaitGroup
	for key := range directories(repo, ref) {
		if _, ok := db.knownMarker(key); !ok {
			claiming.Go(func() {
				_, _ = db.claimDirectories(ctx, repo, ref) // The Update will meet any error again.
			})
			break
		}
	}
	return claiming.Wait
}

// directories yields the keys of the markers of a ref's directories below its namespace, outermost first.
func directories(repo cluster.RepoID, ref string) iter.Seq[refstore.Key] {
	return func(yield func(refstore.Key) bool) {
		for end, slashes := 0, 0; end < len(ref); end++ {
			if ref[end] != '/' {
				continue
			}
			slashes++
			if slashes >= 3 && !yield(markerKey(repo, ref[:end])) {
				return
			}
		}
	}
}

func (db *DB) knownMarker(key refstore.Key) (seen cluster.Epoch, ok bool) {
	seen, ok = db.markers.GetIfPresent(key)
	return seen, ok && seen >= db.watermark.Load().Names
}

// claimDirectory returns an epoch in which a directory's marker stood. If the marker's shard is slow or down,
// its standby copy will do, since the watermark judges a copy as it does this node's own cache.
//
// A directory that is new has no copy, and needs its shard: nothing else knows whether a ref has that name.
func (db *DB) claimDirectory(ctx context.Context, key refstore.Key, forRef string) (cluster.Epoch, error) {
	brief, cancel := context.WithTimeout(ctx, timeouts.Optional)
	seen, err := db.placeMarker(brief, key, forRef)
	cancel()
	if _, clash := errors.AsType[*ClashError](err); err != nil && !clash {
		for _, r := range db.standbys(ctx, key) {
			if r.Seen >= max(db.watermark.Load().Names, 1) {
				return r.Seen, nil
			}
		}
		seen, err = db.placeMarker(ctx, key, forRef)
	}
	return seen, err
}

func (db *DB) placeMarker(ctx context.Context, key refstore.Key, forRef string) (cluster.Epoch, error) {
	for range maxAttempts {
		ref := refKey(key.Repo, key.Name)
		records, errs := db.read(ctx, key, ref)
		current := records[0]
		switch err := errors.Join(errs...); {
		case err != nil:
			return 0, err
		case records[1].Exists():
			return 0, &ClashError{Ref: forRef, With: key.Name}
		case current.Kind == DirMarker && !current.Retiring:
			return current.Seen, nil
		}
		marker := Record{Key: key, Version: current.Version, Seen: current.Seen, Kind: DirMarker, Time: clock.Now()}
		version, _, err := db.swap(ctx, refstore.Txn{Steps: []refstore.Step{marker.put(), {Key: ref}}})
		if err == nil {
			marker.Version = version
			db.copyWritten(ctx, &marker)
		}
		if !retryable(err) {
			return current.Seen, err
		}
	}
	return 0, refstore.ErrBusy
}

// takeName retires a marker so that a ref can have its name, and returns the record that the creation must remove.
// This is the one step of any push that needs the catalog group and every shard.
func (db *DB) takeName(ctx context.Context, marker *Record) (*Record, error) {
	if err := db.CheckEmpty(ctx, marker); err != nil {
		return nil, err
	}
	marked, err := db.MarkRetiring(ctx, marker)
	if retryable(err) {
		return nil, ErrOutdated
	} else if err != nil {
		return nil, err
	}
	epoch, err := db.catalog.NextEpoch(ctx)
	if err == nil {
		err = db.store.Raise(ctx, refstore.Fence{Names: epoch})
	}
	if err != nil {
		return nil, fmt.Errorf("%s was a directory, and reusing its name needs every shard: %w",
			marker.Key.Name, asUnavailable(err))
	}
	return marked, db.CheckEmpty(ctx, marked)
}

// CheckEmpty asks every shard for a ref below a marker, and returns a *ClashError if there is one.
func (db *DB) CheckEmpty(ctx context.Context, marker *Record) error {
	below := refstore.Range{Repo: marker.Key.Repo, Prefix: marker.Key.Name + "/", Limit: 1, Cached: true}
	for tip, err := range db.List(ctx, below) {
		if err != nil {
			return err
		}
		return &ClashError{Ref: marker.Key.Name, With: tip.Ref}
	}
	return nil
}
