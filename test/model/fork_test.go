package model

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// This file has an operator resume a group whenever the server's Reports.Decide lets one, though a disk is old. Writes are then
// missing from the group. What must hold is that no disk loses an entry which it knows to be committed, and that no log
// joins two histories. Unlike in raft_test.go a write has an identity, and Raft goes by its term and index alone.
// Membership is fixed, and a member's history is what the server's Terms keep of it.

const forkEntries, forkMembers = 4, 5

// write is known by who proposed it, and how many crashes there had been.
type write struct {
	term        uint32
	by, crashes uint8
}

type disk struct {
	log            [forkEntries]write
	length, commit uint8
	// noted is the latest jump that it has been told of.
	term, noted uint32
}

func (d *disk) termAt(index uint8) uint32 {
	if index == 0 {
		return 1
	}
	return d.log[index-1].term
}

func (d *disk) end() uint64 { return uint64(d.termAt(d.length))<<8 | uint64(d.length) }

type peer struct {
	disk
	stopped, leads bool
	// markTerm and markLog are its vote watermark. admittedIn is the term of the leader that has judged it.
	markTerm, admittedIn uint32
	markLog              uint64
}

type forking struct {
	peers                                   [forkMembers]peer
	crashes, elections, resumes, rolledBack uint8
	// lost is set when a disk drops an entry that it knew to be committed, and spliced when a member follows a leader and differs from it.
	// halted is set when the rule has found rivals.
	lost, spliced, halted bool
}

// forks is the case that is searched.
type forks struct {
	voters                               int
	entries, crashes, elections, resumes uint8
	// mortal members may crash, and the old ones may then be put back, once between them.
	mortal, old memberSet
	// Each of these leaves out a part of the design.
	noJump, noLanes, noNote, noJudge, noGuard, anyLane bool
	// past changes the world in which the search starts.
	past func(*forking)

	verdicts map[forkQuestion]forkVerdict
}

type forkQuestion struct {
	disks [forkMembers]disk
	heard memberSet
	self  int
}

type forkVerdict struct {
	etcdgroup.Verdict
	rivals bool
}

func (f *forks) progress(i int, d *disk) (p etcdgroup.Progress) {
	p.MemberID, p.Term, p.Members = uint64(i+1), uint64(d.term), membersOf(1<<f.voters-1, 0)
	p.Reached = etcdgroup.Reached{0: uint64(d.noted)}
	for index := range d.length + 1 {
		p.Last.Term, p.Last.Index = uint64(d.termAt(index)), realIndex(index)
		p.Terms = p.Terms.With(p.Last)
		if index == d.commit {
			p.Committed = p.Last
		}
	}
	return p
}

// decide excuses every member that is not heard.
func (f *forks) decide(w *forking, self int, heard memberSet) forkVerdict {
	q := forkQuestion{heard: heard, self: self}
	for i := range f.voters {
		if heard.has(i) {
			q.disks[i] = w.peers[i].disk
		}
	}
	if v, known := f.verdicts[q]; known {
		return v
	}
	reports := etcdgroup.Reports{}
	for i := range f.voters {
		report := etcdgroup.Report{Phase: etcdgroup.Waiting, Founded: true, Plan: planOf(1<<f.voters - 1), Progress: f.progress(i, &q.disks[i])}
		if heard.has(i) {
			reports[addrOf(i)] = report
		}
	}
	f.verdicts[q] = forkVerdict{reports.Decide(addrOf(self), reports.Missing()), reports.Rivals() != nil}
	return f.verdicts[q]
}

type forkMove func(next forking, format string, args ...any)

func (f *forks) steps(w *forking, yield func(forking, func() string)) {
	move := func(next forking, format string, args ...any) {
		yield(next, func() string { return fmt.Sprintf(format, args...) })
	}
	if w.halted {
		return
	}
	for i := range f.voters {
		switch p := &w.peers[i]; {
		case p.stopped:
			f.start(w, i, move)
			f.admit(w, i, move)
			continue
		case p.leads:
			f.lead(w, i, move)
		default:
			f.campaign(w, i, move)
		}
		f.crash(w, i, move)
	}
}

func (p *peer) stop() { *p = peer{disk: p.disk, stopped: true} }

func (f *forks) crash(w *forking, i int, move forkMove) {
	if w.crashes == f.crashes || !f.mortal.has(i) {
		return
	}
	next := *w
	p := &next.peers[i]
	next.crashes++
	p.stop()
	move(next, "%s crashes", addrOf(i))
	if f.old.has(i) && w.rolledBack == 0 {
		p.disk, next.rolledBack = disk{term: 1}, 1
		move(next, "%s crashes, and its disk is put back", addrOf(i))
	}
}

