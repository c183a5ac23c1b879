package clock

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	methodRead rpc.Method = "clock.read"

	// A node compares clocks once in each epoch, which it looks for every lookEvery, and at least every compareEvery.
	lookEvery    = 500 * time.Millisecond
	compareEvery = time.Minute
	readTimeout  = 2 * time.Second
	// sparesAsked is how many other nodes are asked if the catalog group's members do not decide it.
	sparesAsked = 4
	// Two clocks agree if they are within tolerance.
	tolerance = 100 * time.Millisecond
	// WrongAfter is how far off a clock must be to be reported.
	WrongAfter = 5 * time.Second
)

// ErrAlone means that no other node would tell the time.
var ErrAlone = errors.New("no other node answers, so this node's clock cannot be checked")

var clockError = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "coppice_clock_error_seconds",
	Help: "How far this node's wall clock may be from the time that the cluster agrees on.",
})

// Synchronizer keeps one node's cluster time. It writes nothing, and costs two small calls in each epoch.
type Synchronizer struct {
	self    string
	catalog cluster.Source
	calls   *rpc.Client

	agreed     atomic.Pointer[agreement]
	comparing  *semaphore.Weighted
	complaints rate.Sometimes
}

// Start makes cluster time the process's, and answers other nodes. self is this node's address.
func Start(self string, catalog cluster.Source, calls *rpc.Client, server *rpc.Server) *Synchronizer {
	s := &Synchronizer{
		self: self, catalog: catalog, calls: calls,
		comparing: semaphore.NewWeighted(1), complaints: rate.Sometimes{Interval: time.Hour},
	}
	s.agreed.Store(&agreement{})
	rpc.HandleJSON(server, methodRead, func(context.Context, struct{}) (reading, error) { return s.read(), nil })
	synchronizer.Get().Store(s)
	return s
}

// Run keeps the agreement fresh until ctx ends. If no one answers, the last one stands.
func (s *Synchronizer) Run(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = lookEvery {
		a, epoch := s.agreed.Load(), s.catalog.State().Epoch
		isSteady, isUndecided := a.step(), a.late-a.early >= WrongAfter
		if a.epoch < epoch {
			_, _ = s.agreeIn(ctx, epoch)
		} else if isDue := !isSteady || isUndecided || time.Since(a.at) >= compareEvery; isDue && epoch > 0 {
			_ = s.compare(ctx, a.epoch)
		}
	}
}

// agreeIn returns an agreement from an epoch or a later one. With an error it returns an earlier one.
func (s *Synchronizer) agreeIn(ctx context.Context, epoch cluster.Epoch) (_ *agreement, err error) {
	if a := s.agreed.Load(); a.epoch >= epoch {
		return a, nil
	}
	if err = s.comparing.Acquire(ctx, 1); err == nil {
		defer s.comparing.Release(1)
		if s.agreed.Load().epoch < epoch {
			err = s.compare(ctx, epoch)
		}
	}
	return s.agreed.Load(), err
}

// compare makes a new agreement, in an epoch that has begun.
func (s *Synchronizer) compare(ctx context.Context, epoch cluster.Epoch) error {
	state := s.catalog.State()
	a := &agreement{at: time.Now(), epoch: max(epoch, state.Epoch)}
	b := newBallot(state)
	b.cast(s.self, s.read().vote(a.at, a.now()))
	if s.gather(ctx, a, b, state.CatalogMembers); !decisive(b.votes) {
		s.gather(ctx, a, b, spares(state, b))
	}
	if len(b.votes) == 1 && state.Replicas != 1 {
		return ErrAlone
	}
	a.early, a.late = decide(b.votes)
	s.agreed.Store(a)

	off := max(a.early.Abs(), a.late.Abs())
	clockError.Set(off.Seconds())
	if off >= WrongAfter {
		s.complaints.Do(func() { slog.Warn("this node's clock disagrees with the other nodes'", "by", off) })
	}
	return nil
}

// spares returns a few nodes outside the catalog group, of the zones that have voted and of those that have not.
func spares(state *cluster.State, b *ballot) (addrs []string) {
	for _, ofVoters := range []bool{false, true} {
		var some []string
		for _, n := range state.Nodes {
			if !n.Dead && !slices.Contains(state.CatalogMembers, n.Addr) && b.hasVoted(n.Addr) == ofVoters {
				some = append(some, n.Addr)
			}
		}
		rand.Shuffle(len(some), func(i, j int) { some[i], some[j] = some[j], some[i] })
		addrs = append(addrs, some[:min(len(some), sparesAsked)]...)
	}
	return addrs
}

// gather adds other nodes' votes, as offsets from the clock of an agreement, until they are decisive or no more will come.
func (s *Synchronizer) gather(ctx context.Context, a *agreement, b *ballot, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	type answer struct {
		addr string
		vote vote
		err  error
	}
	addrs = slices.DeleteFunc(slices.Clone(addrs), b.hasHeard)
	answers := make(chan answer, len(addrs))
	for _, addr := range addrs {
		go func() {
			sent := a.now()
			r, err := rpc.CallJSON[reading](ctx, s.calls, addr, methodRead, struct{}{})
			answers <- answer{addr, r.vote(sent, a.now()), err}
		}()
	}
	for range addrs {
		if next := <-answers; next.err == nil {
			b.cast(next.addr, next.vote)
		}
		if decisive(b.votes) {
			break
		}
	}
}

// reading is a node's wall clock, and the bounds of its cluster time at that moment.
type reading struct{ Wall, Earliest, Latest time.Time }

func (s *Synchronizer) read() reading {
	wall := time.Now().Round(0)
	if a := s.agreed.Load(); a.epoch > 0 {
		earliest, latest := a.bounds()
		return reading{wall, earliest, latest}
	}
	return reading{wall, wall, wall}
}
