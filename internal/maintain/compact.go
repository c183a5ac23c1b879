package maintain

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/wait"
)

// How many lines a worker rewrites at a time, in each lane. They are few so that pushes come first.
const (
	tailMergers = 4
	headMergers = 2
	settlers    = 2
)

// chore is a rewrite that a line is due. One with no run is nothing to do.
type chore struct {
	run []line.Pack
	to  packstore.Store
	// compress says that run is one pack to compress for keeps, and trim that it is the one in which the
	// line was cut. Otherwise its entries are copied.
	compress, trim bool
}

// lane is the lines that wait for one kind of chore.
type lane struct {
	*queue
	name  string
	width int
	due   func(*refdb.Record) chore
}

func newLane(name string, width int, due func(*refdb.Record) chore) *lane {
	return &lane{newQueue(name), name, width, due}
}

func (w *Worker) lanes() [3]*lane { return [...]*lane{w.tails, w.heads, w.settling} }

// lasting reports whether a record has a line that is not about to be reclaimed.
func lasting(r *refdb.Record) bool {
	return r.Exists() || r.Kind == refdb.FormerLine && r.Line.Shared() && !r.Retiring
}

func (l *lane) wants(r *refdb.Record) bool { return lasting(r) && len(l.due(r).run) > 0 }

func (w *Worker) hasChores(r *refdb.Record) bool {
	return w.tails.wants(r) || w.heads.wants(r) || w.settling.wants(r)
}

// tend does one chore for a line, and reports whether the lane has more to do for it.
func (w *Worker) tend(ctx context.Context, l *lane, key lineKey) (again bool) {
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	r, err := w.ObjectDB.RefDB.Line(brief, key.repo, key.Name)
	cancel()
	if err != nil {
		note(ctx, l.name, err)
		return false
	}
	w.refer(l, r)
	if !l.wants(r) {
		return false
	}
	c := l.due(r)
	r, err = w.rewrite(ctx, r, c)
	note(ctx, l.name, err)
	if err != nil {
		if l != w.tails && !overtaken(err) {
			wait.For(ctx, w.pace().tick()) // or each push would start it again, for as long as the bucket is down
		}
		return false
	}
	rewrittenBytes.WithLabelValues(l.name).Add(float64(line.Size(c.run)))
	w.refer(l, r)
	return l.wants(r)
}

// refer hands a line to the other lanes that have something to do for it.
func (w *Worker) refer(from *lane, r *refdb.Record) {
	for _, l := range w.lanes() {
		if l != from && l.wants(r) {
			l.add(lineKey{r.Key.Repo, r.Line.Name})
		}
	}
}

func (w *Worker) rewrite(ctx context.Context, r *refdb.Record, c chore) (*refdb.Record, error) {
	if c.compress {
		return w.compress(ctx, r, c.run[0], c.to)
	}
	if c.trim {
		return w.trim(ctx, r, c)
	}
	return w.ObjectDB.Compact(ctx, r.Line.Name, c.run, c.to)
}

// mergeable leaves out the packs that cannot be read, so that the newer ones are still merged.
func (w *Worker) mergeable(l *line.Line) *line.Line {
	return l.Newest(w.Bucket != nil && !w.bucketWorks())
}

func (w *Worker) tailChore(r *refdb.Record) chore {
	return chore{run: w.mergeable(r.Line).SmallCompaction(), to: w.ObjectDB.Packs}
}

func (w *Worker) headChore(r *refdb.Record) chore {
	if l := r.Line; l.Hidden > 0 {
		c := chore{run: l.Packs[len(l.Packs)-1:], to: w.ObjectDB.Packs, trim: true}
		if c.run[0].InBucket() {
			c.to = w.archive()
		}
		return c
	}
	return chore{run: w.mergeable(r.Line).LargeCompaction(), to: w.archive()}
}

// settleChore deals with what has stayed as it is for a grace period. It compresses the head of a
// shared line, oldest pack first. It moves to the bucket each pack of a head, and a tail as a whole.
func (w *Worker) settleChore(r *refdb.Record) chore {
	l, grace := w.mergeable(r.Line), w.pace().grace
	if l.Hidden > 0 || l.LargeCompaction() != nil {
		return chore{} // which would overtake this
	}
	if !r.Exists() && clock.Since(r.Time) < 2*grace {
		return chore{} // It may be about to be cut, and the packs that this replaced would outlast that.
	}
	for i, k := range l.LargeTier() {
		compress := l.Shared() && k.Last > l.Cold && k.Size <= maxColdPackBytes
		if !compress && (!w.bucketWorks() || k.InBucket()) {
			continue
		}
		if w.age(k.Name.Epoch) < grace {
			return chore{}
		}
		return chore{run: l.Packs[i : i+1], to: w.archive(), compress: compress}
	}
	if tail := l.SmallTier(); w.bucketWorks() && clock.Since(r.Time) >= grace {
		if first := slices.IndexFunc(tail, func(k line.Pack) bool { return !k.InBucket() }); first >= 0 {
			return chore{run: tail[first:], to: w.Bucket}
		}
	}
	return chore{}
}

// archive is where bulk history goes.
func (w *Worker) archive() packstore.Store {
	if w.bucketWorks() {
		return w.Bucket
	}
	return w.ObjectDB.Packs
}
