package refdb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const maxResolveRest = 50 * time.Millisecond

type outcome int

const (
	unknown outcome = iota
	applied
	notApplied
)

// outcome tells, from the records that an update's keys now have, what became of a transaction whose
// reply was lost.
func (u Update) outcome(op Op, found []*Record) outcome {
	result := unknown
	for _, r := range found {
		switch {
		case slices.Contains(r.Ops, op), !u.Tip.IsZero() && r.has(u.Line.Name) && !u.From.has(u.Line.Name):
			return applied
		case u.From.Exists() && slices.Contains(r.Ops, u.From.Ops[0]):
			result = notApplied // every update since From is listed, and this is not among them
		}
	}
	return result
}

// outcome is the update's, with the help of the shard's history if need be, or failing that of one more record. Once a
// ref has been deleted, its last updates are listed only in the pin of its line.
func (db *DB) outcome(ctx context.Context, txn refstore.Txn, u Update, op Op, found []*Record, since refstore.Checkpoint) outcome {
	result := u.outcome(op, found)
	if result != unknown || found == nil {
		return result
	}
	if !u.From.Exists() {
		if was, err := db.hasListed(ctx, u.From.Key, op, since); was {
			return applied
		} else if err == nil && outdates(found, txn) { // as when its pack's lease has gone
			return notApplied
		}
		return unknown // Its name may become free again.
	}
	former, lists := pinKey(u.From.Key.Repo, u.From.Key.Name, u.From.Line.ID), u.From.Key
	if u.Tip.IsZero() {
		lists = former
	}
	if was, err := db.hasListed(ctx, lists, op, since); was {
		return applied
	} else if err == nil {
		return notApplied
	}
	pin, errs := db.read(ctx, former)
	if errs[0] != nil {
		return unknown
	}
	return u.outcome(op, pin)
}

// hasListed reports whether any record that a key has been given since a checkpoint lists an update.
func (db *DB) hasListed(ctx context.Context, key refstore.Key, op Op, since refstore.Checkpoint) (bool, error) {
	states, err := db.store.History(ctx, key, since)
	for _, e := range states {
		e.Key = key
		if r, unreadable := Decode(e); unreadable != nil {
			err = unreadable
		} else if slices.Contains(r.Ops, op) {
			return true, nil
		}
	}
	return false, err
}

// errMayYetApply comes with a conflict on keys that were to be absent, and may be so again. The update can go on in another form,
// since both expect one version of its ref, and so only one can apply. But it can no longer be refused.
var errMayYetApply = fmt.Errorf("%w: an earlier send may yet be applied", refstore.ErrUnknown)

// swapUntilKnown sends an update's transaction until its outcome is known. Sending it again is safe, as it can
// apply only once. If its keys were not as expected it returns their records, with a nil error if
// they show that an earlier send was applied.
func (db *DB) swapUntilKnown(ctx context.Context, txn refstore.Txn, u Update, op Op) (refstore.Version, []*Record, error) {
	ctx = refstore.WithDeadline(ctx)
	since, err := db.store.Earlier(ctx, u.From.Key)
	if err != nil {
		return 0, nil, err
	}
	sent := time.Now()
	version, found, err := db.swap(ctx, txn)
	if !errors.Is(err, refstore.ErrUnknown) {
		return version, found, err
	}
	ctx, cancel := timeouts.WithStretched(ctx, timeouts.Resolve)
	defer cancel()
	for rest := time.Millisecond; ctx.Err() == nil; rest = min(2*rest, maxResolveRest) {
		if version, found, err = db.swap(ctx, txn); err == nil {
			return version, nil, nil
		}
		fenced, isFenced := errors.AsType[*refstore.FencedError](err)
		if isFenced && !couldRecur(txn, fenced.Watermark) {
			return 0, nil, err // its keys are as it expects, and the watermark stops every send of it
		}
		if found != nil || isFenced || isShardGone(err, sent) {
			break
		}
		if errors.Is(err, refstore.ErrNoSideload) {
			u.PendingPack.storeInstead(&txn)
		}
		wait.For(ctx, rest)
	}
	switch db.outcome(ctx, txn, u, op, found, since) {
	case applied:
		return 0, found, nil
	case notApplied:
		if outdates(found, txn) {
			return 0, found, err
		}
		if found != nil && u.From.Exists() {
			return 0, found, errMayYetApply
		}
	case unknown:
		if found != nil && !u.From.Exists() && db.abort(ctx, txn, u, found[0]) {
			return 0, nil, ErrMoved
		}
	}
	return 0, nil, fmt.Errorf("%w: sent again: %s", refstore.ErrUnknown, err.Error())
}

// isShardGone reports whether the store has given up on a shard, and a write has waited for it as long as any call may.
func isShardGone(err error, sent time.Time) bool {
	return errors.Is(err, refstore.ErrUnavailable) && time.Since(sent) >= timeouts.ShardCall
}

// couldRecur reports whether a transaction's keys could be as it expects even though it was applied.
// Only absence recurs, and a created line leaves a pin until the pack watermark has passed its birth.
func couldRecur(txn refstore.Txn, watermark refstore.Fence) bool {
	present := func(step refstore.Step) bool { return step.Expect != refstore.Absent }
	return !slices.ContainsFunc(txn.Steps, present) && txn.Relies.Packs < watermark.Packs
}

// outdates reports whether some key has left a version that a transaction expects. Only absence
// recurs, so no send of the transaction can then apply later.
func outdates(found []*Record, txn refstore.Txn) bool {
	for i, step := range txn.Steps {
		if step.Expect != refstore.Absent && found[i].Version != step.Expect {
			return true
		}
	}
	return false
}

// abort resolves a creation that another took the name from. The name may become free again, and an
// earlier send then apply, so it takes the key that the creation needs to be absent: its line's pin.
// That pin stays until the watermark has passed the creation's epoch. Being let through by that watermark
// also proves that the line has not come and gone.
func (db *DB) abort(ctx context.Context, txn refstore.Txn, u Update, winner *Record) bool {
	key, epoch := pinKey(winner.Key.Repo, winner.Key.Name, u.Line.ID), txn.Relies.Packs
	pin := Record{Key: key, Kind: AbortedLine, Time: clock.Now(), Born: epoch}
	for attempt := 0; epoch != 0 && attempt < maxAttempts && !winner.has(u.Line.Name); attempt++ {
		steps := []refstore.Step{{Key: winner.Key, Expect: winner.Version}, pin.put()}
		_, found, err := db.swap(ctx, refstore.Txn{Relies: refstore.Fence{Packs: epoch}, Steps: steps})
		if found == nil || found[1].Kind != Absent {
			return err == nil
		}
		winner = found[0]
	}
	return false
}
