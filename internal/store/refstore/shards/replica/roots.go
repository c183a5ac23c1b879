package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/tables"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/cores"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// linesAtOnce bounds the lines whose packs a member has open, which may be in a bucket.
	linesAtOnce = 64
	// A follower with a backlog reads linesPerCoreSecond while its shard takes writes. That is about an eighth of its cores.
	linesPerCoreSecond = 1000
	// retryLineAfter is the rest of a line that could not be read. It holds up no other.
	retryLineAfter = time.Second
	// A query waits so long for the lines that were queued before it. Then it leaves those to its caller.
	unreadPatience = 100 * time.Millisecond
	// An answer has about maxMatches, and at least minMatches of each prefix that has so many (I7).
	maxMatches, minMatches = 4096, 32
	// maxQueueRows bounds the places in the queue, of any repository, that a query looks at (I7).
	maxQueueRows = 8192
)

// maxUnread bounds the lines that an answer leaves to its caller, and queuePage those that are begun under one snapshot (I7).
var maxUnread, queuePage = limit.Of(256, 16), limit.Of(1024, 3)

type lineKey struct {
	repo cluster.RepoID
	id   refstore.LineID
}

// lineReader works through the queue of a member's table of commits.
type lineReader struct {
	*replica
	db      *tables.DB
	places  *semaphore.Weighted
	pace    *rate.Limiter
	running sync.WaitGroup
	// busy has the keys of the lines that are being read, or rest after a failure.
	busy sync.Map
}

// lineJob is a line's places in the queue, and the entry that then held it.
type lineJob struct {
	places []tables.Queued
	holder *refstore.Entry
}

// readLines works through the queue each time that it is woken, until ctx ends.
func (r *replica) readLines(ctx context.Context, db *tables.DB) {
	l := &lineReader{replica: r, db: db, places: semaphore.NewWeighted(linesAtOnce)}
	l.pace = rate.NewLimiter(rate.Limit(linesPerCoreSecond*cores.Count), linesAtOnce)
	defer l.running.Wait()
	for {
		select {
		case <-r.derived.wake:
			_ = l.startQueued(ctx) // Whoever wakes it next meets the same failure.
		case <-ctx.Done():
			return
		}
	}
}

// startQueued brings the tables up to date, and begins to read each line that is then in the queue.
func (l *lineReader) startQueued(ctx context.Context) error {
	var last *tables.Queued
	var until uint64
	var rev int64
	for more := true; more; {
		jobs := map[lineKey]*lineJob{}
		more = false
		isWritten := false
		err := l.withTables(ctx, func(v snapshot, view *tables.View) error {
			until, isWritten, rev = cmp.Or(until, view.Cursor.Step), rev != 0 && v.rev != rev, v.rev
			for q := range view.Queue(last) {
				if more = len(jobs) == queuePage; more || q.Step > until {
					break
				}
				key := lineKey{q.Repo, q.ID}
				if _, isBusy := l.busy.Load(key); !isBusy {
					jobs[key] = cmp.Or(jobs[key], new(lineJob))
					jobs[key].places = append(jobs[key].places, q)
				}
				last = &q
			}
			return readHolders(v, view, jobs)
		})
		if err != nil || l.db.IsFull() {
			return err
		}
		givesWay := more && isWritten && l.etcd.LeaderID() != l.etcd.ID()
		for key, job := range jobs {
			if givesWay && l.pace.Wait(ctx) != nil {
				return ctx.Err()
			}
			if err := l.places.Acquire(ctx, 1); err != nil {
				return err
			}
			l.busy.Store(key, nil)
			l.running.Go(func() { l.read(ctx, key, job) })
		}
		if more && !l.derived.built.Load() {
			admit.Yield(ctx)
		}
	}
	return nil
}

func readHolders(v snapshot, view *tables.View, jobs map[lineKey]*lineJob) (err error) {
	for _, job := range jobs {
		if job.holder, err = view.Holder(job.places[0], v.state); err != nil {
			return err
		}
	}
	return nil
}

func (l *lineReader) read(ctx context.Context, key lineKey, job *lineJob) {
	defer l.places.Release(1)
	tableLines.Inc()
	err := panics.Guard(func() error { return l.db.Read(ctx, job.places, job.holder) })
	background.NoteOf(ctx, "read_commits", fmt.Sprintf("%s in repository %d", job.places[0].Ref, key.repo), err)
	if err != nil {
		time.AfterFunc(retryLineAfter, func() { l.busy.Delete(key) })
		return
	}
	l.busy.Delete(key)
}

func (d *derived) wakeUp() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// serveRoots answers from the table of commits. The page is Behind if that has too much still to read for the answer to be whole.
func (r *replica) serveRoots(ctx context.Context, in []byte, out *proto.Response) error {
	var req proto.RootRequest
	if err := message.Decode(in, req.Fields); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proto.WatchPoll)
	defer cancel()
	page := &proto.Page{Behind: true}
	var asked uint64
	began := time.Now()
	for pause := time.Duration(0); wait.For(ctx, pause); pause = 2*pause + time.Millisecond {
		err := r.withTables(ctx, func(v snapshot, view *tables.View) error {
			asked = cmp.Or(asked, view.Cursor.Step)
			unread, oldest, isAll := unreadLines(view, req.RootQuery)
			if isAll && oldest > asked || time.Since(began) >= unreadPatience {
				page = findRoots(view, req.RootQuery)
				page.Slots, page.Roots.Unread, page.Behind = v.table.Owned, unread, !isAll
				cancel()
			}
			return nil
		})
		if err != nil && !errors.Is(err, errDeriving) {
			return err
		}
		r.derived.wakeUp()
	}
	out.SetPage(page)
	return nil
}

// unreadLines returns the queued lines that matter to a query, and the step of the oldest, unless there are too many.
func unreadLines(view *tables.View, query refstore.RootQuery) (lines []refstore.Line, oldest uint64, isAll bool) {
	seen, rows, oldest := map[refstore.LineID]bool{}, 0, view.Cursor.Step+1
	for q := range view.Queue(nil) {
		matters := q.Repo == query.Repo && (query.Of == "" || q.Ref == query.Of)
		if matters && !seen[q.ID] {
			lines, seen[q.ID], oldest = append(lines, q.Line), true, min(oldest, q.Step)
		}
		if rows++; rows > maxQueueRows || len(lines) > maxUnread {
			return nil, 0, false
		}
	}
	return lines, oldest, true
}

func findRoots(view *tables.View, q refstore.RootQuery) *proto.Page {
	page := new(proto.Page)
	for _, prefix := range q.Prefixes {
		matches, more := view.Find(q, prefix, max(maxMatches/len(q.Prefixes), minMatches))
		page.Roots.Matches, page.Crowded = append(page.Roots.Matches, matches...), page.Crowded || more
	}
	return page
}
