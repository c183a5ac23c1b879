package model

import (
	"fmt"
	"strings"
	"testing"
)

// This file is lineage.go of internal/cluster/etcdgroup: three nodes, and a few recoveries under any clock. The other
// files show that one history loses no write. So here each acknowledges one as it begins, its running members act as one,
// and no disk forgets.

const (
	sites, allSites = 3, memberSet(0b111)
	maxRecoveries   = 3
)

// history is what follows one recovery. The first is the group as it was founded.
type history struct {
	parent, epoch uint8
	voters        memberSet
	// met has a bit for each history that its recovery heard of.
	met uint8
}

// site is a node and its member.
type site struct {
	up, running, inUse bool
	history            uint8
}

type rivalry struct {
	sites     [sites]site
	histories [maxRecoveries + 1]history
	// last is the history of the operator's last recovery.
	last uint8
	// deleted is set when a disk is deleted that has a write which the group lacks.
	deleted bool
	// undone has the voters of the last history, if one of them has just given that up for one that the operator had, or has
	// been passed over by a recovery.
	undone memberSet
	// undoneInUse means that this member had served since its node started.
	undoneInUse bool
}

// rules is one way to settle rivals, and the faults under which it is searched.
type rules struct {
	recoveries uint8
	// wrongClocks may say anything. With outOfReach, the operator may recover a group while missing nodes are running.
	wrongClocks, outOfReach, trust bool
	// neverGivesWay drops the exception for a majority that the clock favours.
	neverGivesWay bool
	// Each of these leaves out a part of the design.
	noClock, noLineage, epochWillDo, joinsEarlier, joinsMinority, givesWayInUse bool
}

func (w *rivalry) epoch(h uint8) uint8 { return w.histories[h].epoch }

func (w *rivalry) descends(h, from uint8) bool {
	return h == from || h != 0 && w.descends(w.histories[h].parent, from)
}

// lineage has a bit for each history that one descends from, or has given up.
func (w *rivalry) lineage(h uint8) uint8 { return 1<<h | w.histories[h].met }

func (w *rivalry) supersedes(h, other uint8) bool { return h != other && w.lineage(h)&(1<<other) != 0 }

func (w *rivalry) where(is func(site) bool) (s memberSet) {
	for i := range sites {
		if is(w.sites[i]) {
			s |= 1 << i
		}
	}
	return s
}

func (w *rivalry) holders(h uint8) memberSet {
	return w.where(func(s site) bool { return s.history == h })
}

// leading returns the running members of a history, if they are a quorum.
func (w *rivalry) leading(h uint8) memberSet {
	if running := w.where(func(s site) bool { return s.running && s.history == h }); running.decides(w.histories[h].voters) {
		return running
	}
	return 0
}

// isLatest reports whether no member that was heard has a later epoch than a history's.
func (w *rivalry) isLatest(h uint8, heard memberSet) bool {
	return heard&w.where(func(s site) bool { return w.epoch(s.history) > w.epoch(h) }) == 0
}

func (r *rules) parted(w *rivalry, a, b uint8) bool {
	return !r.noLineage && a != b && !w.supersedes(a, b) && !w.supersedes(b, a)
}

// rivals is Reports.Rivals, where best is the latest history that was heard of.
func (r *rules) rivals(w *rivalry, best uint8, heard memberSet) bool {
	inUse := heard & w.where(func(s site) bool { return s.inUse })
	for i, s := range w.sites {
		givesWay := !r.neverGivesWay && w.epoch(best) > w.epoch(s.history) &&
			w.histories[best].voters.decides(allSites) && !w.histories[s.history].voters.decides(allSites) &&
			(r.givesWayInUse || !inUse.has(i) || inUse&w.holders(best) != 0)
		if heard.has(i) && r.parted(w, best, s.history) && !givesWay {
			return true
		}
	}
	return false
}

func (r *rules) steps(w *rivalry, yield func(rivalry, func() string)) {
	if w.undone != 0 {
		return
	}
	for i, s := range w.sites {
		move := func(next rivalry, format string, args ...any) {
			yield(next, func() string { return fmt.Sprintf("%c ", 'A'+i) + fmt.Sprintf(format, args...) })
		}
		next := *w
		next.sites[i] = site{up: !s.up, history: s.history}
		move(next, "is up: %v", !s.up)
		if s.running {
			next = *w
			next.sites[i].running = false
			move(next, "stops, and will rejoin")
		}
		if quorum := w.leading(s.history); quorum.has(i) {
			move(w.serve(quorum), "serves")
		}
		if s.up {
			r.admit(w, i, move)
			r.withoutLeader(w, i, move)
		}
	}
}

func (w *rivalry) serve(quorum memberSet) rivalry {
	next := *w
	for i := range sites {
		next.sites[i].inUse = next.sites[i].inUse || quorum.has(i)
	}
	return next
}

// admit has member i join any leader that will have it.
func (r *rules) admit(w *rivalry, i int, move func(rivalry, string, ...any)) {
	own := w.sites[i]
	for j, leader := range w.sites {
		h, quorum := leader.history, w.leading(leader.history)
		if own.running || !quorum.has(j) || !r.noLineage && w.supersedes(own.history, h) {
			continue
		}
		later, isEarlier := h, w.epoch(h) < w.epoch(own.history)
		if isEarlier {
			later = own.history
		}
		favoured := (!isEarlier || r.joinsEarlier) && (w.histories[h].voters.decides(allSites) || r.joinsMinority)
		if !favoured && r.parted(w, h, own.history) || own.inUse && leader.inUse && r.rivals(w, later, 1<<i|1<<j) {
			continue
		}
		next := w.serve(quorum)
		next.sites[i] = next.sites[j]
		next.histories[h].voters |= 1 << i
		// Only a disk of the same history names a member that has joined it.
		redundant := w.epoch(own.history) == w.epoch(h) && (r.epochWillDo || own.history == h)
		next.deleted = redundant && !w.descends(h, own.history)
		if own.history == w.last && h != w.last {
			next.undone, next.undoneInUse = w.histories[w.last].voters, own.inUse
		}
		move(next, "joins %c", 'A'+j)
	}
}

