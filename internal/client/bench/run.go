// Package bench is a load generator for any Git server that speaks smart HTTP or SSH.
//
// It is an open loop: pushes fall due at random whatever the server does, each is timed from when it
// was due, and an error counts as a miss. It sends what stock Git would send, given what the server
// advertised, and it checks every answer.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/report"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/support/wait"
)

// run is the state that the simulated users share.
type run struct {
	Config
	name   string // keeps this run's users and branches apart from any other's
	corpus *synth.Corpus
	trunk  *mirror
	tips   sync.Map // the trunk position under each live branch's tip, by id
	tokens sync.Map // of those users who have their own, by name

	day day
	// latest is the last push to a branch that was acknowledged.
	latest atomic.Pointer[gain]

	users, landers *crowd
	gits           *gitFolder
	sandboxes      *sandboxes

	start, measured, end time.Time
	record               *report.Recorder
	pending              sync.WaitGroup
	commands             atomic.Int64 // that were launched, and have not ended
	inTurn               bool         // for a Player
}

var errTooManyCommands = errors.New("the generator had too many commands under way; see --max-commands")

// Run puts a load on a repository, and returns what it measured. The error is nil even if
// operations failed: the result counts those.
func Run(ctx context.Context, config Config) (*report.Result, error) {
	r, err := newRun(config)
	if err == nil {
		err = r.prepare(ctx)
	}
	if err != nil {
		return nil, err
	}
	defer r.gits.remove()
	if r.Starts > 0 || r.Pulls > 0 {
		if r.sandboxes, err = r.prepareSandboxes(ctx); err != nil {
			return nil, fmt.Errorf("making stale sparse clones: %w", err)
		}
		defer os.RemoveAll(r.sandboxes.path)
	}

	r.schedule()
	r.startLoad(ctx)
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	go func() {
		r.pending.Wait()
		wait.Until(ctx, r.end.Add(time.Second/2)) // so that the last measured second is sampled
		stopWatching()
	}()
	server, generator := r.watch(watching)
	r.pending.Wait()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	r.audit(ctx)
	result := r.record.Result()
	result.Server, result.Generator = server, generator
	return result, nil
}

func newRun(config Config) (*run, error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	config.ReadToken = cmp.Or(config.ReadToken, config.Token)
	r := &run{Config: config, name: fmt.Sprintf("%06x", rand.N(1<<24)), corpus: synth.NewCorpus(), trunk: newMirror()}
	r.users, r.landers = newCrowd(r.name+"-", config.Users), newCrowd(r.name+"-lander-", landers)
	r.day.returns, r.day.takeovers = returnShare, takeoverShare
	r.schedule()
	return r, nil
}

// schedule starts the clock and a fresh record. It starts on a whole second, so that the timelines
// of several generators line up.
func (r *run) schedule() {
	now := time.Now()
	r.start = now.Add(time.Second - time.Duration(now.Nanosecond()))
	r.measured = r.start.Add(r.Warmup)
	r.end = r.measured.Add(r.Duration)
	r.record = report.NewRecorder(r.measured, r.end)
}

