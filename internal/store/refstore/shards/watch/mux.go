package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

const (
	// muxInterval is the rest between a multiplexer's polls, unless one brought muxBacklog events.
	muxInterval = 40 * time.Millisecond
	muxBacklog  = 128
	// intervalPerShard makes that rest longer in a large cluster, to bound the calls of a relay.
	intervalPerShard = 2 * time.Millisecond
	// muxReplies is how many of its latest replies a multiplexer keeps (I7).
	muxReplies = 32
	// muxLinger is how long a multiplexer outlives its last watcher.
	muxLinger = 2 * proto.WatchPoll
)

// mux is a watch multiplexer. It follows one repository in one shard's log for all the watchers on a node, so a
// shard's work grows with the nodes that have watchers, and not with the watchers. It only saves trips: a watcher
// that it cannot serve, such as one that has fallen behind, polls the shard itself.
type mux struct {
	mu sync.Mutex
	// replies follow on from each other.
	replies []muxReply
	// grown is closed when a reply is added, and is nil once the multiplexer has ended.
	grown chan struct{}
	used  time.Time
}

type muxKey struct {
	shard cluster.ShardID
	// keys are all those of one kind in a repository.
	keys refstore.Range
	// relayed says that the multiplexer is filled from a relay's.
	relayed bool
}

type muxReply struct {
	from proto.Mark
	*proto.WatchReply
}

// continues reports whether it is of the same history as a reply that it may be added to.
func (m muxReply) continues(p *proto.WatchReply) bool {
	adds := m.Next > p.Next
	return m.RecoveryEpoch == p.RecoveryEpoch && (!adds || m.Writer == p.Writer)
}

func (w *Watcher) muxKey(shard cluster.ShardID, r refstore.Range) muxKey {
	whole := refstore.Range{Kind: r.Kind, Repo: r.Repo, HeadBytes: r.HeadBytes}
	return muxKey{shard, whole, len(w.pool.Catalog.State().Shards) >= minRelayedShards}
}

func (w *Watcher) interval() time.Duration {
	return min(max(muxInterval, intervalPerShard*time.Duration(len(w.pool.Catalog.State().Shards))), proto.WatchPoll/2)
}

// muxFor returns a multiplexer, and starts it if need be.
func (w *Watcher) muxFor(key muxKey) *mux {
	w.mu.Lock()
	defer w.mu.Unlock()
	f := w.muxes[key]
	if f == nil {
		f = &mux{grown: make(chan struct{}), used: time.Now()}
		w.muxes[key] = f
		go w.follow(key, f)
	}
	return f
}

// follow fills a multiplexer from now on, until it has no watchers or a poll fails.
func (w *Watcher) follow(key muxKey, f *mux) {
	for from := (place{}); ; {
		reply, err := w.pollFor(w.pool.Shard(key.shard), key, from)
		if err != nil || from.mark != 0 && !f.add(muxReply{from.mark, reply}) {
			break
		}
		from = placeIn(reply, reply.Next)
		if !key.relayed && len(reply.Events) < muxBacklog {
			time.Sleep(w.interval())
		}
	}
	w.mu.Lock()
	delete(w.muxes, key)
	w.mu.Unlock()

	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.grown)
	f.grown = nil
}

// add reports whether the multiplexer is still in use.
func (f *mux) add(reply muxReply) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	// Watchers may still be reading the old slice.
	f.replies = append(slices.Clone(f.replies[max(len(f.replies)+1-muxReplies, 0):]), reply)
	close(f.grown)
	f.grown = make(chan struct{})
	return time.Since(f.used) < muxLinger
}

func (f *mux) latest() ([]muxReply, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = time.Now()
	return f.replies, f.grown
}

// poll answers as the shard would, or returns nil if it cannot.
func (f *mux) poll(ctx context.Context, r refstore.Range, from place) *proto.WatchReply {
	reply := &proto.WatchReply{RecoveryEpoch: from.recoveryEpoch, Next: from.mark, Writer: from.writer}
	timeout := time.NewTimer(muxLinger)
	defer timeout.Stop()
	for {
		replies, grown := f.latest()
		hasFallenBehind := len(replies) > 0 && reply.Next < replies[0].from
		if grown == nil || hasFallenBehind {
			return nil
		}
		for _, shared := range replies {
			if !shared.continues(reply) {
				return nil
			}
			if shared.Next > reply.Next && extend(reply, shared, r, from.mark) {
				return reply
			}
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil
		case <-timeout.C:
			// Only the shard can say whether a mark that the multiplexer has not reached is a true one.
			if len(replies) == 0 || replies[len(replies)-1].Next < reply.Next {
				return nil
			}
			return reply
		}
	}
}

// extend adds what a range needs of the multiplexer's next reply to one that began at from, and reports
// whether it should be sent now.
func extend(p *proto.WatchReply, shared muxReply, r refstore.Range, from proto.Mark) (ready bool) {
	// As at the shard, an arrival of slots starts a reply.
	if shared.Source != 0 && p.Next.Rev() <= shared.from.Rev() {
		if p.Next != from {
			return true
		}
		p.Source, p.SourceMark = shared.Source, shared.SourceMark
	}
	for _, e := range shared.Events {
		if e.Next > p.Next && r.Contains(e.After.Key) {
			p.Events = append(p.Events, e)
		}
	}
	p.Next = shared.Next
	return p.Source != 0 || len(p.Events) > 0
}
