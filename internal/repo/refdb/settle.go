package refdb

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// settleWithin bounds how long a move whose outcome is unknown tries to find out.
	settleWithin  = 5 * time.Second
	maxSettleRest = 50 * time.Millisecond
)

type outcome int

const (
	unknown outcome = iota
	applied
	lost
)

// outcome tells, from the records that a move's keys now have, what became of a transaction whose
// reply was lost.
func (m Update) outcome(op Op, found []*Record) outcome {
	result := unknown
	for _, r := range found {
		switch {
		case slices.Contains(r.Ops, op), !m.Tip.IsZero() && r.has(m.Line.Name) && !m.From.has(m.Line.Name):
			return applied
		case m.From.Exists() && slices.Contains(r.Ops, m.From.Ops[0]):
			result = lost // every move since From is listed, and this is not among them
		}
	}
	return result
}

// outcome is the move's, with the help of one more record if need be. Once a ref has been deleted, its
// last moves are listed only in the hold of its line.
func (l *DB) outcome(ctx context.Context, m Update, op Op, found []*Record) outcome {
	result := m.outcome(op, found)
	if result != unknown || found == nil || !m.From.Exists() {
		return result
	}
	hold, errs := l.read(ctx, holdKey(m.From.Key.Repo, m.From.Key.Name, m.From.Line.ID))
	if errs[0] != nil {
		return unknown
	}
	return m.outcome(op, hold)
}

// commit sends a move's transaction until its outcome is known. Sending it again is safe, as it can
// apply only once. If its keys were not as expected it returns their records, with a nil error if
// they show that an earlier send was applied.
func (l *DB) commit(ctx context.Context, txn refstore.Txn, m Update, op Op) (refstore.Version, []*Record, error) {
	version, found, err := l.swap(ctx, txn)
	if !errors.Is(err, refstore.ErrUnknown) {
		return version, found, err
	}
	ctx, cancel := context.WithTimeout(ctx, settleWithin)
	defer cancel()
	for rest := time.Millisecond; ctx.Err() == nil; rest = min(2*rest, maxSettleRest) {
		if version, found, err = l.swap(ctx, txn); err == nil {
			return version, nil, nil
		}
		fenced, isFenced := errors.AsType[*refstore.FencedError](err)
		if isFenced && !couldRecur(txn, fenced.Watermark) {
			return 0, nil, err // its keys are as it expects, and the floor stops every send of it
		}
		if found != nil || isFenced {
			break
		}
		wait.For(ctx, rest)
	}
	switch l.outcome(ctx, m, op, found) {
	case applied:
		return 0, found, nil
	case lost:
		if outdates(found, txn) {
			return 0, found, err
		}
	case unknown:
		if found != nil && !m.From.Exists() && l.bar(ctx, txn, m, found[0]) {
			return 0, nil, ErrMoved
		}
	}
	return 0, nil, fmt.Errorf("%w: sent again: %s", refstore.ErrUnknown, err.Error())
}

// couldRecur reports whether a transaction's keys could be as it expects even though it was applied.
// Only absence recurs, and a created line leaves a hold until the pack floor has passed its birth.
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

// bar settles a creation that another took the name from. The name may become free again, and an
// earlier send then apply, so it takes the key that the creation needs to be absent: its line's hold.
// That hold stays until the floor has passed the creation's epoch. Being let through by that floor
// also proves that the line has not come and gone.
func (l *DB) bar(ctx context.Context, txn refstore.Txn, m Update, rival *Record) bool {
	key, epoch := holdKey(rival.Key.Repo, rival.Key.Name, m.Line.ID), txn.Relies.Packs
	hold := Record{Key: key, Kind: AbortedLine, Time: clock.Now(), Born: epoch}
	for attempt := 0; epoch != 0 && attempt < maxAttempts && !rival.has(m.Line.Name); attempt++ {
		steps := []refstore.Step{{Key: rival.Key, Expect: rival.Version}, hold.put()}
		_, found, err := l.swap(ctx, refstore.Txn{Relies: refstore.Fence{Packs: epoch}, Steps: steps})
		if found == nil || found[1].Kind != Absent {
			return err == nil
		}
		rival = found[0]
	}
	return false
}
