package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

const (
	minSearchPause = 10 * time.Millisecond
	maxSearchPause = 500 * time.Millisecond
	// othersAsked is how many other nodes are asked where the catalog group is, if it seems gone.
	othersAsked = 2
)

var errOtherCluster = errors.New("the catalog group belongs to another cluster than this node's data does; " +
	"check its peers and its folder")

// errOtherHistory keeps a member's node from giving up its copy before the operator has chosen between two histories.
var errOtherHistory = errors.New("that leader is of another recovery than this node's copy")

// follower keeps a replica up to date from the catalog group's leader, and sends it proposals.
type follower struct {
	addr    string
	seeds   []string
	client  *rpc.Client
	replica *replica
	// expect is how many nodes may be founding the cluster, which the replica cannot say until they have.
	expect int
	// uncalled reports whether calls to this node are in vain: they fail, or its disk has.
	uncalled func() bool
	// memberWaits reports whether this node has a member of the catalog group that has yet to join it.
	memberWaits func() bool

	// following means that the leader answered when it was last asked for news.
	following atomic.Bool
	// polling is when the present poll began. It goes on until a leader answers.
	polling atomic.Pointer[time.Time]

	applying sync.Mutex // keeps the cache in the replica's order, and is never held over the disk
	// unstored are the changes that the cache has yet to be given. diskDone is closed when the last work on it has ended.
	unstored []change
	diskDone chan struct{}
	cache    cache
	undone   undone
	// diskFailed, if not nil, reports whether the disk has stopped taking writes.
	diskFailed func() bool

	mu      sync.Mutex
	leader  string // empty if it must be searched for
	endPoll context.CancelFunc
}

// commit tries again when a try is slow, but still takes that try's answer. The next may be just as slow.
func (f *follower) commit(ctx context.Context, p proposal) (change, error) {
	ctx, endTries := context.WithCancel(ctx)
	defer endTries()
	var made atomic.Pointer[change]
	body := encode(p)
	err := f.withLeader(ctx, func(leader string) error {
		ended := make(chan error, 1)
		go func() {
			var got change
			err := f.hedge(ctx, leaderCall{Leader: leader, Method: methodCommit, Body: body}, timeouts.Failover, &got)
			if err == nil {
				made.Store(&got)
				endTries()
			}
			ended <- err
		}()
		select {
		case err := <-ended:
			return err
		case <-time.After(timeouts.CatalogCall):
			return context.DeadlineExceeded
		}
	})
	if got := made.Load(); got != nil {
		return *got, nil
	}
	return change{}, err
}

func (f *follower) sync(ctx context.Context) error {
	return f.withLeader(ctx, func(leader string) error { return f.fetch(ctx, leader, false) })
}

// run follows the leader until ctx ends.
func (f *follower) run(ctx context.Context) {
	for ctx.Err() == nil {
		f.polling.Store(new(time.Now()))
		poll, cancel := context.WithCancel(ctx)
		f.mu.Lock()
		f.endPoll = cancel
		f.mu.Unlock()
		err := f.withLeader(poll, func(leader string) error { return f.fetch(poll, leader, true) })
		if err != nil && poll.Err() == nil {
			slog.Error("cannot follow the catalog", "error", err)
			wait.For(poll, pollPeriod)
		}
		cancel()
	}
}

// announcement says who leads, and the head of its copy.
type announcement struct {
	Leader string
	Head   head
}

// learnLeader takes a leader's announcement, in case this node is waiting on one that has frozen or is gone. It does not
// turn to a group that a recovery has left behind.
func (f *follower) learnLeader(_ context.Context, news announcement) (struct{}, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isNews := f.leader != news.Leader && !f.replica.position().supersedes(news.Head)
	if isNews && f.endPoll != nil {
		f.leader = news.Leader
		f.endPoll()
	}
	return struct{}{}, nil
}

// withLeader calls try with the leader's address until it gets a definite answer or ctx ends.
func (f *follower) withLeader(ctx context.Context, try func(leader string) error) error {
	for pause := minSearchPause; ; pause = min(pause*3/2, maxSearchPause) {
		f.mu.Lock()
		leader := f.leader
		f.mu.Unlock()
		if leader == "" {
			leader = f.search(ctx)
		}
		if leader != "" {
			err := try(leader)
			refused := errors.Is(err, errConflict) || errors.Is(err, ErrRevoked)
			cannotFollow := errors.Is(err, errOtherCluster) || errors.Is(err, errNewerFormat)
			isFinal := refused || cannotFollow
			if err == nil || isFinal {
				return err
			}
			f.mu.Lock()
			if f.leader == leader && ctx.Err() == nil {
				slog.Info("looking for the catalog group's leader", "was", leader, "error", err)
				f.leader = ""
			}
			f.mu.Unlock()
		}
		if !wait.InCrowd(ctx, pause, max(len(f.replica.State().Nodes), f.expect)) {
			return ErrUnavailable
		}
	}
}

