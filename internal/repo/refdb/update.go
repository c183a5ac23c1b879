package refdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/store/refstore"
)

// maxAttempts bounds the transactions that one change may send.
const maxAttempts = 32

var (
	// ErrMoved means that someone else updated the ref first, and nothing was written.
	ErrMoved = errors.New("the ref has moved")
	// ErrOutdated means that something the change was built on has been fenced or reclaimed, and
	// nothing was written. The change can be built again from fresh records.
	ErrOutdated = errors.New("what the change was built on is out of date")
)

// Update creates, updates or deletes a ref.
type Update struct {
	// From is the record that the update was built on.
	From *Record
	// Tip is zero to delete the ref.
	Tip, Peeled object.ID
	// Pusher, Options and Owners are those of the new record.
	Pusher, Options string
	Owners          []Owner
	// Forced says that Tip does not descend from From's.
	Forced bool
	// Restore says that the update puts back an earlier tip, at a user's request.
	Restore bool
	// Log, if not nil, enters the update in the ref's log. It returns the log tail that the record is to carry, and
	// any that is to go into a LogTail pin.
	Log func(now time.Time) (carried, pinned []byte)
	// Line is From's line or a new one, with the bases that Tip needs, and without PendingPack's pack.
	Line *line.Line
	// PendingPack, if not nil, is a committed or sideloaded pack of Positions positions to append to Line.
	PendingPack *PendingPack
	Positions   int
	// Permit, if not nil, is asked before each transaction. It checks the update against this node's catalog, once that is at least
	// as new as watermark, and returns no later revision than that catalog's.
	Permit func(ctx context.Context, watermark int64) (revision int64, _ error)
	// Notify is asked last. It tells the ref's owners in epochs that watermark admits, and returns what that relies on. It is an
	// owners.Notifier's, and may be nil only where no rows are kept.
	Notify func(ctx context.Context, from, next *Record, watermark cluster.Epoch) (refstore.Fence, error)
	// Namesakes, if not nil, is asked after Permit if the ref is to be created.
	Namesakes func() namesake.Verdict
	// Twin, if set, is a ref in the same slot that the sender may have meant instead. If it exists, the update goes
	// ahead only if MeetTwin returns nil.
	Twin     string
	MeetTwin func(context.Context) error
	// Ticket is set if the update is made for another node. If that has voided it, the error is ErrOutdated.
	Ticket *Ticket
	// Also are steps on notes in the ref's slot, which join the swap. If one of them conflicts, the error is ErrMoved.
	Also []refstore.Step
}

