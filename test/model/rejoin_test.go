package model

import (
	"maps"
	"math/bits"
	"os"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// This file is the rejoin of internal/cluster/etcdgroup, with the designs that it was chosen from. Collecting the members'
// reports is one step. Messages that outlive their sender's disk are left out. history_test.go has more cases.

// b is the one member that can be given a new member ID.
const b = 1

// design is one way to build the rejoin, and the size of the case in which it is searched.
type design struct {
	// One rule protects a member that has rejoined and has yet to catch up, or else none does.
	watermark bool // it acts as if it had the term and the log that the rejoin saw
	deaf      bool // it ignores those outside the membership that the rejoin saw
	newID     bool // an empty or discarded disk loses its member ID, and gets another as a learner

	// Each of these leaves out a part of the watermark's design.
	noBarrier, noTerm, noLog, noOwnVote, majorityWillDo, noNote bool
	// Each of these leaves out or weakens a rule about old memberships.
	noPlan, planForMinority, noFormerNote, noLoneGuard, noLearners, allButOneWillDo bool
	// onceTrusted has a disk that is rolled back say that disks are trusted. The next two take too few disks' word for it.
	onceTrusted, ownWord, votersWord bool
	// hearsay lets a stopped member apply an entry of its log that another has applied. With byIndex, any entry at that index will do.
	hearsay, byIndex bool
	// trust is the setting trust-disks. With forgetsEmptiness, a disk that is half rebuilt passes for intact.
	trust, forgetsEmptiness bool
	// unattended has no operator. Otherwise one resumes the group without any empty voter, or with majorityWillDo any absent one.
	unattended bool

	voters                  int
	terms, entries, crashes uint8
	wipes, rollbacks        bool
	twoBadDisks             bool
	// sturdy members never crash.
	sturdy memberSet
	// discards lets a leader give B a fresh copy though its disk is intact, as after two crashes in a row.
	discards bool
	// replaces has the last voter replaced by a spare. Members in missed are cut off while that happens,
	// which lets the search start after it.
	replaces bool
	missed   memberSet
	// deposed has the first of those believe that it still leads, in the term before the replacement.
	deposed bool

	// past makes the world in which the search starts, if there is a longer history. That has so many member IDs in all,
	// of which the first voters were the group before it, and the planned are to be in the end.
	past    func(*world)
	members int
	planned memberSet
	// recovered means that the last two member IDs are for the nodes of the two before.
	recovered bool
	// damaged has the leader of two remove B, and then give a vote to the spare, which stands for B's fresh copy.
	damaged bool

	verdicts map[question]verdict
}

// rejoinState is what the rejoin adds to a member.
type rejoinState struct {
	stopped, empty, incomplete bool
	// trusting is the setting that an old disk has brought back.
	trusting bool
	// noted is how much of the committed log the membership in its rebuild note reflects.
	noted uint8
	// barrier is the write that a leader has proposed since the member stopped.
	barrier entryID
	// These are set by the rule that protects it. goal is what it must apply to count as caught up.
	markTerm uint8
	markLog  entryID
	ignores  memberSet
	goal     uint8
}

// tidy drops what no longer restrains a member, so that worlds which differ only in that are one.
func (m *member) tidy() {
	if m.applied >= m.goal && !m.stopped {
		m.goal, m.ignores, m.incomplete = 0, 0, false
	}
	if m.applied >= m.noted {
		m.noted = 0
	}
	if m.term >= m.markTerm {
		m.markTerm = 0
	}
	if m.log.end() >= m.markLog {
		m.markLog = 0
	}
}

// The member IDs after the voters' are the spare's, and a new one for B.
func (d *design) spare() memberSet  { return 1 << d.voters }
func (d *design) leaver() memberSet { return d.spare() >> 1 }

func (d *design) successor() memberSet {
	if !d.newID {
		return 0
	}
	return d.spare() << 1
}

func (d *design) size() int {
	switch {
	case d.members != 0:
		return d.members
	case d.newID:
		return d.voters + 2
	case d.replaces:
		return d.voters + 1
	}
	return d.voters
}

func (d *design) start() (w world) {
	if d.past != nil {
		d.past(&w)
		return w
	}
	term := uint8(1)
	if d.deposed {
		term++
		w.members[bits.TrailingZeros8(uint8(d.missed))].leads = true
	}
	if d.missed != 0 {
		w.committed = w.committed.with(entry{term, d.spare()}).with(entry{term, d.leaver()})
	}
	for i := range d.size() {
		m := &w.members[i]
		m.term, m.stopped = 1, d.successor().has(i)
		if !d.missed.has(i) && !m.stopped {
			m.term, m.log, m.applied = term, w.committed, w.committed.length
		}
	}
	w.members[0].leads = true
	return w
}

// nextChange returns the vote that a leader should give or take next, if any.
func (d *design) nextChange(w *world, leader *member) memberSet {
	done := leader.log.toggled()
	switch {
	case d.damaged && !done.has(b):
		return 1 << b
	case d.damaged && done&d.spare() == 0 && w.members[d.voters].log == leader.log:
		return d.spare()
	case d.replaces && done&d.spare() == 0:
		return d.spare()
	case d.replaces && done&d.leaver() == 0:
		return d.leaver()
	case d.newID && w.members[b].empty && !done.has(b):
		return 1 << b
	case d.newID && done.has(b) && done&d.successor() == 0 && w.members[d.voters+1].log == leader.log:
		return d.successor()
	}
	for i := d.voters; d.recovered && i < d.size(); i++ {
		if !done.has(i) && w.members[i].log == leader.log {
			return 1 << i
		}
	}
	return 0
}

func (w *world) linked(i, j int) bool {
	a, b := &w.members[i], &w.members[j]
	return !a.stopped && !b.stopped && !a.ignores.has(j) && !b.ignores.has(i)
}

func (d *design) mayFollow(m *member, term uint8) bool { return d.noTerm || term >= m.markTerm }

func (d *design) mayVote(m *member, forItself bool, voters memberSet, term uint8, log entryID) bool {
	if voters.count() == 1 { // There is no message to drop.
		return d.noLoneGuard || log >= m.markLog
	}
	return forItself && d.noOwnVote || (d.noTerm || term > m.markTerm) && (d.noLog || log >= m.markLog)
}

func (d *design) steps(w *world, visit func(step)) {
	yield := func(s step) {
		for i := range d.size() {
			s.members[i].tidy()
		}
		if s.crashes == d.crashes {
			s.badDisks = 0
		}
		visit(s)
	}
	for i := range d.size() {
		if m := &w.members[i]; m.stopped {
			d.admit(w, i, yield)
			d.leave(w, i, yield)
			d.resume(w, i, yield)
			d.takeWord(w, i, yield)
			continue
		} else if m.leads {
			d.lead(w, i, yield)
		}
		d.campaign(w, i, yield)
		d.crash(w, i, yield)
	}
}

// crash stops a member. One disk in a run, or two, may also be wiped, or put back to any state that it has had, so long as
// those are a minority.
func (d *design) crash(w *world, i int, yield func(step)) {
	if w.crashes == d.crashes || d.sturdy.has(i) {
		return
	}
	next, before := *w, w.members[i]
	m := &next.members[i]
	next.crashes++
	m.follow(m.term)
	m.rejoinState = rejoinState{
		stopped: true, empty: m.empty, incomplete: m.incomplete && !d.forgetsEmptiness, noted: m.noted, trusting: m.trusting,
	}
	yield(step{next, "crashes%.0d", i, 0})
	if d.damaged && i == b {
		unreadable := next
		d.clear(&unreadable.members[i], &before)
		yield(step{unreadable, "stops, and has only its note%.0d", i, 0})
	}
	next.badDisks++
	voters := d.votersOf(&member{log: w.committed, applied: w.committed.length})
	if next.badDisks > 1 && !d.twoBadDisks || int(next.badDisks) > voters.count()-voters.quorum() {
		return
	}
	for length := uint8(0); d.rollbacks && length <= before.log.length; length++ {
		m.log, m.noted, m.trusting = before.log.prefix(length), 0, d.onceTrusted
		// A disk that holds a change of membership knew all the entries before that to be committed.
		var known uint8
		for index, e := range m.log.entries[:length] {
			if e.toggles != 0 {
				known = uint8(index)
			}
		}
		for m.applied = min(known, before.applied); m.applied <= min(length, before.applied); m.applied++ {
			m.term = m.log.lastTerm()
			yield(step{next, "crashes, and its disk goes back to %d entries", i, int(length)})
		}
	}
	if d.wipes {
		m.discard()
		yield(step{next, "crashes, and its disk is wiped%.0d", i, 0})
	}
}

func (m *member) discard() {
	*m = member{rejoinState: rejoinState{stopped: true, empty: true, incomplete: true}}
}

// clear empties a disk at a leader's word.
func (d *design) clear(m, leader *member) {
	m.discard()
	if !d.noNote {
		m.noted = leader.applied
	}
}

// rejoin starts member i, having seen this membership, term and log.
func (d *design) rejoin(w *world, i int, voters memberSet, term uint8, log entryID) {
	m := &w.members[i]
	m.stopped, m.barrier = false, 0
	if d.watermark {
		m.markTerm, m.markLog = term, log
	}
	if d.deaf {
		m.ignores = ^voters
	}
	if d.deaf || d.trust {
		m.goal = w.committed.length
	}
	m.incomplete = m.incomplete && d.trust
}

// admit is the way to rejoin when there is a leader.
func (d *design) admit(w *world, i int, yield func(step)) {
	m := &w.members[i]
	for j := range d.size() {
		leader, next := &w.members[j], *w
		voters := d.votersOf(leader)
		switch {
		case !leader.leads:
		case d.successor().has(i):
			if !voters.has(b) {
				d.rejoin(&next, i, voters, 0, 0)
				yield(step{next, "starts as a learner%.0d", i, 0})
			}
		case !voters.has(i) || d.newID && m.empty:
		case m.barrier == 0 && !d.noBarrier:
			if leader.log.length < d.entries {
				next.members[j].log = leader.log.with(entry{term: leader.term})
				next.members[i].barrier = next.members[j].log.end()
				yield(step{next, "asks the leader of term %d for admission", i, int(leader.term)})
			}
		case d.noBarrier || uint8(m.barrier>>4) == leader.term && uint8(m.barrier&15) <= leader.applied:
			if d.discards && i == b && !m.empty {
				discarded := *w
				d.clear(&discarded.members[i], leader)
				yield(step{discarded, "discards an intact disk%.0d", i, 0})
			}
			if d.votersOf(m) != voters {
				d.clear(&next.members[i], leader)
			}
			if !d.newID || !next.members[i].empty {
				next.members[j].match[i] = 0
				d.rejoin(&next, i, voters, leader.term, leader.log.prefix(leader.applied).end())
			}
			yield(step{next, "is admitted in term %d", i, int(leader.term)})
		}
	}
}

// leave has a leader turn away a member that has been replaced, or left out by a recovery. The latter's node then joins.
func (d *design) leave(w *world, i int, yield func(step)) {
	for j := range d.size() {
		leader, next := &w.members[j], *w
		if d.past == nil || !leader.leads || w.members[i].empty || d.planned.has(i) || d.votersOf(leader).has(i) {
			continue
		}
		d.clear(&next.members[i], leader)
		if d.noFormerNote {
			next.members[i].noted = 0
		}
		if d.recovered {
			d.rejoin(&next, i+2, 0, leader.term, leader.log.prefix(leader.applied).end())
		}
		yield(step{next, "is turned away in term %d", i, int(leader.term)})
	}
}

// takeWord has a member learn of a commit from a report. Coppice does so only for the entry that removed the one who reports.
func (d *design) takeWord(w *world, i int, yield func(step)) {
	m := &w.members[i]
	for j := range d.size() {
		other, next := &w.members[j], *w
		if at := other.applied; d.hearsay && at > m.applied && at <= m.log.length && (d.byIndex || m.log.prefix(at).end() == other.log.prefix(at).end()) {
			next.apply(i, at)
			yield(step{next, "takes another's word that entry %d is committed", i, int(at)})
		}
	}
}

// isWhole reports whether a set has both member IDs of each node, or neither.
func (d *design) isWhole(s memberSet) bool { return !d.recovered || s>>1&0b11 == s>>3&0b11 }

// resume is the way to rejoin when none of those who answer leads.
func (d *design) resume(w *world, i int, yield func(step)) {
	m := &w.members[i]
	if m.empty || d.successor().has(i) {
		return
	}
	var leaderless memberSet
	for j := range d.size() {
		if !w.members[j].leads {
			leaderless |= 1 << j
		}
	}
	for heard := leaderless; heard != 0; heard = (heard - 1) & leaderless {
		if !heard.has(i) || !d.isWhole(heard) {
			continue
		}
		switch v := d.decide(w, i, heard); {
		case v.step == etcdgroup.StartOnTrust, d.ownWord && m.trusting:
			next := *w
			d.rejoin(&next, i, 0, 0, 0)
			yield(step{next, "is trusted%.0d", i, 0})
		case v.step == etcdgroup.Start && (d.watermark || v.isAmongTheBest(w, i)):
			next := *w
			d.rejoin(&next, i, v.voters, v.term, v.log)
			yield(step{next, "starts with no leader, having heard the set %06b", i, int(heard)})
		}
	}
}

// isAmongTheBest is for designs with no watermark. Only a quorum may start, so that no one is elected without the best log's vote.
func (v verdict) isAmongTheBest(w *world, i int) bool {
	m, ahead := &w.members[i], 0
	for j, other := range w.members {
		outranks := other.log.end() > m.log.end() || other.log.end() == m.log.end() && j < i
		if v.withLogs.has(j) && j != i && (!other.stopped || outranks) {
			ahead++
		}
	}
	return ahead < v.voters.quorum()
}

// The cases. The last voter is the one that is replaced.
var (
	three = design{voters: 3, terms: 2, entries: 2, crashes: 1, wipes: true, rollbacks: true}
	// A member that has been replaced does not know it.
	former = design{voters: 3, terms: 2, entries: 3, crashes: 1, wipes: true, rollbacks: true, replaces: true, missed: 0b100}
	// Nor does one of the five that remain.
	five = design{voters: 5, terms: 2, entries: 3, crashes: 1, wipes: true, replaces: true, missed: 0b11000, sturdy: ^memberSet(1 << b)}
)

// with returns a design with some changes.
func (d design) with(changes ...func(*design)) design {
	for _, change := range changes {
		change(&d)
	}
	return d
}

func watermark(d *design) { d.watermark = true }
func deaf(d *design)      { d.deaf = true }
func newID(d *design)     { d.newID, d.entries = true, maxEntries }
func deposed(d *design)   { d.deposed = true }
func hearsay(d *design)   { d.hearsay = true }
func trusting(d *design) {
	d.trust, d.rollbacks, d.crashes, d.sturdy = true, false, 2, ^memberSet(1<<b)
}

// discarding has B's intact disk discarded, and the disk of A or B rolled back.
func discarding(d *design) {
	d.discards, d.wipes, d.crashes, d.sturdy = true, false, 2, ^memberSet(0b11)
}

func isLong() bool { return os.Getenv("COPPICE_LONG") != "" }

func losesAnEntry(w *world) bool { return w.broken }

func TestARejoinLosesNoWrite(t *testing.T) {
	designs := map[string]design{
		"three voters":     three.with(watermark, hearsay),
		"a former member":  former.with(watermark, hearsay),
		"a deposed leader": five.with(watermark, deposed),
		"resumed without the absent, if no disk is old": three.with(watermark, func(d *design) { d.majorityWillDo, d.rollbacks, d.crashes = true, false, 2 }),
		"trusted disks": former.with(watermark, trusting),
	}
	if isLong() {
		maps.Copy(designs, map[string]design{
			"five voters":          five.with(watermark),
			"two crashes":          three.with(watermark, func(d *design) { d.terms, d.entries, d.crashes = 3, 3, 2 }),
			"during a replacement": former.with(watermark, hearsay, func(d *design) { d.missed, d.sturdy = 0, 0b1100 }),
			"a discarded disk":     former.with(watermark, discarding, func(d *design) { d.entries = 4 }),

			// The other designs are safe too, in the easiest case.
			"deafness":        former.with(deaf),
			"a new member ID": former.with(newID, func(d *design) { d.sturdy = ^memberSet(1 << b) }),
		})
	}
	requireSafe(t, designs)
}

func requireSafe(t *testing.T, designs map[string]design) {
	for name, d := range designs {
		t.Run(name, func(t *testing.T) {
			worlds, story := d.search(losesAnEntry)
			t.Log(worlds, "states")
			if story != nil {
				t.Errorf("a committed entry is lost:\n%s", strings.Join(story, "\n"))
			}
		})
	}
}

func TestARejoinCanSucceed(t *testing.T) {
	d := three.with(watermark, func(d *design) { d.crashes = 2 }) // badDisks is kept while a crash remains
	_, story := d.search(func(w *world) bool {
		stopped := slices.ContainsFunc(w.members[:d.voters], func(m member) bool { return m.stopped })
		return w.badDisks == 1 && !stopped && w.committed.lastTerm() > 1
	})
	if story == nil {
		t.Error("with a bad disk, the members never all run and commit in a later term")
	}
}

func TestOtherDesignsLoseWrites(t *testing.T) {
	designs := map[string]design{
		"no rule at all":           former,
		"no barrier":               three.with(watermark, func(d *design) { d.noBarrier = true }),
		"no term in the watermark": five.with(watermark, deposed, func(d *design) { d.noTerm = true }),
		"no log in the watermark":  three.with(watermark, func(d *design) { d.noLog = true }),
		"a free vote for itself":   three.with(watermark, func(d *design) { d.noOwnVote = true }),
		"a majority of reports":    three.with(watermark, func(d *design) { d.majorityWillDo = true }),
		"trust in an old disk":     three.with(watermark, func(d *design) { d.trust = true }),
		"trust in half a copy":     former.with(watermark, trusting, func(d *design) { d.forgetsEmptiness, d.noNote = true, true }),
		"hearsay by index alone":   three.with(watermark, hearsay, func(d *design) { d.byIndex = true }),
		"deafness and five voters": five.with(deaf, deposed),
	}
	if isLong() {
		designs["no rebuild note"] = former.with(watermark, discarding, func(d *design) { d.noNote = true })
		designs["a new member ID and a discarded disk"] = former.with(newID, discarding, func(d *design) { d.entries = 4 })
	}
	requireFlawed(t, designs)
}

func requireFlawed(t *testing.T, designs map[string]design) {
	for name, d := range designs {
		t.Run(name, func(t *testing.T) {
			worlds, story := d.search(losesAnEntry)
			t.Logf("after %d states:\n%s", worlds, strings.Join(story, "\n"))
			if story == nil {
				t.Error("the model does not notice the flaw")
			}
		})
	}
}
