package refstore

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// maxBacklogBytes bounds a Backlog (I7), give or take one batch. A job counts as jobBytes beside its own.
	maxBacklogBytes, jobBytes = 32 << 20, 256
	// jobsAtOnce bounds the jobs that are tried for the first time, and apart from those the ones that have failed.
	jobsAtOnce    = 32
	retryJobEvery = time.Second
)

// A Backlog is work that a Consumer still owes for batches that it has taken. The feed reads on meanwhile, but its cursor
// passes a batch only once that work is done. So a crash loses none of it, and a part that fails holds up no other.
//
// Jobs wait in queues. Those of one queue run in order, each until it succeeds.
type Backlog struct {
	// Changed is signalled when a job has succeeded or failed.
	Changed chan struct{}

	firstTries, retries *semaphore.Weighted
	running             sync.WaitGroup

	mu           sync.Mutex
	queues       map[any][]*job
	added, bytes int
}

type job struct {
	// after is how many were added before it.
	after, bytes int
	work         func(context.Context) error
	failure      error
}

// NewBacklog returns an empty one.
func NewBacklog() *Backlog {
	return &Backlog{
		Changed: make(chan struct{}, 1), queues: map[any][]*job{},
		firstTries: semaphore.NewWeighted(jobsAtOnce), retries: semaphore.NewWeighted(jobsAtOnce),
	}
}

// Add puts a job, which holds some memory, at the end of a queue. It needs the context that Take was given.
// A nil Backlog does the work at once, and only then can Add fail.
func (b *Backlog) Add(ctx context.Context, queue any, bytes int, work func(context.Context) error) error {
	if b == nil {
		return work(ctx)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	j := &job{after: b.added, bytes: jobBytes + bytes, work: work}
	b.queues[queue], b.added, b.bytes = append(b.queues[queue], j), b.added+1, b.bytes+j.bytes
	if len(b.queues[queue]) == 1 {
		b.running.Go(func() { b.run(ctx, queue, j) })
	}
	return nil
}

// run empties a queue, from its first job.
func (b *Backlog) run(ctx context.Context, queue any, j *job) {
	for places := b.firstTries; j != nil && places.Acquire(ctx, 1) == nil; {
		err := panics.Guard(func() error { return j.work(ctx) })
		places.Release(1)
		j, places = b.note(queue, err), b.firstTries
		select {
		case b.Changed <- struct{}{}:
		default:
		}
		if err != nil {
			places = b.retries
			wait.For(ctx, retryJobEvery)
		}
	}
}

// note takes the outcome of a queue's first job, and returns the one to run next.
func (b *Backlog) note(queue any, err error) *job {
	b.mu.Lock()
	defer b.mu.Unlock()
	jobs := b.queues[queue]
	if err != nil {
		jobs[0].failure = errors.New(err.Error()) // It may be another shard's, and must not pass for this one's.
		return jobs[0]
	}
	b.bytes -= jobs[0].bytes
	if len(jobs) == 1 {
		delete(b.queues, queue)
		return nil
	}
	jobs[0], b.queues[queue] = nil, jobs[1:]
	return jobs[1]
}

// Progress returns how many jobs have been added, how many of the first are all done, and why some other is not.
func (b *Backlog) Progress() (added, done int, failure error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	done = b.added
	for _, jobs := range b.queues {
		done, failure = min(done, jobs[0].after), cmp.Or(failure, jobs[0].failure)
	}
	return b.added, done, failure
}

// IsFull reports whether the feed must stop reading ahead.
func (b *Backlog) IsFull() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes >= maxBacklogBytes
}

// Wait returns once no job runs. Their context must have ended.
func (b *Backlog) Wait() { b.running.Wait() }
