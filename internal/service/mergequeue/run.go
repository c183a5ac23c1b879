package mergequeue

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/panics"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	// A shard is searched for queues every searchEvery while a rule may give it one. Changes outlast their rule, so any
	// other shard is searched too, every searchAnywayEvery.
	searchEvery, searchAnywayEvery = 500 * time.Millisecond, time.Minute
	// A queue rests between rounds, for longer while nothing happens.
	minRest, maxRest = 50 * time.Millisecond, 500 * time.Millisecond
	// roundsAtOnce bounds the work on one shard's queues, and roundWithin one round (I7).
	roundsAtOnce, roundWithin = 8, 5 * time.Minute

	checkedTask = "checked_queue"
)

// RunChecked runs the checked queues of the branches in one shard, until ctx ends.
func (l *Lander) RunChecked(ctx context.Context, refs refstore.Store, shard cluster.ShardID) {
	var running panics.WaitGroup
	defer running.Wait()
	var open sync.Map
	turns := make(chan struct{}, roundsAtOnce)
	start := func(e refstore.Entry) error {
		branch := e.Key
		branch.Name, _, _ = strings.Cut(branch.Name, "\x00")
		if _, has := open.LoadOrStore(branch, nil); !has {
			running.Go(func() {
				defer open.Delete(branch)
				l.runQueue(ctx, branch, turns)
			})
		}
		return nil
	}
	var due time.Time
	for ok := true; ok; ok = wait.For(ctx, searchEvery) {
		expected := mayHaveQueues(l.config.Catalog.State(), shard)
		if !expected && time.Now().Before(due) {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, stalledAfter)
		_, err := refs.ScanShard(brief, shard, refstore.KindQueued, start)
		cancel()
		background.Note(ctx, checkedTask, err)
		due = time.Now()
		if !expected && err == nil {
			due = due.Add(searchAnywayEvery)
		}
	}
}

// mayHaveQueues reports whether some rule requires checks of a branch that is, or may be, in a shard.
func mayHaveQueues(state *cluster.State, shard cluster.ShardID) bool {
	for repo := range state.Repos.All() {
		for _, rule := range repo.Rules {
			if len(rule.Checks) == 0 {
				continue
			}
			branch := refstore.Key{Repo: repo.ID, Name: string(rule.Refs)}
			if strings.Contains(branch.Name, "*") || state.Owners[branch.Slot()] == shard {
				return true
			}
		}
	}
	return false
}

// runQueue does rounds until the queue is empty, or its slot has moved to another shard.
func (l *Lander) runQueue(ctx context.Context, branch refstore.Key, turns chan struct{}) {
	defer l.backlogs.forget(refstore.Key{Repo: branch.Repo, Name: branch.Name})
	defer l.recollections.Delete(refstore.Key{Repo: branch.Repo, Name: branch.Name})
	shardNow := func() cluster.ShardID { return l.config.Catalog.State().Owners[branch.Slot()] }
	for shard, rest := shardNow(), time.Duration(0); wait.For(ctx, rest) && shardNow() == shard; {
		acted, err := l.tendInTurn(ctx, branch, turns)
		closed := errors.Is(err, errClosed)
		if closed || checks.IsConflict(err) {
			err = nil
		}
		background.NoteOf(ctx, checkedTask, branch.Name, err)
		if closed {
			return
		}
		rest = min(max(2*rest, minRest), maxRest)
		if acted && err == nil {
			rest = minRest
		}
	}
}

func (l *Lander) tendInTurn(ctx context.Context, branch refstore.Key, turns chan struct{}) (acted bool, err error) {
	turns <- struct{}{}
	defer func() { <-turns }()
	defer panics.Catch(&err)
	ctx, cancel := context.WithTimeout(ctx, roundWithin)
	defer cancel()
	return l.tend(ctx, branch.Repo, branch.Name)
}
