// Package background keeps account of the work that no client waits for. Such work is tried again when it fails,
// so a failure that lasts would go unseen. Each task says here how every attempt ended, and the tasks that keep
// failing are named by `coppice status` and by an alert.
package background

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/support/process"
)

const (
	// A task keeps failing once it has failed minFailures times in a row, over at least minDuration.
	minFailures, minDuration = 3, time.Minute
	// forgetAfter is longer than any task rests between attempts.
	forgetAfter = 6 * time.Hour
	// maxStreaks bounds the failures that are remembered (I7).
	maxStreaks = 1024
)

// Failure is a run of failed attempts, with no success since.
type Failure struct {
	Task string `json:"task"`
	// Subject is what the task was working on, if its other subjects fail or succeed by themselves.
	Subject string    `json:"subject,omitempty"`
	Count   int       `json:"count"`
	First   time.Time `json:"first"`
	Last    time.Time `json:"last"`
	// Error is the last attempt's.
	Error string `json:"error"`

	// relieved is set once the task is no longer this node's.
	relieved *atomic.Bool
}

type dutyKey struct{}

// Duty marks the context of work that is this node's only until that ends, as a leader's is. Its failures are then forgotten,
// since the success that would end them will be another node's.
func Duty(ctx context.Context) context.Context {
	relieved := new(atomic.Bool)
	context.AfterFunc(ctx, func() { relieved.Store(true) })
	return context.WithValue(ctx, dutyKey{}, relieved)
}

func (f Failure) isRelieved() bool { return f.relieved != nil && f.relieved.Load() }

// lasts reports whether the task keeps failing. Some work is never needed again, so no success ends its failures.
// They stop counting once the task has been quiet for as long as they went on.
func (f Failure) lasts(now time.Time) bool {
	duration := f.Last.Sub(f.First)
	return f.Count >= minFailures && duration >= max(minDuration, now.Sub(f.Last))
}

type key struct{ task, subject string }

var (
	mu         sync.Mutex
	ownStreaks process.Var[map[key]Failure]
	// complaints keeps an outage, in which every task fails, from flooding the log.
	complaints = rate.NewLimiter(rate.Every(5*time.Second), 5)
)

// lockedStreaks needs mu.
func lockedStreaks() map[key]Failure {
	streaks := ownStreaks.Get()
	if *streaks == nil {
		*streaks = map[key]Failure{}
	}
	return *streaks
}

// Note records how an attempt at a task ended, unless ctx cut it short.
func Note(ctx context.Context, task string, err error) { NoteOf(ctx, task, "", err) }

// NoteOf is Note for one subject of a task, such as a ref, whose failures the others' successes must not hide.
func NoteOf(ctx context.Context, task, subject string, err error) {
	if ctx.Err() != nil {
		return
	}
	if err != nil && complaints.Allow() {
		slog.WarnContext(ctx, "background work failed, and will be tried again", "task", task, "subject", subject, "error", err)
	}
	mu.Lock()
	defer mu.Unlock()
	streaks := lockedStreaks()
	k, now := key{task, subject}, time.Now()
	if err == nil {
		delete(streaks, k)
		return
	}
	f, known := streaks[k]
	if !known && len(streaks) >= maxStreaks {
		quietest := slices.MinFunc(slices.Collect(maps.Values(streaks)), func(a, b Failure) int { return a.Last.Compare(b.Last) })
		delete(streaks, key{quietest.Task, quietest.Subject})
	}
	if now.Sub(f.Last) > forgetAfter || f.isRelieved() {
		f = Failure{Task: task, Subject: subject, First: now}
	}
	f.Count, f.Last, f.Error = f.Count+1, now, fmt.Sprintf("%.500v", err)
	f.relieved, _ = ctx.Value(dutyKey{}).(*atomic.Bool)
	streaks[k] = f
}

// Failing returns the tasks of this process that keep failing, the longest first.
func Failing() (failing []Failure) {
	mu.Lock()
	defer mu.Unlock()
	now := time.Now()
	for _, f := range lockedStreaks() {
		if f.lasts(now) && !f.isRelieved() {
			failing = append(failing, f)
		}
	}
	slices.SortFunc(failing, func(a, b Failure) int { return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Task, b.Task)) })
	return failing
}