// withoutLeader has member i resume or be recovered, on the reports of any nodes of which none leads.
func (r *rules) withoutLeader(w *rivalry, i int, move func(rivalry, string, ...any)) {
	h, up := w.sites[i].history, w.where(func(s site) bool { return s.up })
	leaderless := w.where(func(s site) bool { return s.up && !(s.running && w.leading(s.history) != 0) })
	for heard := leaderless; heard != 0; heard = (heard - 1) & leaderless {
		if !heard.has(i) || !w.isLatest(h, heard) || r.rivals(w, h, heard) {
			continue
		}
		logs := heard & w.holders(h)
		resumes := logs.decides(w.histories[h].voters) && heard == allSites
		if resumes || r.trust && logs.decides(allSites) {
			next := *w
			next.sites[i].running = true
			move(next, "resumes, having heard the set %03b", heard)
		}
		if !resumes && w.last < r.recoveries && (heard == up || r.outOfReach) {
			r.recover(w, i, heard, move)
		}
	}
}

func (r *rules) recover(w *rivalry, i int, heard memberSet, move func(rivalry, string, ...any)) {
	from := w.sites[i].history
	for clock := uint8(1); clock <= r.recoveries; clock++ {
		if !r.wrongClocks && clock != w.last+1 {
			continue
		}
		next := *w
		if from != w.last && heard&w.holders(w.last) != 0 {
			next.undone = w.histories[w.last].voters
			next.undoneInUse = heard&w.where(func(s site) bool { return s.history == w.last && s.inUse }) != 0
		}
		next.last++
		next.histories[next.last] = history{from, max(w.epoch(from)+1, clock), 1 << i, 0}
		for j, s := range w.sites {
			if heard.has(j) {
				next.histories[next.last].met |= w.lineage(s.history)
			}
		}
		if r.noClock {
			next.histories[next.last].epoch = w.epoch(from) + 1
		}
		next.sites[i] = site{up: true, running: true, inUse: true, history: next.last}
		move(next, "is recovered at %d o'clock, having heard the set %03b", clock, heard)
	}
}

// story returns the shortest way to a world that the caller is looking for, or "".
func (r rules) story(t *testing.T, sought func(*rivalry) bool) string {
	var start rivalry
	start.histories[0].voters = allSites
	worlds, story := search(start, r.steps, sought)
	t.Log(worlds, "states")
	return strings.Join(story, "\n")
}

func deletes(w *rivalry) bool { return w.deleted }
func undoes(w *rivalry) bool  { return w.undone != 0 }

// undoesAMajority looks for more than the bug that is open, in which no other member has joined the last survivor.
func undoesAMajority(w *rivalry) bool { return w.undone.decides(allSites) }

// undoesOneInUse does too: there the last survivor's node has been restarted.
func undoesOneInUse(w *rivalry) bool { return w.undoneInUse }

type rivalCase struct {
	rules
	sought func(*rivalry) bool
}

func TestTheLastOfSeveralRecoveriesStandsAndNoClockGetsAnyDeleted(t *testing.T) {
	for name, c := range map[string]rivalCase{
		"deletion under any fault":            {rules{wrongClocks: true, outOfReach: true, trust: true}, deletes},
		"right clocks":                        {rules{outOfReach: true, trust: true}, undoes},
		"any clock, once a majority is in":    {rules{wrongClocks: true, outOfReach: true, trust: true}, undoesAMajority},
		"any clock, if no history gives way":  {rules{wrongClocks: true, neverGivesWay: true}, undoes},
		"any clock, while the survivor is up": {rules{wrongClocks: true}, undoesOneInUse},
	} {
		t.Run(name, func(t *testing.T) {
			if c.recoveries = 2; isLong() {
				c.recoveries = maxRecoveries
			}
			if story := c.story(t, c.sought); story != "" {
				t.Errorf("acknowledged writes are lost:\n%s", story)
			}
		})
	}
}

func TestEachRuleAboutRivalsIsNeeded(t *testing.T) {
	for name, c := range map[string]rivalCase{
		"no clock":                    {rules{recoveries: 3, noClock: true}, undoes},
		"no lineage":                  {rules{recoveries: 2, wrongClocks: true, noLineage: true}, undoesAMajority},
		"deletion by the epoch alone": {rules{recoveries: 2, wrongClocks: true, epochWillDo: true}, deletes},
		"an earlier leader is joined": {rules{recoveries: 2, outOfReach: true, joinsEarlier: true}, undoes},
		"a survivor in use gives way": {rules{recoveries: 2, wrongClocks: true, givesWayInUse: true}, undoesOneInUse},
		"a lone leader is joined":     {rules{recoveries: 2, wrongClocks: true, outOfReach: true, joinsMinority: true}, undoesAMajority},

		// This one is open.
		"a wrong clock and a lone survivor": {rules{recoveries: 2, wrongClocks: true}, undoes},
	} {
		t.Run(name, func(t *testing.T) {
			story := c.story(t, c.sought)
			t.Log(story)
			if story == "" {
				t.Error("the model does not notice the flaw")
			}
		})
	}
}