// Update changes a ref if its tip is still From's, and returns the new record. Maintenance that
// changed the record meanwhile does not get in its way. An error that wraps refstore.ErrUnknown
// means that the update may have been applied; any other means that it was not, and never will be.
func (db *DB) Update(ctx context.Context, u Update) (_ *Record, failure error) {
	inDoubt := false
	defer func() {
		if inDoubt && failure != nil && !errors.Is(failure, refstore.ErrUnknown) {
			failure = fmt.Errorf("%w: sent in another form: %s", refstore.ErrUnknown, failure.Error())
		}
	}()
	op, current := u.Ticket.op(), u.From
	// A creation supposes that its name is no directory, until a conflict shows it a marker.
	marker := &Record{Key: markerKey(current.Key.Repo, current.Key.Name)}
	tombstone := &Record{Key: tombstoneKey(current.Key)} // It is likewise supposed to be absent.
	// Taking a marker's name raises the watermarks, which may fence this very update. It must not then be
	// taken again, or the next attempt is fenced as well.
	var taken refstore.Version
	for range maxAttempts {
		if marker.Kind == DirMarker && marker.Version != taken {
			var err error
			if marker, err = db.takeName(ctx, marker); err != nil {
				return nil, err
			}
			taken = marker.Version
		}
		txn, written, err := db.prepare(ctx, u, op, current, marker, tombstone)
		if err == nil {
			err = db.notify(ctx, u, &txn, current, written[0])
		}
		if err != nil {
			return nil, err
		}
		u.Ticket.guard(&txn)
		version, found, err := db.swapPastSeal(ctx, txn, u, op)
		if inDoubt && found != nil && u.outcome(op, found) == applied {
			err = nil
		}
		inDoubt = inDoubt || errors.Is(err, errMayYetApply)
		var fenced *refstore.FencedError
		switch {
		case err == nil && found != nil: // applied by a swap whose reply was lost, in either of its forms
			if found[0].Exists() && found[0].Ops[0] == op {
				return found[0], nil
			}
			return written[0], nil
		case err == nil:
			u.PendingPack.relocateIn(written[0])
			for _, r := range written {
				r.Version = version
			}
			if !written[0].Exists() {
				written[0].Version = refstore.Absent
			}
			db.publish(ctx, written...)
			return written[0], nil
		case errors.Is(err, refstore.ErrNoSideload):
			if _, err := u.PendingPack.Commit(); err != nil {
				return nil, err
			}
		case errors.As(err, &fenced):
			dated := u.PendingPack != nil || u.Ticket != nil
			if dated && !fenced.Watermark.Admits(refstore.Fence{Packs: txn.Relies.Packs}) {
				return nil, ErrOutdated
			}
		case u.Ticket.isVoidIn(found):
			return nil, ErrOutdated
		case found != nil: // a conflict
			if i := indexOf(found, tombstone.Key); i >= 0 {
				tombstone = found[i]
			}
			if u.Ticket != nil && tombstone.Kind != Absent {
				return nil, ErrOutdated
			}
			current = found[0]
			if err := u.meet(ctx, found); err != nil {
				return nil, err
			}
			if i := indexOf(found, marker.Key); i >= 0 {
				marker = found[i]
			}
			u.PendingPack.observe(found)
		default:
			return nil, err
		}
	}
	return nil, refstore.ErrBusy
}

// notify tells a ref's owners that it may change, and notes in txn what that relies on.
func (db *DB) notify(ctx context.Context, u Update, txn *refstore.Txn, from, next *Record) error {
	if u.Notify == nil {
		if db.State().Rows.Newest().Count > 0 {
			return errors.New("an update has no Notify, and would leave its owners' rows stale")
		}
		return nil
	}
	relies, err := u.Notify(ctx, from, next, db.watermark.Load().Rows)
	txn.Relies.Rows = relies.Rows
	txn.Relies.Policy = cmp.Or(txn.Relies.Policy, relies.Policy) // Permit went by this node's catalog too, and did so earlier.
	return err
}

// meet looks at the records that a swap conflicted with, the ref's own first. It fails unless the update may be tried again.
func (u *Update) meet(ctx context.Context, found []*Record) error {
	own := found[0]
	if !sameUpdates(own, u.From) || overtakes(found, u.Also) {
		return ErrMoved
	}
	if twin := indexOf(found, refKey(own.Key.Repo, u.Twin)); twin >= 0 && found[twin].Exists() {
		if err := u.MeetTwin(ctx); err != nil {
			return err
		}
		u.Twin = "" // The next try lets it exist.
		found = slices.Concat(found[:twin], found[twin+1:])
	}
	return refuseNamesakes(own.Key, found)
}

func indexOf(records []*Record, key refstore.Key) int {
	return slices.IndexFunc(records, func(r *Record) bool { return r.Key == key })
}

// sameUpdates reports whether nothing but maintenance separates two states of a ref.
func sameUpdates(a, b *Record) bool {
	if !a.Exists() || !b.Exists() {
		return a.Exists() == b.Exists()
	}
	return a.Ops[0] == b.Ops[0]
}

