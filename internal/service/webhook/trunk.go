package webhook

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/service/browse"
	"coppice.dev/coppice/internal/support/wire"
)

// trunkPatience is how long another ref's event waits for trunk's shard. It then goes by this node's copy, and is marked as truncated.
const trunkPatience = 3 * time.Second

// borrowedBy returns the detail of a push: how much of other lines its ref then had. What it borrowed from trunk was
// trunk's. The rest may have been too, since the push may have gone by a stale copy of trunk.
func borrowedBy(l *line.Line) string {
	var borrowed line.Frontier
	for _, base := range l.Bases {
		borrowed = borrowed.With(base.ID, base.Position)
	}
	var w wire.Writer
	borrowed.Encode(&w)
	return string(w)
}

// trunkOf returns the record of the ref that was trunk at the time of a push, or else the present trunk's.
// It spares trunk's shard for the commonest push, which adds one commit of its own.
func (w *walk) trunkOf(ctx context.Context, r *objectdb.Reader, pushed time.Time, isCommonest bool) (*refdb.Record, error) {
	ref := r.Repo.TrunkAt(pushed)
	isFormer := ref != r.Repo.Trunk
	if !isCommonest || isFormer {
		soon, cancel := context.WithTimeout(ctx, trunkPatience)
		defer cancel()
		trunk, err := r.RefDB.Read(soon, r.Repo.ID, ref)
		if err == nil && (trunk.Exists() || !isFormer) {
			return trunk, nil
		}
		w.Truncated = true
	}
	return r.RefDB.RecentTrunk(ctx, r.Repo)
}

// comingTrunk returns the record of another branch that is about to be the first trunk, or else unborn. A push chooses trunk
// only as it ends, and its events may be sent sooner. Its own updates name its choice, and any other goes by the usual names.
func (w *walk) comingTrunk(ctx context.Context, r *objectdb.Reader, unborn *refdb.Record) *refdb.Record {
	ctx, cancel := context.WithTimeout(ctx, trunkPatience)
	defer cancel()
	candidates := r.Repo.AwaitedTrunks()
	if w.chosenTrunk != "" {
		candidates = []string{w.chosenTrunk}
	}
	for _, ref := range candidates {
		if ref == w.Ref {
			break
		}
		record, err := r.RefDB.Read(ctx, r.Repo.ID, ref)
		if err != nil {
			w.Truncated = true
			break
		}
		if record.Exists() {
			return record
		}
	}
	return unborn
}

func (w *walk) readTrunk(ctx context.Context, r *objectdb.Reader, pushed time.Time, isCommonest bool) error {
	trunk, err := w.trunkOf(ctx, r, pushed, isCommonest)
	if err == nil && !trunk.Exists() {
		trunk = w.comingTrunk(ctx, r, trunk)
	}
	if err != nil || !trunk.Exists() {
		return err
	}
	w.trunkThen = sync.OnceValues(func() (then objectdb.Root, _ error) {
		id, err := tipAt(ctx, r, trunk, pushed)
		if !id.IsZero() {
			then, err = browse.Root(ctx, r, id)
		}
		if _, isGap := errors.AsType[*reflog.GapError](err); isGap || errors.Is(err, browse.ErrNotFound) {
			return objectdb.Root{}, nil
		}
		return then, err
	})
	w.trunk, err = r.TipRoot(ctx, trunk)
	return err
}

// tipAt returns where a ref was at some time, or zero if its log does not say.
func tipAt(ctx context.Context, r *objectdb.Reader, record *refdb.Record, at time.Time) (object.ID, error) {
	if record.Time.Before(at) {
		return record.Tip, nil
	}
	for _, e := range slices.Backward(reflog.Carried(record)) {
		if e.Time.Before(at) {
			return e.New, nil
		}
	}
	log, err := reflog.Read(ctx, r.Store, r.Repo, record.Ref(), at, 1)
	if err != nil || len(log) == 0 {
		return object.ID{}, err
	}
	return log[0].New, nil
}

// cameFromTrunk reports whether trunk had a commit at the time of the push. With no ref log it goes by what the ref borrowed, or
// for an event of release 0.3 by trunk as it is now.
func (w *walk) cameFromTrunk(ctx context.Context, root objectdb.Root) (bool, error) {
	if has, err := reaches(ctx, w.trunk, root); !has || err != nil {
		return false, err
	}
	isBorrowed := w.borrowed != "" && line.DecodeFrontier(wire.NewReader([]byte(w.borrowed))).Includes(root.Mark())
	if isBorrowed && root.Line.ID == w.trunk.Line.ID {
		return true, nil
	}
	then, err := w.trunkThen()
	if then.ID.IsZero() || err != nil {
		inDoubt := isBorrowed || w.trunkUnread // What was some other ref's, trunk may have taken only since.
		w.Truncated = w.Truncated || inDoubt
		return w.borrowed == "" || inDoubt, err
	}
	return then.Reaches(ctx, root)
}
