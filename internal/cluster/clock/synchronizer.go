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
	// Two clocks agree if they are within tolerance. One that is off by wrongAfter is reported.
	tolerance  = 100 * time.Millisecond
	wrongAfter = 5 * time.Second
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
		if epoch := s.catalog.State().Epoch; s.agreed.Load().epoch < epoch {
			_, _ = s.agreeIn(ctx, epoch)
		} else if epoch > 0 && time.Since(s.agreed.Load().at) >= compareEvery {
			_ = s.compare(ctx, s.agreed.Load().epoch)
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
	state, at := s.catalog.State(), time.Now()
	votes := s.gather(ctx, state.CatalogMembers, []vote{s.read().vote(at, time.Now())})
	if !decisive(votes) {
		votes = s.gather(ctx, spares(state), votes)
	}
	if len(votes) == 1 && state.Replicas != 1 {
		return ErrAlone
	}
	a := &agreement{at: at, epoch: max(epoch, state.Epoch)}
	a.early, a.late = decide(votes)
	s.agreed.Store(a)

	off := max(a.early.Abs(), a.late.Abs())
	clockError.Set(off.Seconds())
	if off >= wrongAfter {
		s.complaints.Do(func() { slog.Warn("this node's clock disagrees with the other nodes'", "by", off) })
	}
	return nil
}

// spares returns a few nodes outside the catalog group.
func spares(state *cluster.State) (addrs []string) {
	for _, n := range state.Nodes {
		if !n.Dead && !slices.Contains(state.CatalogMembers, n.Addr) {
			addrs = append(addrs, n.Addr)
		}
	}
	rand.Shuffle(len(addrs), func(i, j int) { addrs[i], addrs[j] = addrs[j], addrs[i] })
	return addrs[:min(len(addrs), sparesAsked)]
}

// gather adds other nodes' votes, until they are decisive or no more will come.
func (s *Synchronizer) gather(ctx context.Context, addrs []string, votes []vote) []vote {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == s.self })
	answers := make(chan *vote, len(addrs))
	for _, addr := range addrs {
		go func() {
			sent := time.Now()
			r, err := rpc.CallJSON[reading](ctx, s.calls, addr, methodRead, struct{}{})
			if err != nil {
				answers <- nil
				return
			}
			answers <- new(r.vote(sent, time.Now()))
		}()
	}
	for range addrs {
		if v := <-answers; v != nil {
			votes = append(votes, *v)
		}
		if decisive(votes) {
			break
		}
	}
	return votes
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

// vote is a reading as offsets from this node's wall clock.
type vote struct{ wall, early, late time.Duration }

// vote gives the least offsets that fit a reading taken between two moments. So clocks that are in step
// are left exactly as they are, however slow the network.
func (r reading) vote(sent, received time.Time) vote {
	offset := func(t time.Time) time.Duration { return max(0, t.Sub(received)) + min(0, t.Sub(sent)) }
	return vote{offset(r.Wall), offset(r.Earliest), offset(r.Latest)}
}

// decisive reports whether one wrong clock among some votes would make no difference.
func decisive(votes []vote) bool {
	return len(votes) > 2 || len(votes) == 2 && (votes[0].wall-votes[1].wall).Abs() <= tolerance
}

// decide returns bounds that hold the true time if at most one of the voters has a wrong clock.
func decide(votes []vote) (early, late time.Duration) {
	if len(votes) == 2 && !decisive(votes) {
		// What the two agreed while a third could be heard outweighs their wall clocks.
		return min(votes[0].early, votes[1].early), max(votes[0].late, votes[1].late)
	}
	walls := make([]time.Duration, len(votes))
	for i, v := range votes {
		walls[i] = v.wall
	}
	slices.Sort(walls)
	return walls[(len(walls)-1)/2], walls[len(walls)/2]
}
