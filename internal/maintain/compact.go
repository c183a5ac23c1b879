package maintain

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/lfsdb"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/wait"
)

// How many lines a worker rewrites at a time, from each queue. They are few so that pushes come first.
const (
	smallCompactors = 4
	largeCompactors = 2
	bulkRewriters   = 2
	// A cold line's time goes in waiting for the bucket's marker, for up to two seconds in a large cluster. So those
	// rewrites are bounded by their rate, and many share each renewal.
	coldRewriters, coldPerSecond = 32, 20
)

// A line has bulk if it has bulkBytes or more on the nodes.
const bulkBytes = 1 << 20

// rewriteTask is a rewrite that a line is due. The zero one is nothing to do.
type rewriteTask struct {
	run []line.Pack
	to  packstore.Store
	// compress says that run is one pack to compress for keeps, and trim that it is the one in which the
	// line was cut. Otherwise its entries are copied.
	compress, trim bool
	// snapshot says that the line's snapshot is due, and not its packs.
	snapshot bool
}

// rewriteQueue is the lines that wait for one kind of rewrite.
type rewriteQueue struct {
	*queue
	name  string
	width int
	due   func(*refdb.Record) rewriteTask
}

func newRewriteQueue(name string, width int, due func(*refdb.Record) rewriteTask) *rewriteQueue {
	return &rewriteQueue{newQueue(name), name, width, due}
}

func (w *Worker) rewriteQueues() [5]*rewriteQueue {
	return [...]*rewriteQueue{w.small, w.large, w.cold, w.bulk, w.snapshots}
}

// lasting reports whether a record has a line that is not about to be reclaimed.
func lasting(r *refdb.Record) bool {
	mayLend := r.Kind == refdb.FormerLine && r.Line.Shared() && !r.Retiring
	return r.Exists() || r.Kind == refdb.LFSFile || mayLend
}

func (q *rewriteQueue) wants(r *refdb.Record) bool {
	if !lasting(r) {
		return false
	}
	task := q.due(r)
	return len(task.run) > 0 || task.snapshot
}

// queueFor returns which of rewriteQueues is the first to have something to do for a line, or -1.
func (w *Worker) queueFor(r *refdb.Record) int {
	queues := w.rewriteQueues()
	return slices.IndexFunc(queues[:], func(q *rewriteQueue) bool { return q.wants(r) })
}

// tend does one rewrite of a line, and reports whether the queue has more to do for it.
func (w *Worker) tend(ctx context.Context, q *rewriteQueue, key lineKey) (again bool) {
	brief, cancel := context.WithTimeout(ctx, callTimeout)
	r, err := w.ObjectDB.RefDB.Line(brief, key.repo, key.Name)
	cancel()
	if err != nil {
		noteOf(ctx, q.name, key.Ref, err)
		return false
	}
	w.refer(q, r)
	if !q.wants(r) {
		return false
	}
	ctx, spending := budget.StartTask(ctx, "rewrite", budget.Upkeep)
	defer spending.End()
	task := q.due(r)
	if task.snapshot {
		w.tendSnapshot(ctx, r)
		return false
	}
	if q == w.cold && w.coldPace.Wait(ctx) != nil {
		return false
	}
	r, err = w.rewrite(ctx, r, task)
	noteOf(ctx, q.name, key.Ref, err)
	if err != nil {
		if q != w.small && !overtaken(err) {
			wait.For(ctx, w.pace().tick()) // or each push would start it again, for as long as the bucket is down
		}
		return false
	}
	rewrittenBytes.WithLabelValues(q.name).Add(float64(line.Size(task.run)))
	w.refer(q, r)
	return q.wants(r)
}

// refer hands a line to the other queues that have something to do for it.
func (w *Worker) refer(from *rewriteQueue, r *refdb.Record) {
	for _, q := range w.rewriteQueues() {
		if q != from && q.wants(r) {
			q.add(lineKey{r.Key.Repo, r.Line.Name})
		}
	}
}

func (w *Worker) rewrite(ctx context.Context, r *refdb.Record, task rewriteTask) (*refdb.Record, error) {
	if r.Kind == refdb.LFSFile {
		return lfsdb.Rewrite(ctx, w.ObjectDB, r.Line.Name, task.run[0], task.run[0].Location, task.to)
	}
	if task.compress {
		return w.compress(ctx, r, task.run[0], task.to)
	}
	if task.trim {
		return w.trim(ctx, r, task)
	}
	return w.ObjectDB.Compact(ctx, r.Line.Name, task.run, task.to)
}

