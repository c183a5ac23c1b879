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
	// sparesAsked is how many other nodes are asked if the catalog group's members do not settle it.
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

// Keeper keeps one node's cluster time. It writes nothing, and costs two small calls in each epoch.
type Keeper struct {
	self    string
	catalog cluster.Source
	calls   *rpc.Client

	agreed     atomic.Pointer[agreement]
	comparing  *semaphore.Weighted
	complaints rate.Sometimes
}

// Start makes cluster time the process's, and answers other nodes. self is this node's address.
func Start(self string, catalog cluster.Source, calls *rpc.Client, server *rpc.Server) *Keeper {
	k := &Keeper{
		self: self, catalog: catalog, calls: calls,
		comparing: semaphore.NewWeighted(1), complaints: rate.Sometimes{Interval: time.Hour},
	}
	k.agreed.Store(&agreement{})
	rpc.HandleJSON(server, methodRead, func(context.Context, struct{}) (reading, error) { return k.read(), nil })
	keeper.Store(k)
	return k
}

// Run keeps the agreement fresh until ctx ends. If no one answers, the last one stands.
func (k *Keeper) Run(ctx context.Context) {
	for pause := time.Duration(0); wait.For(ctx, pause); pause = lookEvery {
		if epoch := k.catalog.State().Epoch; k.agreed.Load().epoch < epoch {
			_, _ = k.agreeIn(ctx, epoch)
		} else if epoch > 0 && time.Since(k.agreed.Load().at) >= compareEvery {
			_ = k.compare(ctx, k.agreed.Load().epoch)
		}
	}
}

// agreeIn returns an agreement from an epoch or a later one. With an error it returns an earlier one.
func (k *Keeper) agreeIn(ctx context.Context, epoch cluster.Epoch) (_ *agreement, err error) {
	if a := k.agreed.Load(); a.epoch >= epoch {
		return a, nil
	}
	if err = k.comparing.Acquire(ctx, 1); err == nil {
		defer k.comparing.Release(1)
		if k.agreed.Load().epoch < epoch {
			err = k.compare(ctx, epoch)
		}
	}
	return k.agreed.Load(), err
}

// compare makes a new agreement, in an epoch that has begun.
func (k *Keeper) compare(ctx context.Context, epoch cluster.Epoch) error {
	state, at := k.catalog.State(), time.Now()
	votes := k.gather(ctx, state.CatalogMembers, []vote{k.read().vote(at, time.Now())})
	if !decisive(votes) {
		votes = k.gather(ctx, spares(state), votes)
	}
	if len(votes) == 1 && state.Replicas != 1 {
		return ErrAlone
	}
	a := &agreement{at: at, epoch: max(epoch, state.Epoch)}
	a.early, a.late = decide(votes)
	k.agreed.Store(a)

	off := max(a.early.Abs(), a.late.Abs())
	clockError.Set(off.Seconds())
	if off >= wrongAfter {
		k.complaints.Do(func() { slog.Warn("this node's clock disagrees with the other nodes'", "by", off) })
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
func (k *Keeper) gather(ctx context.Context, addrs []string, votes []vote) []vote {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == k.self })
	answers := make(chan *vote, len(addrs))
	for _, addr := range addrs {
		go func() {
			sent := time.Now()
			r, err := rpc.CallJSON[reading](ctx, k.calls, addr, methodRead, struct{}{})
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

func (k *Keeper) read() reading {
	wall := time.Now().Round(0)
	if a := k.agreed.Load(); a.epoch > 0 {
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
