package shards

import (
	"sync"
	"time"

	"coppice.dev/coppice/internal/store/refstore/shards/conn"
)

// A *rest* is the least time between a node's calls of one kind to a shard. All who arrive meanwhile share the next call.

const (
	// The reads of fetches are spread over every link from a node to a shard, so they must rest longer to share a call.
	restPerLink, maxFetchRest = 150 * time.Microsecond, 80 * time.Millisecond
	// maxHotRest bounds how far a node backs off from a slow leader.
	maxHotRest = 100 * time.Millisecond
)

// fetchRest is the least time between the calls that fetches make on one link. It follows their usual trip, so that calls are saved
// when the shards are short of cores, and time when they are not.
func (c *Client) fetchRest(trip time.Duration) time.Duration {
	state := c.Catalog.State()
	return min(time.Duration(len(state.Nodes)*len(state.Shards))*restPerLink, maxFetchRest, 2*trip)
}

// mergeRest counts a merge's call as two trips, since the leader makes one too. But while cores are short, merges are the most
// numerous calls, and rest as long for theirs as reads do.
func (c *Client) mergeRest(call time.Duration) time.Duration {
	if c.Crowded() {
		return c.fetchRest(call)
	}
	return c.fetchRest(call / 2)
}

// quietReads is how many unhurried reads may follow each other at once, as one fetch's do.
const quietReads = 4

// leakyBucket tells a stream of reads, which can share calls, from a few that would only wait for each other.
type leakyBucket struct {
	mu      sync.Mutex
	emptyAt time.Time
}

// restOf counts a read, and returns its rest: the usual one, or none if reads are few.
func (b *leakyBucket) restOf(usual time.Duration) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	level := max(b.emptyAt.Sub(now), 0)
	b.emptyAt = now.Add(min(level+usual, 2*quietReads*usual))
	if level < quietReads*usual {
		return 0
	}
	return usual
}

// hotRest is the least time between a node's reads of hot keys, which all go to one leader from every node. It is at most a
// trip, so that a push's read of trunk ends no later than its two other reads. A leader that falls behind is called less often.
func hotRest(nodes int, trip time.Duration) time.Duration {
	return max(min(trip, conn.Rest(nodes)), min(trip/3, maxHotRest))
}

// relayRest is the least time between a relay's reads. Nearly every push in the cluster waits for them, so the slower the leader
// answers, the less of its time they take. See journal/scaling-out.md.
func relayRest(relays int, trip time.Duration) time.Duration {
	return max(conn.Rest(relays), min(trip, maxHotRest))
}
