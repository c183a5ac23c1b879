package offload

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Connections fall into so many shares, and each share is served here or by one taker. Few takers make for larger packets.
	shares, maxTakers = 16, 6

	// A node is too full while its wait for a core is over fullFactor times the typical peer's, plus fullMargin. It has room while
	// that wait is under halfway from the typical one to there. In between, nothing changes.
	fullFactor, fullMargin = 2, 4 * time.Millisecond
	// A node's wait is the median of its last ownOf rounds, so a pause to collect garbage does not count. The typical wait is the
	// median of the last typicalOf readings of peers that were drawn at random.
	ownOf, typicalOf = 5, 15

	// A node that has been too full for fullRounds gives away more shares in each round, up to maxStep.
	fullRounds, maxStep = 2, 4
	// It takes one back after some rounds with room: at first after minPace, and relapseFactor times as many each time that this
	// has made it too full again. So a passing load is soon forgotten, and a slow machine seldom tries more than it can bear.
	minPace, maxPace, relapseFactor = 2, 50, 5
	// One that has given all away should also lead one shard fewer, if its wait does not fall by a quarter in overfullRounds. It then
	// waits reliefRounds for the effect. Sooner, and a node that had just inherited a shard would pass on both.
	overfullRounds, reliefRounds = 8, 25
)

// reading is what a peer has said of its cores.
type reading struct {
	addr string
	wait time.Duration
	// offloads is set if it gives work away itself.
	offloads bool
}

// latest is the last few of some waits.
type latest []time.Duration

// add keeps at most so many, and returns their median.
func (l *latest) add(wait time.Duration, most int) time.Duration {
	*l = append((*l)[max(len(*l)+1-most, 0):], wait)
	sorted := slices.Clone(*l)
	slices.Sort(sorted)
	return sorted[len(sorted)/2]
}

// plan decides which shares a node gives away, and to whom. It does no I/O, and counts time in rounds.
type plan struct {
	// takers has an address for each of the first shares.
	takers  []string
	recent  latest
	typical time.Duration
	// So many rounds in a row have been of each kind. The overfull ones began with a wait of overfullAt.
	full, roomy, overfull int
	overfullAt            time.Duration
	// pace is how many roomy rounds the next share waits for. tookBack says that the last change was to take one back.
	pace     int
	tookBack bool
}

// advance takes one round: the node's own wait, the readings of some peers drawn at random, and those of its takers that have
// answered. It reports whether the node should give up a lead.
func (p *plan) advance(own time.Duration, drawn, ofTakers []reading) (overfull bool) {
	for _, r := range drawn {
		p.typical = p.recent.add(r.wait, typicalOf)
	}
	limit := fullFactor*p.typical + fullMargin
	roomyBelow := (p.typical + limit) / 2

	wanted := len(p.takers)
	switch {
	case own > limit:
		p.full, p.roomy = p.full+1, 0
		if p.full >= fullRounds {
			wanted += min(int(own/limit), maxStep)
			if p.tookBack {
				p.pace, p.tookBack = min(relapseFactor*p.pace, maxPace), false
			}
		}
	case own < roomyBelow:
		p.full, p.roomy = 0, p.roomy+1
		if p.roomy >= max(p.pace, minPace) {
			wanted--
			p.roomy, p.pace, p.tookBack = 0, max(p.pace*7/8, minPace), true
		}
	default:
		p.full, p.roomy = 0, 0
	}
	p.assign(min(max(wanted, 0), shares), slices.Concat(ofTakers, drawn), roomyBelow, limit)

	isHopeless := len(p.takers) == shares && own > limit && own >= p.overfullAt*3/4
	if p.overfull++; !isHopeless || p.overfull <= 0 {
		p.overfull, p.overfullAt = min(p.overfull, 0), own
	}
	return p.overfull >= overfullRounds
}

// noteRelief is told that the node has given up a lead.
func (p *plan) noteRelief() { p.overfull, p.pace = -reliefRounds, maxPace }

// assign leaves each share with its taker, unless that has become too full or silent. A share that no one has room for comes back.
func (p *plan) assign(wanted int, peers []reading, roomyBelow, limit time.Duration) {
	peers = slices.DeleteFunc(peers, func(r reading) bool { return r.offloads || r.wait > limit })
	next, held := make([]string, wanted), map[string]int{}
	for i, addr := range p.takers[:min(len(p.takers), wanted)] {
		if slices.ContainsFunc(peers, func(r reading) bool { return r.addr == addr }) {
			next[i] = addr
			held[addr]++
		}
	}
	for i := range next {
		peers = slices.DeleteFunc(peers, func(r reading) bool { return r.wait >= roomyBelow || held[r.addr] == 0 && len(held) >= maxTakers })
		if next[i] == "" && len(peers) > 0 {
			next[i] = slices.MinFunc(peers, func(a, b reading) int { return cmp.Or(held[a.addr]-held[b.addr], cmp.Compare(a.wait, b.wait)) }).addr
			held[next[i]]++
		}
	}
	p.takers = slices.DeleteFunc(next, func(addr string) bool { return addr == "" })
}