// compactable leaves out the packs that cannot be read, so that the newer ones are still compacted.
func (w *Worker) compactable(l *line.Line) *line.Line {
	return l.Newest(w.Bucket != nil && !w.bucketWorks())
}

func (w *Worker) smallTask(r *refdb.Record) rewriteTask {
	return rewriteTask{run: w.compactable(r.Line).SmallCompaction(), to: w.ObjectDB.Packs}
}

func (w *Worker) largeTask(r *refdb.Record) rewriteTask {
	if l := r.Line; l.Hidden > 0 {
		task := rewriteTask{run: l.Packs[len(l.Packs)-1:], to: w.ObjectDB.Packs, trim: true}
		if task.run[0].InBucket() {
			task.to = w.archive()
		}
		return task
	}
	l := w.compactable(r.Line)
	run := l.LargeCompaction()
	if run == nil {
		run = w.oversized(l)
	}
	return rewriteTask{run: run, to: w.archive()}
}

// oversized returns a pack that was stored whole before there were extents, and is larger than one, if there are more nodes
// to spread it over. The old copies stay for a grace period, so a line divides only one such pack in each.
func (w *Worker) oversized(l *line.Line) (run []line.Pack) {
	for i, k := range l.Packs {
		switch {
		case k.Size <= packstore.MaxExtentBytes || k.InBucket():
		case k.Extents == nil:
			run = l.Packs[i : i+1]
		case w.age(k.Name.Epoch) < w.pace().grace:
			return nil
		}
	}
	if state := w.Catalog.State(); run == nil || len(state.PackNodes()) <= state.Replicas {
		return nil
	}
	return run
}

// An upload takes about as long however small it is, so a great many small lines may be waiting for theirs. The few
// lines that hold most of the bytes have a queue of their own, for which bulkTask takes them from coldTask.
func (w *Worker) coldTask(r *refdb.Record) rewriteTask {
	if hasBulk(r.Line) {
		return rewriteTask{}
	}
	return w.agedTask(r)
}

func (w *Worker) bulkTask(r *refdb.Record) rewriteTask {
	if !hasBulk(r.Line) {
		return rewriteTask{}
	}
	return w.agedTask(r)
}

func hasBulk(l *line.Line) bool {
	var onNodes int64
	for _, k := range l.Packs {
		if !k.InBucket() {
			onNodes += k.Size
		}
	}
	return onNodes >= bulkBytes
}

// agedTask deals with what has stayed as it is for a grace period. It compresses the large tier of a
// shared line, oldest pack first. It moves to the bucket each pack of a large tier, and a small tier as a whole.
func (w *Worker) agedTask(r *refdb.Record) rewriteTask {
	l, grace := w.compactable(r.Line), w.pace().grace
	if l.Hidden > 0 || l.LargeCompaction() != nil {
		return rewriteTask{} // which would overtake this
	}
	if r.Kind == refdb.FormerLine && clock.Since(r.Time) < 2*grace {
		return rewriteTask{} // It may be about to be cut, and the packs that this replaced would outlast that.
	}
	for i, k := range l.LargeTier() {
		compress := l.Shared() && k.Last > l.Cold && k.Size <= maxColdPackBytes
		if !compress && (!w.bucketWorks() || k.InBucket()) {
			continue
		}
		if w.age(k.Name.Epoch) < grace {
			return rewriteTask{}
		}
		return rewriteTask{run: l.Packs[i : i+1], to: w.archive(), compress: compress}
	}
	if w.bucketWorks() && clock.Since(r.Time) >= grace {
		small := l.SmallTier()
		if first := slices.IndexFunc(small, func(k line.Pack) bool { return !k.InBucket() }); first >= 0 {
			return rewriteTask{run: small[first:], to: w.Bucket}
		}
	}
	return rewriteTask{}
}

// archive is where bulk history goes.
func (w *Worker) archive() packstore.Store {
	if w.bucketWorks() {
		return w.Bucket
	}
	return w.ObjectDB.Packs
}