// search asks the catalog group's members who leads. If all those that this node knows have been
// replaced, any other node can say by whom.
func (f *follower) search(ctx context.Context) string {
	state := f.replica.State()
	leader := etcdgroup.FindLeader(ctx, f.client, etcdgroup.Catalog, append(slices.Clone(state.CatalogMembers), f.seeds...))
	if leader == "" {
		informers := []string{f.advertised(ctx, f.seeds[rand.N(len(f.seeds))])}
		nodes := slices.Collect(maps.Values(state.Nodes))
		for range min(othersAsked, len(nodes)) {
			informers = append(informers, nodes[rand.N(len(nodes))].Addr)
		}
		leader = f.searchThrough(ctx, informers)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.leader == "" {
		f.leader = leader
	}
	return f.leader
}

// advertised returns the address at which to call a seed, which an operator may have spelt in another way.
func (f *follower) advertised(ctx context.Context, seed string) string {
	if !errors.Is(f.client.Misconfiguration(seed), rpc.ErrMisdirected) {
		return seed
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe/2)
	defer cancel()
	found, _ := f.client.Identify(ctx, seed)
	return cmp.Or(found.Addr, seed)
}

// whereabouts is what a node knows of the catalog group. It has a Leader if the node follows one.
type whereabouts struct {
	Members []string
	Leader  string `json:",omitempty"`
}

func (f *follower) locate(context.Context, struct{}) (whereabouts, error) {
	known := whereabouts{Members: f.replica.State().CatalogMembers}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.following.Load() {
		known.Leader = f.leader
	}
	return known, nil
}

// searchThrough may return a leader that only the informers can reach.
func (f *follower) searchThrough(ctx context.Context, informers []string) string {
	asking, cancel := context.WithTimeout(ctx, timeouts.Probe/2)
	defer cancel()
	answers := make([]whereabouts, len(informers))
	forEach(informers, func(i int, informer string) {
		answers[i], _ = rpc.CallJSON[whereabouts](asking, f.client, informer, methodLocate, struct{}{})
	})
	var news whereabouts
	for _, answer := range answers {
		news = whereabouts{append(news.Members, answer.Members...), cmp.Or(news.Leader, answer.Leader)}
	}
	known := f.replica.State().CatalogMembers
	news.Members = slices.DeleteFunc(news.Members, func(addr string) bool { return slices.Contains(known, addr) })
	return cmp.Or(etcdgroup.FindLeader(ctx, f.client, etcdgroup.Catalog, news.Members), news.Leader)
}

// fetch asks the leader what has changed, and applies that.
func (f *follower) fetch(ctx context.Context, leader string, wait bool) error {
	for {
		from := f.replica.position()
		got, err := f.ask(ctx, leader, question{Addr: f.addr, From: from, Wait: wait, Uncalled: f.uncalled(), Release: cluster.Release})
		for err == nil && got.Rest != nil {
			var more answer
			more, err = f.ask(ctx, leader, question{Rest: got.Rest})
			got.Change.Rows, got.Rest = append(got.Change.Rows, more.Change.Rows...), more.Rest
		}
		if err != nil || got.Change.head == from {
			return err
		}
		if from.hasPartedFrom(got.Change.head) && f.memberWaits() {
			f.following.Store(false)
			return errOtherHistory
		}
		applied, err := f.apply(from, got.Change)
		if err != nil {
			return err
		}
		f.awaitDisk(ctx)
		hadItAlready := !got.Change.Whole && f.replica.position().Revision >= got.Change.Revision
		hasIt := applied || hadItAlready
		if hasIt && !got.More {
			return nil
		}
	}
}

func (f *follower) ask(ctx context.Context, leader string, q question) (got answer, err error) {
	err = f.call(ctx, leaderCall{Leader: leader, Method: methodFollow, Body: encode(q), Idle: q.Wait}, &got)
	f.following.Store(err == nil)
	if err == nil {
		lastContact.SetToCurrentTime()
	}
	return got, err
}

func (f *follower) apply(from head, c change) (bool, error) {
	f.applying.Lock()
	defer f.applying.Unlock()
	if own := f.replica.State().ID; c.Whole && own != "" {
		theirs, err := withRows(emptyState(), c.Rows)
		if err != nil {
			return false, err
		}
		if theirs.ID != own {
			return false, fmt.Errorf("%w (%q, not %q)", errOtherCluster, theirs.ID, own)
		}
		if err := f.noteUndone(c); err != nil {
			return false, err
		}
	}
	applied, err := f.replica.apply(from, c)
	if applied {
		if len(c.Rows) > 0 {
			state := f.replica.State()
			deadNodes.Set(countDead(state))
			pendingSlots.Set(float64(state.Redundancy.Pending.Len()))
		}
		f.store(c)
	}
	return applied, err
}

func countDead(s *cluster.State) (count float64) {
	for _, node := range s.Nodes {
		if node.Dead {
			count++
		}
	}
	return count
}
