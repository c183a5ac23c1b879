package refdb

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// Nearly every fetch asks for all the tags, which lie on every shard, and seldom change. So each repository has one record,
// its seal, that says which of them can. One read of that shows what a copy of the tags must read again (I4).
//
// Whoever updates a tag first adds a numbered notice to the seal, and closes it once the swap has been applied or never can be:
//
//	7 v1.0 closed    8 v1.1 closed    9 nightly open
//
// A copy that was made when notices up to 7 were closed needs v1.1 and nightly. It is then good up to 8.
//
// Writers who crowd each other break the seal instead, and any tag can then change with no notice. A broken seal, or one
// with the open notice of a writer that died, is renewed through the fence, as a directory's marker is: mark the record,
// advance the epoch, raise the watermarks, and swap the record if no writer has taken the mark off. So each swap of a tag
// relies on the epoch in which its writer read the seal.

const (
	// A seal keeps its latest maxNotices. A writer tries noticeAttempts times to add one.
	maxNotices, noticeAttempts = 16, 3
	// brokenSealTTL is how long a writer goes by a seal that it has seen broken. The fence, and not this, makes that safe.
	brokenSealTTL = time.Second
)

// Notice says that a tag may have changed. While it is Open, the tag still may.
type Notice struct {
	ID   Op
	Tag  string
	Open bool
}

// Closed returns the number up to which all of a seal's notices are closed.
func (r *Record) Closed() int {
	if open := slices.IndexFunc(r.Notices, func(n Notice) bool { return n.Open }); open >= 0 {
		return r.Noticed - len(r.Notices) + open
	}
	return r.Noticed
}

// ChangedAfter returns the tags that may differ from a copy which is good up to some notice, if the seal can tell.
func (r *Record) ChangedAfter(notice int) (tags []string, known bool) {
	later := max(r.Noticed-notice, 0)
	if r.Kind == Unsealed || later > len(r.Notices) {
		return nil, false
	}
	for _, n := range r.Notices[len(r.Notices)-later:] {
		tags = append(tags, n.Tag)
	}
	return tags, true
}

// sealKey shares a slot with the usual trunk, which the same fetches read.
func sealKey(repo cluster.RepoID) refstore.Key {
	return refstore.Key{Kind: refstore.KindSeal, Repo: repo, Name: "refs/heads/main"}
}

// SealSlot is the slot of a repository's seal.
func SealSlot(repo cluster.RepoID) cluster.Slot { return sealKey(repo).Slot() }

// ReadSeal returns a repository's seal, with its trunk. The record is never deleted, so a seal's version does
// not recur. It is Absent, which counts as sealed, until the first tag is pushed.
func (db *DB) ReadSeal(ctx context.Context, repo *cluster.Repo) (seal *Record, trunk Tip, err error) {
	records, errs := db.readKeys(ctx, []refstore.Key{sealKey(repo.ID), refKey(repo.ID, repo.Trunk)}, true, nil)
	if trunk = (Tip{Ref: repo.Trunk, Err: errs[1]}); trunk.Err == nil {
		trunk.ID = records[1].Tip
	}
	return records[0], trunk, errs[0]
}

// Seal stops every tag from moving until some writer gives notice again. It needs the catalog group and every shard.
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
	// It skips a number, so that no earlier copy is good.
	_, err = db.replace(ctx, Record{Key: marked.Key, Version: marked.Version, Kind: Sealed, Time: clock.Now(), Noticed: marked.Noticed + 1})
	return err
}

// brokenSeal is an epoch in which a seal was broken, and when this node saw that.
type brokenSeal struct {
	seen cluster.Epoch
	at   time.Time
}

// swapPastSeal is swapUntilKnown, but for a tag it sees to the seal.
func (db *DB) swapPastSeal(ctx context.Context, txn refstore.Txn, u Update, op Op) (_ refstore.Version, _ []*Record, err error) {
	var notice *Record
	if txn.Relies.Tags, notice, err = db.unseal(ctx, u.From.Key, noticeAttempts); err != nil {
		return 0, nil, err
	}
	version, found, err := db.swapUntilKnown(ctx, txn, u, op)
	if notice != nil && !errors.Is(err, refstore.ErrUnknown) {
		db.closeNotice(ctx, notice)
	}
	return version, found, err
}

// unseal returns what an update of a ref relies on, which is nothing unless the ref is a tag. If it gives notice, it also
// returns the seal that has that last. It breaks the seal after so many attempts.
func (db *DB) unseal(ctx context.Context, ref refstore.Key, attempts int) (cluster.Epoch, *Record, error) {
	if !strings.HasPrefix(ref.Name, "refs/tags/") {
		return 0, nil, nil
	}
	known, ok := db.brokenSeals.GetIfPresent(ref.Repo)
	stands := ok && known.seen >= db.watermark.Load().Tags
	if stands && time.Since(known.at) < brokenSealTTL {
		return known.seen, nil, nil
	}
	for attempt := range maxAttempts {
		records, errs := db.read(ctx, sealKey(ref.Repo))
		seal, err := records[0], errs[0]
		if err != nil {
			return 0, nil, err
		}
		seen := seal.Seen
		if seal.Kind != Unsealed || seal.Retiring {
			seal, err = db.replace(ctx, seal.openedFor(ref.Name, attempt >= attempts))
		}
		switch {
		case retryable(err):
		case err != nil:
			return 0, nil, err
		case seal.Kind == Sealed:
			return seen, seal, nil
		default:
			db.brokenSeals.Set(ref.Repo, brokenSeal{seen, time.Now()})
			return seen, nil, nil
		}
	}
	return 0, nil, refstore.ErrBusy
}

// openedFor returns a seal with one more notice. It is broken instead if that would push out one that is open.
func (r *Record) openedFor(tag string, mustBreak bool) Record {
	next := Record{Key: r.Key, Version: r.Version, Kind: Unsealed, Time: clock.Now(), Noticed: r.Noticed + 1}
	hasRoom := r.Kind != Unsealed && r.Noticed-r.Closed() < maxNotices
	if hasRoom && !mustBreak {
		kept := r.Notices[max(len(r.Notices)+1-maxNotices, 0):]
		next.Kind, next.Notices = Sealed, append(slices.Clone(kept), Notice{newOp(), tag, true})
	}
	return next
}

// closeNotice closes the notice that was last in a seal. If it fails, that is left to the fence.
func (db *DB) closeNotice(ctx context.Context, seal *Record) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeouts.Listing)
	defer cancel()
	id := seal.Notices[len(seal.Notices)-1].ID
	for range maxAttempts {
		at := slices.IndexFunc(seal.Notices, func(n Notice) bool { return n.ID == id })
		if at < 0 {
			return
		}
		closed := *seal
		closed.Notices = slices.Clone(seal.Notices)
		closed.Notices[at].Open = false
		_, found, _ := db.swap(ctx, refstore.Txn{Steps: []refstore.Step{closed.put()}})
		if found == nil {
			return
		}
		seal = found[0]
	}
}
