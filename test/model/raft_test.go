package model

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
)

// This file is Raft as etcd has it, with changes of membership that take effect when they are applied.
// An election is one step. Any member may be paused or cut off for any time, since no step is ever forced.
// What happens to a member that crashes is in rejoin_test.go.

const maxMembers, maxEntries = 6, 5

// electionBits is the part of a term that counts elections. The part above is the recovery epoch.
const electionBits = 3

// memberSet is a set of members. A is the first leader.
type memberSet uint8

func (s memberSet) has(i int) bool            { return s>>i&1 == 1 }
func (s memberSet) count() int                { return bits.OnesCount8(uint8(s)) }
func (s memberSet) quorum() int               { return s.count()/2 + 1 }
func (s memberSet) decides(of memberSet) bool { return (s & of).count() >= of.quorum() }

// entry is a write, or a change that adds or removes the voter in toggles.
type entry struct {
	term    uint8
	toggles memberSet
}

type raftLog struct {
	length  uint8
	entries [maxEntries]entry
}

// entryID orders logs as Raft's votes do: by last term, and then by length.
type entryID uint8

func (l raftLog) lastTerm() uint8 {
	if l.length == 0 {
		return 1
	}
	return l.entries[l.length-1].term
}

func (l raftLog) end() entryID { return entryID(l.lastTerm()<<4 | l.length) }

func (l raftLog) prefix(length uint8) raftLog {
	clear(l.entries[length:])
	l.length = length
	return l
}

func (l raftLog) with(e entry) raftLog {
	l.entries[l.length] = e
	l.length++
	return l
}

// toggled returns the members whose vote the log has given or taken.
func (l raftLog) toggled() (s memberSet) {
	for _, e := range l.entries[:l.length] {
		s ^= e.toggles
	}
	return s
}

type member struct {
	log           raftLog
	term, applied uint8
	leads         bool
	match         [maxMembers]uint8
	rejoinState
}

func (m *member) follow(term uint8) { m.term, m.leads, m.match = term, false, [maxMembers]uint8{} }

type world struct {
	members   [maxMembers]member
	committed raftLog
	// broken is set when two members have applied different entries at one index.
	broken            bool
	crashes, badDisks uint8
}

// step is a move to another world, and the words for it.
type step struct {
	world
	format   string
	who, how int
}

func (s step) String() string { return fmt.Sprintf("%c "+s.format, 'A'+s.who, s.how) }

func (d *design) votersOf(m *member) memberSet {
	return memberSet(1<<d.voters-1) ^ m.log.prefix(m.applied).toggled()
}

func (w *world) apply(i int, upTo uint8) {
	m := &w.members[i]
	for ; m.applied < upTo; m.applied++ {
		e := m.log.entries[m.applied]
		if m.applied == w.committed.length {
			w.committed = w.committed.with(e)
		} else if w.committed.entries[m.applied] != e {
			w.broken = true
		}
	}
}

// campaign elects member i in each later term, by each quorum that would vote for it.
func (d *design) campaign(w *world, i int, yield func(step)) {
	m := &w.members[i]
	voters := d.votersOf(m)
	if m.leads || m.empty || !voters.has(i) {
		return
	}
	for term := m.term + 1; term%(1<<electionBits) <= d.terms; term++ {
		var willing memberSet
		for j := range maxMembers {
			voter := &w.members[j]
			if voters.has(j) && w.linked(i, j) && voter.term < term && voter.log.end() <= m.log.end() &&
				d.mayVote(voter, i == j, voters, term, m.log.end()) {
				willing |= 1 << j
			}
		}
		for votes := willing; votes != 0; votes = (votes - 1) & willing {
			if !votes.has(i) || votes.count() != voters.quorum() {
				continue
			}
			next := *w
			for j := range maxMembers {
				if votes.has(j) {
					next.members[j].follow(term)
				}
			}
			next.members[i].leads = true
			yield(step{next, "is elected by the set %06b", i, int(votes)})
		}
	}
}

