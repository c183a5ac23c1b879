package shards

import (
	"context"
	"slices"
	"sync"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// feedInterval is the rest between a feed's polls, unless one brought feedBacklog events.
	feedInterval = 40 * time.Millisecond
	feedBacklog  = 128
	// feedReplies is how many of its latest replies a feed keeps (I7).
	feedReplies = 32
	// feedLinger is how long a feed outlives its last watcher.
	feedLinger = 2 * watchPoll
)

// feed follows one repository in one shard's log, for all the watchers on a node. So a shard's work
// grows with the nodes that have watchers, and not with the watchers. A feed only saves trips: a
// watcher that it cannot serve, such as one that has fallen behind, polls the shard itself.
type feed struct {
	mu sync.Mutex
	// replies follow on from each other.
	replies []fedReply
	// grown is closed when a reply is added, and is nil once the feed has ended.
	grown chan struct{}
	used  time.Time
}

type fedReply struct {
	from mark
	*watchReply
}

// feed returns the feed that covers a range, and starts it if need be.
func (s *shard) feed(r refstore.Range) *feed {
	whole := refstore.Range{Kind: r.Kind, Repo: r.Repo, HeadBytes: r.HeadBytes}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.feeds[whole]
	if f == nil {
		f = &feed{grown: make(chan struct{}), used: time.Now()}
		s.feeds[whole] = f
		go s.follow(f, whole)
	}
	return f
}

// follow fills a feed from now on, until it has no watchers or a poll fails.
func (s *shard) follow(f *feed, whole refstore.Range) {
	for from := mark(0); ; {
		reply, err := s.poll(context.Background(), whole, from)
		if err != nil || from != 0 && !f.add(fedReply{from, reply}) {
			break
		}
		from = reply.next
		if len(reply.events) < feedBacklog {
			time.Sleep(feedInterval)
		}
	}
	s.mu.Lock()
	delete(s.feeds, whole)
	s.mu.Unlock()

	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.grown)
	f.grown = nil
}

// add reports whether the feed is still in use.
func (f *feed) add(reply fedReply) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	// Watchers may still be reading the old slice.
	f.replies = append(slices.Clone(f.replies[max(len(f.replies)+1-feedReplies, 0):]), reply)
	close(f.grown)
	f.grown = make(chan struct{})
	return time.Since(f.used) < feedLinger
}

func (f *feed) latest() ([]fedReply, <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.used = time.Now()
	return f.replies, f.grown
}

// poll answers as the shard would, or returns nil if it cannot.
func (f *feed) poll(ctx context.Context, r refstore.Range, from place) *watchReply {
	reply, timeout := &watchReply{era: from.era, next: from.mark}, time.NewTimer(feedLinger)
	defer timeout.Stop()
	for {
		replies, grown := f.latest()
		if grown == nil || len(replies) > 0 && reply.next < replies[0].from {
			return nil
		}
		for _, fed := range replies {
			if fed.era != from.era {
				return nil
			}
			if fed.next > reply.next && reply.extend(fed, r, from.mark) {
				return reply
			}
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return nil
		case <-timeout.C:
			// Only the shard can say whether a mark that the feed has not reached is a true one.
			if len(replies) == 0 || replies[len(replies)-1].next < reply.next {
				return nil
			}
			return reply
		}
	}
}

// extend adds what a range needs of the feed's next reply to one that began at from, and reports
// whether it should be sent now.
func (p *watchReply) extend(fed fedReply, r refstore.Range, from mark) (ready bool) {
	// As at the shard, an arrival of slots starts a reply.
	if fed.source != 0 && p.next.rev() <= fed.from.rev() {
		if p.next != from {
			return true
		}
		p.source, p.sourceMark = fed.source, fed.sourceMark
	}
	for _, e := range fed.events {
		if e.next > p.next && r.Contains(e.after.Key) {
			p.events = append(p.events, e)
		}
	}
	p.next = fed.next
	return p.source != 0 || len(p.events) > 0
}