func (f *forks) start(w *forking, i int, move forkMove) {
	var leaderless memberSet
	for j := range f.voters {
		if !w.peers[j].leads {
			leaderless |= 1 << j
		}
	}
	for heard := leaderless; heard != 0; heard = (heard - 1) & leaderless {
		isResume := heard.count() < f.voters
		if !heard.has(i) || isResume && w.resumes == f.resumes {
			continue
		}
		v, next := f.decide(w, i, heard), *w
		p := &next.peers[i]
		if v.rivals && !isResume {
			next.halted = true
			move(next, "%s finds rivals", addrOf(i))
		}
		if v.Step != etcdgroup.Start {
			continue
		}
		p.stopped, p.markTerm, p.markLog = false, uint32(v.Mark.Term), v.Mark.Log.Term<<8|(v.Mark.Log.Index-1)
		if f.noLanes {
			v.Jump &^= 1<<18 - 1
		}
		if !f.noJump {
			p.term = max(p.term, uint32(v.Jump))
		}
		for j := range f.voters {
			if heard.has(j) && !f.noNote {
				next.peers[j].noted = max(next.peers[j].noted, uint32(v.Jump))
			}
		}
		if isResume {
			next.resumes++
		}
		move(next, "%s starts in term %d, having heard the set %05b", addrOf(i), p.term, heard)
	}
}

// admit has a leader judge a disk once it has committed in its term. The disk is then kept, or replaced by a copy.
func (f *forks) admit(w *forking, i int, move forkMove) {
	for j := range f.voters {
		leader, next := &w.peers[j], *w
		if !leader.leads || leader.commit < leader.length || !f.isConfirmed(w, j) {
			continue
		}
		p := &next.peers[i]
		standing := f.progress(j, &leader.disk).Judge(f.progress(i, &p.disk))
		if standing == etcdgroup.Forked && !f.noJudge {
			next.halted = true
			move(next, "%s finds that %s is a rival", addrOf(j), addrOf(i))
			continue
		}
		p.stopped, p.markTerm, p.markLog, p.admittedIn = false, leader.term, leader.end(), leader.term
		move(next, "%s is admitted with its disk", addrOf(i))
		next.lost = !p.sharesUpTo(&leader.disk, p.commit)
		p.log, p.length, p.commit, p.term = leader.log, leader.length, leader.commit, leader.term
		move(next, "%s is admitted, and takes a copy", addrOf(i))
	}
}

// isConfirmed reports whether a running quorum is in a leader's term and has all its log, as after an admission's write.
func (f *forks) isConfirmed(w *forking, i int) bool {
	var holders memberSet
	for j, p := range w.peers[:f.voters] {
		if !p.stopped && p.term == w.peers[i].term && p.end() == w.peers[i].end() {
			holders |= 1 << j
		}
	}
	return holders.count() > f.voters/2
}

func (d *disk) sharesUpTo(other *disk, length uint8) bool {
	for index := range length {
		if d.log[index] != other.log[index] {
			return false
		}
	}
	return true
}

// campaign elects a member in the term after the latest of its voters', which their answers to a pre-vote have taught it.
func (f *forks) campaign(w *forking, i int, move forkMove) {
	candidate := &w.peers[i]
	if w.elections == f.elections || candidate.length == f.entries {
		return
	}
	for votes := memberSet(1<<f.voters - 1); votes != 0; votes-- {
		willing, term := votes.has(i) && votes.count() == f.voters/2+1, uint32(0)
		for j, voter := range w.peers[:f.voters] {
			if votes.has(j) {
				willing = willing && !voter.stopped && candidate.end() >= max(voter.end(), voter.markLog)
				term = max(term, voter.term+1, voter.markTerm+1)
			}
		}
		for j, voter := range w.peers[:f.voters] {
			mayTake := etcdgroup.Reached{0: uint64(voter.noted)}.MayTake(uint64(max(voter.term, voter.markTerm)), uint64(term))
			willing = willing && (!votes.has(j) || mayTake || f.anyLane)
		}
		if !willing {
			continue
		}
		next := *w
		next.elections++
		for j := range f.voters {
			if votes.has(j) {
				next.peers[j].term, next.peers[j].leads = term, j == i
			}
		}
		next.propose(i)
		move(next, "%s is elected in term %d by the set %05b", addrOf(i), term, votes)
	}
}

func (w *forking) propose(i int) {
	p := &w.peers[i]
	p.log[p.length] = write{p.term, uint8(i), w.crashes}
	p.length++
}

func (f *forks) lead(w *forking, i int, move forkMove) {
	leader := &w.peers[i]
	if next := *w; leader.length < f.entries && leader.commit == leader.length {
		next.propose(i)
		move(next, "%s proposes a write", addrOf(i))
	}
	for j, p := range w.peers[:f.voters] {
		if j != i && !p.stopped && max(p.term, p.markTerm) <= leader.term {
			f.replicate(w, i, j, move)
		}
	}
	next := *w
	next.peers[i].leads = false
	move(next, "%s steps down", addrOf(i))
}

