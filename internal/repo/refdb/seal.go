package refdb

import (
	"context"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
)

// Nearly every fetch asks for all the tags, which lie on every shard, and seldom change. So each repository
// has one record, its seal, that says whether they can. A copy of the tags that was made under a seal is
// current for as long as that seal stands, and one read shows that (I4).
//
// The seal is fenced as a directory's marker is. Whoever updates a tag must have seen it broken, and the swap
// relies on the epoch in which they did. To seal again: mark the record, advance the epoch, raise the watermarks,
// and swap the record if no writer has taken the mark off.

// SealTTL is how long anyone goes by what they learned from a seal. No promise rests on it: it only
// bounds the confusion of a node that has not heard of a recovery which lost writes.
const SealTTL = 10 * time.Second

// sealKey shares a slot with the usual trunk, which the same fetches read.
func sealKey(repo cluster.RepoID) refstore.Key {
	return refstore.Key{Kind: refstore.KindSeal, Repo: repo, Name: "refs/heads/main"}
}

// ReadSeal returns a repository's seal, with its trunk. The record is never deleted, so a seal's version does
// not recur. It is Absent, which counts as sealed, until the first tag is pushed.
func (db *DB) ReadSeal(ctx context.Context, repo *cluster.Repo) (seal *Record, trunk Tip, err error) {
	records, errs := db.readKeys(ctx, []refstore.Key{sealKey(repo.ID), refKey(repo.ID, repo.Trunk)}, true, nil)
	if trunk = (Tip{Ref: repo.Trunk, Err: errs[1]}); trunk.Err == nil {
		trunk.ID = records[1].Tip
	}
	return records[0], trunk, errs[0]
}

// Seal stops every tag from moving until some writer breaks the seal again. It needs the catalog group and every shard.
func (db *DB) Seal(ctx context.Context, unsealed *Record) error {
	marked, err := db.MarkRetiring(ctx, unsealed)
	if err != nil {
		return err
	}
	epoch, err := db.catalog.NextEpoch(ctx)
	if err != nil {
		return err
	}
	if err := db.store.Raise(ctx, refstore.Fence{Tags: epoch}); err != nil {
		return err
	}
	_, err = db.replace(ctx, Record{Key: marked.Key, Version: marked.Version, Kind: Sealed, Time: clock.Now()})
	return err
}

// brokenSeal is an epoch in which a seal was broken, and when this node saw that.
type brokenSeal struct {
	seen cluster.Epoch
	at   time.Time
}

// unseal returns what an update of a ref relies on, which is nothing unless the ref is a tag.
func (db *DB) unseal(ctx context.Context, ref refstore.Key) (cluster.Epoch, error) {
	if !strings.HasPrefix(ref.Name, "refs/tags/") {
		return 0, nil
	}
	known, ok := db.brokenSeals.GetIfPresent(ref.Repo)
	if ok && known.seen >= db.watermark.Load().Tags && time.Since(known.at) < SealTTL {
		return known.seen, nil
	}
	for range maxAttempts {
		records, errs := db.read(ctx, sealKey(ref.Repo))
		seal, err := records[0], errs[0]
		if err == nil && (seal.Kind != Unsealed || seal.Retiring) {
			_, err = db.replace(ctx, Record{Key: seal.Key, Version: seal.Version, Kind: Unsealed, Time: clock.Now()})
		}
		if err == nil {
			db.brokenSeals.Set(ref.Repo, brokenSeal{seal.Seen, time.Now()})
			return seal.Seen, nil
		}
		if !retryable(err) {
			return 0, err
		}
	}
	return 0, refstore.ErrBusy
}
