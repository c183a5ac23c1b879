package clock

import (
	"cmp"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// minVotingZones is how many it takes to outvote one. In a cluster whose replicas are in fewer, each node votes for itself,
// so that those which can serve can also tell the time.
const minVotingZones = 3

// A ballot is the votes of one comparison, of which each zone has one. A tie of two is broken by a node that sides with the other zone.
type ballot struct {
	votes []vote
	// zones has those of the nodes, by their addresses.
	zones map[string]string
	// heard has every node's vote, and voted the one that counts for each zone.
	heard, voted map[string]vote
}

func newBallot(state *cluster.State) *ballot {
	b, distinct := &ballot{zones: make(map[string]string, len(state.Nodes)), heard: map[string]vote{}, voted: map[string]vote{}}, map[string]bool{}
	for _, n := range state.Nodes {
		if b.zones[n.Addr] = n.Zone; n.Works(cluster.RoleRefs) {
			distinct[n.Zone] = true
		}
	}
	if len(distinct) < minVotingZones {
		b.zones = nil
	}
	return b
}

func (b *ballot) voter(addr string) string { return cmp.Or(b.zones[addr], addr) }

func (b *ballot) hasHeard(addr string) bool {
	_, has := b.heard[addr]
	return has
}

func (b *ballot) hasVoted(addr string) bool {
	_, has := b.voted[b.voter(addr)]
	return has
}

func (b *ballot) cast(addr string, v vote) {
	if b.heard[addr] = v; !b.hasVoted(addr) {
		b.votes, b.voted[b.voter(addr)] = append(b.votes, v), v
	}
	for node, second := range b.heard {
		for zone, first := range b.voted {
			if isTied := len(b.votes) == 2 && !decisive(b.votes); isTied && zone != b.voter(node) && decisive([]vote{first, second}) {
				b.votes = append(b.votes, second)
			}
		}
	}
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