// replicate sends a follower the leader's log, from the last entry at which the two have the same term.
func (f *forks) replicate(w *forking, i, j int, move forkMove) {
	next := *w
	leader, p := &next.peers[i], &next.peers[j]
	from := min(leader.length, p.length)
	for leader.termAt(from) != p.termAt(from) {
		from--
	}
	if from < p.commit && p.admittedIn != leader.term && !f.noGuard {
		p.stop()
		move(next, "%s is sent entries from below its commit index, and rejoins", addrOf(j))
		return
	}
	from = max(from, p.commit) // Raft answers such an append with its commit index, and the leader goes on from there.
	p.term, p.leads = leader.term, false
	if from < leader.length {
		copy(p.log[from:], leader.log[from:])
		p.length = leader.length
	}
	next.spliced = !p.sharesUpTo(&leader.disk, max(from, leader.length))
	p.commit = max(p.commit, leader.commit)
	if f.isConfirmed(&next, i) {
		leader.commit = leader.length
	}
	move(next, "%s takes the log of %s", addrOf(j), addrOf(i))
}

// story returns the shortest way to a world that the caller is looking for, or "". A leads, and old disks go back to the start.
func (f forks) story(t *testing.T, sought func(*forking) bool) string {
	var start forking
	for i := range f.voters {
		start.peers[i].term = 1
	}
	start.peers[0].leads = true
	if f.past != nil {
		f.past(&start)
	}
	f.verdicts = map[forkQuestion]forkVerdict{}
	worlds, story := search(start, f.steps, sought)
	t.Log(worlds, "states")
	return strings.Join(story, "\n")
}

func (f forks) with(change func(*forks)) forks {
	change(&f)
	return f
}

var (
	oneResume = forks{voters: 3, entries: 2, crashes: 2, elections: 1, resumes: 1, mortal: 0b111, old: 0b1}
	// A is resumed with one member, forgets that, and is resumed with the other.
	twoResumes = forks{voters: 3, entries: 2, crashes: 2, elections: 2, resumes: 2, mortal: 0b1, old: 0b1}
	fiveResume = forks{voters: 5, entries: 1, crashes: 1, elections: 1, resumes: 1, mortal: 0b1, old: 0b1}
	// A, B and E were resumed, and C has heard only the term of their first leader. A and B have both been put back.
	twoOld = forks{voters: 5, entries: 2, elections: 1, resumes: 1, past: func(w *forking) {
		const first = 2<<18 | 0b10011<<12 + 1
		w.peers[0].stop()
		w.peers[1].stop()
		w.peers[2].term = first
		w.peers[4].disk = disk{log: [forkEntries]write{{first, 4, 1}, {first + 1, 4, 1}}, length: 2, commit: 2, term: first + 1}
	}}
)

func losesOrSplices(w *forking) bool { return w.lost || w.spliced }

func TestAResumeOnAnOldDiskCostsNoOtherDiskWhatItHasCommitted(t *testing.T) {
	cases := map[string]forks{"one resume": oneResume, "two resumes": twoResumes, "five voters": fiveResume, "two old disks of five": twoOld}
	if isLong() {
		cases["any crash in two resumes"] = twoResumes.with(func(f *forks) { f.mortal = 0b111 })
		cases["two old disks, and two elections"] = twoOld.with(func(f *forks) { f.elections, f.resumes = 2, 2 })
		cases["three entries"] = twoResumes.with(func(f *forks) { f.entries = 3 })
	}
	for name, f := range cases {
		t.Run(name, func(t *testing.T) {
			if story := f.story(t, losesOrSplices); story != "" {
				t.Errorf("a committed entry is lost, or two histories are joined:\n%s", story)
			}
		})
	}
}

func TestAResumeOnAnOldDiskCanLeaveRivals(t *testing.T) {
	if oneResume.story(t, func(w *forking) bool { return w.halted }) == "" {
		t.Error("the history never forks")
	}
}

func TestAResumeOnSoundDisksLeavesNoRivals(t *testing.T) {
	sound := oneResume.with(func(f *forks) { f.old, f.elections, f.mortal = 0, 2, 0b101 })
	if story := sound.story(t, func(w *forking) bool { return w.halted || losesOrSplices(w) }); story != "" {
		t.Errorf("the group needs an operator again:\n%s", story)
	}
}

func TestEachRuleAboutForksIsNeeded(t *testing.T) {
	for name, f := range map[string]forks{
		"no jump":                        oneResume.with(func(f *forks) { f.noJump = true }),
		"one lane for every resume":      twoResumes.with(func(f *forks) { f.noLanes = true }),
		"a jump that no one else notes":  twoResumes.with(func(f *forks) { f.noNote, f.anyLane = true, true }),
		"a term that anyone may pass on": twoOld.with(func(f *forks) { f.anyLane = true }),
		"a leader that judges no disk":   oneResume.with(func(f *forks) { f.noJudge = true }),
		"no guard in a running member":   oneResume.with(func(f *forks) { f.noGuard = true }),
	} {
		t.Run(name, func(t *testing.T) {
			story := f.story(t, losesOrSplices)
			t.Log(story)
			if story == "" {
				t.Error("the model does not notice the flaw")
			}
		})
	}
}