func (r *run) startLoad(ctx context.Context) {
	if r.Clients == 0 {
		r.surging(ctx, report.Push, r.Rate, r.push)
	}
	r.surging(ctx, report.Fetch, r.Reads, r.readLatest)
	for range r.Herd {
		r.launch(report.Push, r.measured, r.push)
	}
	inSandboxes := func(series string, perSecond float64, operation func(ctx context.Context, dir, url string) error) {
		r.arrivals(ctx, series, perSecond*(1-r.Simulate), func(due time.Time) { r.inSandbox(ctx, series, due, operation) })
	}
	inSandboxes("sparse start", r.Starts, r.startSparse)
	inSandboxes("sparse pull", r.Pulls, r.pullSparse)
	r.arrivals(ctx, "plain fetch", r.Polls, r.poll)
	r.arrivals(ctx, "simulated start", r.Starts*r.Simulate, r.simulateStart)
	r.arrivals(ctx, "simulated pull", r.Pulls*r.Simulate, r.simulatePull)
	r.arrivals(ctx, "tag push", r.ReleaseRate/60, r.release)
	r.arrivals(ctx, "trunk push", r.TrunkRate/60, r.pushToTrunk)
	r.arrivals(ctx, "trunk queue", r.QueueRate/60, r.pushToQueue)
	for range r.Clients {
		r.loop(ctx, 0, r.push)
	}
	for i := range r.Racers {
		racer := &user{name: cmp.Or(r.RacerName, fmt.Sprintf("%s-racer-%d", r.name, i))}
		r.catchUp(racer)
		r.loop(ctx, 0, func(due time.Time) { r.race(ctx, racer, due) })
	}
	for i := range r.GitClients {
		r.loop(ctx, time.Second, func(time.Time) { r.useGit(ctx, i) })
	}
}

// arrivals starts an operation at each moment of a Poisson process, whether or not the last has ended.
func (r *run) arrivals(ctx context.Context, series string, perSecond float64, operation func(due time.Time)) {
	r.arrivalsBetween(ctx, r.start, r.end.Add(r.Cooldown), series, perSecond, operation)
}

// surging is arrivals, with the Surge.
func (r *run) surging(ctx context.Context, series string, perSecond float64, operation func(due time.Time)) {
	r.arrivals(ctx, series, perSecond, operation)
	r.arrivalsBetween(ctx, r.measured, r.end, series, perSecond*(r.Surge-1), operation)
}

func (r *run) arrivalsBetween(ctx context.Context, from, to time.Time, series string, perSecond float64, operation func(due time.Time)) {
	if perSecond <= 0 {
		return
	}
	r.pending.Go(func() {
		for next := from; ; {
			due := next.Add(time.Duration(rand.ExpFloat64() / perSecond * float64(time.Second)))
			if !due.Before(to) || !wait.Until(ctx, due) {
				return
			}
			r.launch(series, due, operation)
			next = due
		}
	})
}

// launch runs an operation when it is due, beside all others. If too many are under way, it is a miss of its series.
// To have it wait instead would leave each operation too little of its time, and the generator would collapse by itself.
func (r *run) launch(series string, due time.Time, operation func(due time.Time)) {
	if r.inTurn {
		operation(time.Now())
		return
	}
	if r.commands.Add(1) > int64(r.MaxCommands) {
		r.commands.Add(-1)
		r.record.Ended(series, "none", due, errTooManyCommands)
		return
	}
	r.pending.Go(func() {
		defer r.commands.Add(-1)
		time.Sleep(time.Until(due))
		operation(due)
	})
}

// loop repeats an operation until the run ends, at most once in each period.
func (r *run) loop(ctx context.Context, period time.Duration, operation func(due time.Time)) {
	r.pending.Go(func() {
		next := r.start.Add(rand.N(period + 1))
		for next.Before(r.end) && wait.Until(ctx, next) && time.Now().Before(r.end) {
			due := time.Now()
			operation(due)
			next = due.Add(period)
		}
	})
}

// open starts one Git command, which fell due at the given time. The token is for a user who has none.
func (r *run) open(user, token string, due time.Time) *remote.Session {
	if own, has := r.tokens.Load(user); has {
		token = own.(string)
	}
	return remote.Open(r.URLs, rand.N(len(r.URLs)), remote.Caller{User: user, Token: token, Key: r.Key, From: r.From}, due.Add(r.Timeout))
}

func newChange(addOnly bool) synth.Change {
	return synth.Change{Seed: rand.Uint64(), Unix: time.Now().Unix(), AddOnly: addOnly}
}

func wrong(format string, args ...any) error {
	return fmt.Errorf("%w: %s", report.ErrWrong, fmt.Sprintf(format, args...))
}