// lead has leader i propose, replicate and commit.
func (d *design) lead(w *world, i int, yield func(step)) {
	m := &w.members[i]
	if m.log.length < d.entries {
		propose := func(toggles memberSet, words string) {
			next := *w
			next.members[i].log = m.log.with(entry{m.term, toggles})
			d.commit(&next, i) // A lone voter needs no one.
			yield(step{next, words, i, int(toggles)})
		}
		propose(0, "proposes a write%.0d")
		// Raft allows one change at a time, once the leader has committed in its term.
		change := d.nextChange(w, m)
		if change != 0 && !change.has(i) && m.applied == m.log.length && m.log.lastTerm() == m.term {
			propose(change, "proposes to give or take the vote of the set %06b")
		}
	}
	for j := range d.size() {
		if j != i && w.linked(i, j) && w.members[j].term <= m.term && d.mayFollow(&w.members[j], m.term) {
			d.replicate(w, i, j, yield)
		}
	}
	if slices.ContainsFunc(w.members[:d.size()], func(m member) bool { return m.stopped }) { // else it shows nothing
		next := *w
		next.members[i].follow(m.term)
		yield(step{next, "steps down in term %d", i, int(m.term)})
	}
}

// commit has leader i apply what a quorum holds. It forgets the acknowledgements that can no longer count.
func (d *design) commit(w *world, i int) {
	m := &w.members[i]
	for index := m.applied + 1; index <= m.log.length; index++ {
		holders := memberSet(1) << i
		for j, match := range m.match {
			if match >= index {
				holders |= 1 << j
			}
		}
		if m.log.entries[index-1].term == m.term && holders.decides(d.votersOf(m)) {
			w.apply(i, index)
		}
	}
	for j, match := range m.match {
		if match <= m.applied || m.log.entries[match-1].term != m.term {
			m.match[j] = 0
		}
	}
}

// replicate gives follower j each prefix of the log of leader i that is not shorter than what they share.
func (d *design) replicate(w *world, i, j int, yield func(step)) {
	leader, follower := &w.members[i], &w.members[j]
	var shared uint8
	for shared < min(leader.log.length, follower.log.length) && leader.log.entries[shared] == follower.log.entries[shared] {
		shared++
	}
	for length := shared; length <= leader.log.length; length++ {
		next := *w
		to := &next.members[j]
		to.follow(leader.term)
		to.empty, next.members[i].match[j] = false, max(length, leader.match[j])
		if length > shared {
			to.log, next.broken = leader.log.prefix(length), shared < to.applied
		}
		next.apply(j, min(length, leader.applied))
		d.commit(&next, i)
		yield(step{next, "takes a leader's log up to entry %d", j, int(length)})
	}
}

// search visits every world that can be reached from a start, nearest first. It returns how many there are, and
// the shortest way to one that the caller is looking for, if there is any. Each step comes with the words for it.
func search[W comparable](start W, steps func(*W, func(W, func() string)), sought func(*W) bool) (worlds int, story []string) {
	seed := maphash.MakeSeed()
	queue, parents, seen := []W{start}, []int{0}, map[uint64]bool{}
	for at := 0; at < len(queue); at++ {
		if sought(&queue[at]) {
			for ; at > 0; at = parents[at] {
				story = slices.Insert(story, 0, "")
				steps(&queue[parents[at]], func(next W, words func() string) {
					if next == queue[at] {
						story[0] = words()
					}
				})
			}
			return len(queue), story
		}
		steps(&queue[at], func(next W, _ func() string) {
			if hash := maphash.Comparable(seed, next); !seen[hash] {
				seen[hash], queue, parents = true, append(queue, next), append(parents, at)
			}
		})
	}
	return len(queue), nil
}

func (d *design) search(sought func(*world) bool) (worlds int, story []string) {
	d.verdicts = map[question]verdict{}
	var current step
	words := func() string { return current.String() }
	return search(d.start(), func(w *world, yield func(world, func() string)) {
		d.steps(w, func(s step) {
			current = s
			yield(s.world, words)
		})
	}, sought)
}