// prepare builds the transaction that applies an update to the current record, and the records that it
// writes, the ref's own first.
func (db *DB) prepare(ctx context.Context, u Update, op Op, current, marker, tombstone *Record) (refstore.Txn, []*Record, error) {
	var txn refstore.Txn
	now, err := db.stamp(ctx, &txn)
	if err == nil && u.Permit != nil {
		txn.Relies.Policy, err = u.Permit(ctx, db.watermark.Load().Policy)
	}
	if err != nil {
		return txn, nil, err
	}
	repo, ref, seen := current.Key.Repo, current.Key.Name, db.epoch()
	ops := append([]Op{op}, current.Ops[:min(len(current.Ops), recentOps-1)]...)
	next := &Record{Key: current.Key, Version: current.Version, Seen: seen}
	written := []*Record{next}
	txn.Steps = []refstore.Step{current.remove()}
	if u.Twin != "" {
		txn.Steps = append(txn.Steps, refstore.Step{Key: refKey(repo, u.Twin)})
	}
	txn.Steps = append(txn.Steps, u.Also...)
	txn.Steps = append(txn.Steps, db.stepsOnTombstone(tombstone, current, u, now)...)

	if current.Exists() && u.leaves(current.Line) {
		former := *current
		former.Key, former.Version, former.Seen = pinKey(repo, ref, current.Line.ID), refstore.Absent, seen
		former.Kind, former.Time, former.Ops, former.LogTail = FormerLine, now, ops, nil
		forcedAway := u.Forced && u.Tip != current.Tip
		former.Discarded, former.Retiring = u.Tip.IsZero() || forcedAway, false
		former.ByRestore, former.Options = former.Discarded && u.Restore, u.Options
		txn.Steps, written = append(txn.Steps, former.put()), append(written, &former)
	}
	logTail := current.LogTail
	if u.Log != nil {
		pin := Record{Key: pinKey(repo, ref, line.NewID()), Kind: LogTail, Time: now}
		logTail, pin.LogTail = u.Log(now)
		if pin.LogTail != nil {
			txn.Steps = append(txn.Steps, pin.put())
		}
	}
	if u.Tip.IsZero() {
		return txn, written, nil
	}

	u.PendingPack.guard(&txn)
	built, err := db.buildLine(ctx, u, current, &txn)
	if err != nil {
		return txn, nil, err
	}
	next.Kind, next.Time, next.Ops, next.LogTail = Live, now, ops, logTail
	next.ByRestore = u.Restore
	if u.Tip == current.Tip {
		next.Time, next.ByRestore = current.Time, current.ByRestore // only its line is new
	}
	next.Tip, next.Peeled, next.Line = u.Tip, u.Peeled, built
	next.Pusher, next.Options, next.Owners = u.Pusher, u.Options, u.Owners
	next.Retiring = current.Retiring && current.has(built.Name)
	txn.Steps[0] = next.put()
	if !current.Exists() {
		// An absent key can recur, so a late duplicate of this transaction could bring a deleted ref
		// back with packs that are being reclaimed. The line's pin stops it, until the watermark does.
		txn.Steps = append(txn.Steps, refstore.Step{Key: pinKey(repo, ref, built.ID)})
		if err := db.guardNamesakes(ctx, u, &txn); err != nil {
			return txn, nil, err
		}
		txn.Steps = append(txn.Steps, refstore.Step{Key: marker.Key, Expect: marker.Version, Delete: marker.Kind == DirMarker})
		if err = db.checkUnmarked(ctx, marker); err == nil {
			var seen cluster.Epoch
			seen, err = db.claimDirectories(ctx, repo, ref)
			txn.Relies.Names = oldest(txn.Relies.Names, seen)
		}
	}
	return txn, written, err
}

// leaves reports whether an update takes its ref off a line, which then needs a pin.
func (u *Update) leaves(l *line.Line) bool { return u.Tip.IsZero() || u.Line.ID != l.ID }

