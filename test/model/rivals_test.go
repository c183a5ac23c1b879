package model

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
)

// This file puts three nodes, and a few recoveries under any clock, to the server's Reports.Decide and Reports.PlanRecovery.
// Any node may be out of reach at any step. The other files show that one history loses no write. So here each acknowledges
// one as it begins, its running members act as one, and no disk forgets.

const (
	sites, allSites = 3, memberSet(0b111)
	maxRecoveries   = 3
)

// history is what follows one recovery. The first is the group as it was founded.
type history struct {
	epoch  uint8
	voters memberSet
	// ancestors has a bit for each other history in its lineage.
	ancestors uint8
}

// site is a node and its member.
type site struct {
	running bool
	history uint8
}

type rivalry struct {
	sites     [sites]site
	histories [maxRecoveries + 1]history
	// last is the history of the operator's last recovery.
	last uint8
	// undone is set when a member of that history has joined another, or has been passed over by a recovery that asked nothing.
	undone bool
	// deleted is set when a member has joined a history that no operator chose over its own. Or one of its own epoch, whose leader
	// may take its disk for redundant.
	deleted bool
}

// rules is the case that is searched. With byTheClock, a history claims to descend from every one that has a lower epoch.
type rules struct {
	recoveries        uint8
	trust, byTheClock bool
}

func (r rules) lineage(w *rivalry, h uint8) (l etcdgroup.Lineage) {
	id := func(h uint8) uint64 { return uint64(w.histories[h].epoch)<<32 | uint64(h) }
	for other := uint8(1); other <= w.last; other++ {
		seemsEarlier := r.byTheClock && w.histories[other].epoch < w.histories[h].epoch
		if w.histories[h].ancestors&(1<<other) != 0 || seemsEarlier {
			l = append(l, id(other))
		}
	}
	if h > 0 {
		l = append(l, id(h))
	}
	return l
}

// leads reports whether a member runs, with a quorum of its history.
func (w *rivalry) leads(i int) bool {
	var peers memberSet
	for j, other := range w.sites {
		if other == w.sites[i] {
			peers |= 1 << j
		}
	}
	return w.sites[i].running && peers.decides(w.histories[w.sites[i].history].voters)
}

func (r rules) reports(w *rivalry, heard memberSet) etcdgroup.Reports {
	reports := etcdgroup.Reports{}
	for i, s := range w.sites {
		h := w.histories[s.history]
		report := etcdgroup.Report{Phase: etcdgroup.Waiting, Leads: w.leads(i), Founded: true, Plan: planOf(allSites)}
		if s.running {
			report.Phase = etcdgroup.Serving
		}
		report.Plan.TrustDisks = r.trust
		report.MemberID, report.Term = uint64(i+1), uint64(h.epoch)<<32|2
		report.Membership = etcdgroup.Membership{RecoveryEpoch: uint64(h.epoch), Members: membersOf(h.voters, 0), Lineage: r.lineage(w, s.history)}
		if heard.has(i) {
			reports[addrOf(i)] = report
		}
	}
	return reports
}

func (r rules) steps(w *rivalry, yield func(rivalry, func() string)) {
	move := func(next rivalry, format string, args ...any) {
		yield(next, func() string { return fmt.Sprintf(format, args...) })
	}
	for i := range sites {
		next := *w
		next.sites[i].running = false
		move(next, "%s stops", addrOf(i))
	}
	for heard := allSites; heard != 0; heard-- {
		reports := r.reports(w, heard)
		r.recover(w, reports, "", move)
		for i := range sites {
			if heard.has(i) {
				w.rejoin(reports, i, move)
				r.recover(w, reports, addrOf(i), move)
			}
		}
	}
}

func (w *rivalry) rejoin(reports etcdgroup.Reports, i int, move func(rivalry, string, ...any)) {
	next, own := *w, w.sites[i]
	next.sites[i].running = true
	switch step := reports.Decide(addrOf(i), reports.Missing()).Step; {
	case own.running || step == etcdgroup.Wait:
	case step != etcdgroup.AskLeader:
		move(next, "%s resumes", addrOf(i))
	default:
		leader := reports.Leader()[0] - 'A'
		h := w.sites[leader].history
		if w.histories[own.history].epoch > w.histories[h].epoch { // There are no rivals, so the leader has been left behind.
			return
		}
		next.sites[i].history, next.undone = h, own.history == w.last && h != w.last
		chosen := w.histories[h].ancestors&(1<<own.history) != 0 || own.history == 0
		next.deleted = h != own.history && (!chosen || w.histories[h].epoch == w.histories[own.history].epoch)
		next.histories[h].voters |= 1 << i
		move(next, "%s joins history %d", addrOf(i), h)
	}
}

func (r rules) recover(w *rivalry, reports etcdgroup.Reports, keep string, move func(rivalry, string, ...any)) {
	for clock := uint8(1); clock <= r.recoveries && w.last < r.recoveries; clock++ {
		survivor, lineage, err := reports.PlanRecovery(keep, uint64(clock))
		if err != nil {
			return
		}
		next, i, last := *w, survivor[0]-'A', len(lineage)-1
		for j, other := range w.sites {
			_, heard := reports[addrOf(j)]
			wanted := heard && other.history == w.last && (keep == "" || keep == addrOf(j))
			next.undone = next.undone || wanted && w.sites[i].history != w.last
		}
		begun := history{epoch: uint8(lineage[last] >> 32), voters: 1 << i}
		for _, id := range lineage[:last] {
			begun.ancestors |= 1 << uint8(id)
		}
		next.last++
		next.histories[next.last], next.sites[i] = begun, site{true, next.last}
		move(next, "%s is recovered at %d o'clock, keeping %q", survivor, clock, keep)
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

func undoes(w *rivalry) bool  { return w.undone }
func deletes(w *rivalry) bool { return w.deleted }

func TestTheLastOfSeveralRecoveriesStandsUnderAnyClock(t *testing.T) {
	for _, trust := range []bool{false, true} {
		r := rules{recoveries: 2, trust: trust}
		if isLong() {
			r.recoveries = maxRecoveries
		}
		if story := r.story(t, func(w *rivalry) bool { return undoes(w) || deletes(w) }); story != "" {
			t.Errorf("acknowledged writes are lost:\n%s", story)
		}
	}
}

func TestToRankHistoriesByTheClockLosesWrites(t *testing.T) {
	for name, flaw := range map[string]func(*rivalry) bool{"undone": undoes, "deleted": deletes} {
		if (rules{recoveries: 2, byTheClock: true}).story(t, flaw) == "" {
			t.Errorf("the model does not notice that a history is %s", name)
		}
	}
}

func TestRivalsCanBeJoined(t *testing.T) {
	joined := func(w *rivalry) bool {
		return w.histories[2].ancestors == 0 && w.histories[3] == history{w.histories[3].epoch, allSites, 0b110}
	}
	if (rules{recoveries: 3}).story(t, joined) == "" {
		t.Error("the members of two rivals never all join a third history")
	}
}