// stamp returns the time for records that will be aged, and notes in txn what that relies on.
func (db *DB) stamp(ctx context.Context, txn *refstore.Txn) (now time.Time, err error) {
	now, txn.Relies.Clock, err = clock.Stamp(ctx, db.watermark.Load().Clock)
	if err != nil {
		return now, fmt.Errorf("%w: %w", refstore.ErrUnavailable, err)
	}
	return now, nil
}

// Enforce returns once no update can be applied that a catalog older than revision permitted, however long
// its sender has been paused or cut off.
func (db *DB) Enforce(ctx context.Context, revision int64) error {
	return db.store.Raise(ctx, refstore.Fence{Policy: revision})
}

// buildLine returns the line that an update leaves the ref with, and notes in txn what it relies on.
func (db *DB) buildLine(ctx context.Context, u Update, current *Record, txn *refstore.Txn) (*line.Line, error) {
	built := *u.Line
	built.Snapshot = line.Snapshot{}
	switch {
	case current.has(built.Name) && db.Ended(current.Line):
		return nil, ErrOutdated
	case current.has(built.Name):
		if err := current.Line.Intact(current.Line.Len()); err != nil {
			return nil, err
		}
		becameShared := current.Line.Shared() && current.Line.Rank != built.Rank
		if becameShared && !slices.Equal(current.Line.Bases, built.Bases) {
			return nil, ErrOutdated // it became shared, and may not be free to take these bases
		}
		built.Rank, built.Packs, built.Cold = max(built.Rank, current.Line.Rank), current.Line.Packs, current.Line.Cold
		built.Born, built.Snapshot = current.Line.Born, current.Line.Snapshot
	case u.PendingPack != nil:
		built.Born = u.PendingPack.at.Name.Epoch
	default:
		built.Born = db.epoch()
		txn.Relies.Packs = built.Born
	}
	for _, base := range built.Bases {
		if current.Exists() && !db.Ended(current.Line) {
			if named, _ := current.Line.Base(base.ID); named.Position >= base.Position {
				continue
			}
		}
		seen, err := db.borrow(ctx, current.Key.Repo, base)
		if errors.Is(err, ErrNoLine) {
			return nil, ErrOutdated
		} else if err != nil {
			return nil, asUnavailable(err)
		}
		txn.Relies.Lines = oldest(txn.Relies.Lines, seen)
	}
	if u.PendingPack == nil {
		return &built, nil
	}
	return built.Append(u.PendingPack.at, u.Positions), nil
}

func oldest(a, b cluster.Epoch) cluster.Epoch {
	if a == 0 {
		return b
	}
	return min(a, b)
}

// asUnavailable keeps the unknown outcome of a preparatory write from passing for that of an update.
func asUnavailable(err error) error {
	if errors.Is(err, refstore.ErrUnknown) {
		return fmt.Errorf("%w: %s", refstore.ErrUnavailable, err.Error())
	}
	return err
}

// swap sends a transaction once. On a conflict it returns the records that it met.
func (db *DB) swap(ctx context.Context, txn refstore.Txn) (refstore.Version, []*Record, error) {
	seen := db.epoch()
	version, err := db.store.Swap(ctx, txn)
	if err == nil {
		return version, nil, nil
	}
	if fenced, ok := errors.AsType[*refstore.FencedError](err); ok {
		db.watermark.Store(&fenced.Watermark)
	}
	conflict, ok := errors.AsType[*refstore.ConflictError](err)
	if !ok {
		return 0, nil, err
	}
	found := make([]*Record, len(conflict.Current))
	for i, e := range conflict.Current {
		e.Key = txn.Steps[i].Key
		r, err := Decode(e)
		if err != nil {
			return 0, nil, err
		}
		r.Seen, found[i] = seen, r
	}
	return 0, found, err
}

// retryable reports whether a swap that is safe to repeat should be built and sent again.
func retryable(err error) bool {
	return isConflict(err) || errors.Is(err, refstore.ErrUnknown)
}

func isConflict(err error) bool {
	_, is := errors.AsType[*refstore.ConflictError](err)
	return is
}
