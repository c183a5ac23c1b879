package etcdgroup

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// stoppedWith returns the reports of a, b and so on, which have these logs.
func stoppedWith(logs ...Progress) Reports {
	addrs := []string{"a", "b", "c", "d", "e"}[:len(logs)]
	reports := afterAPowerCut(addrs)
	for i, addr := range addrs {
		report := reports[addr]
		logs[i].MemberID, logs[i].Membership = report.MemberID, report.Membership
		report.Progress = logs[i]
		reports[addr] = report
	}
	return reports
}

// from leaves a log as one of 0.4 is, which was compacted at an index.
func (p Progress) from(index uint64) Progress {
	earlier := p.Terms.upTo(index)
	p.Terms = slices.Concat(Terms{{earlier.lastTerm(), index}}, p.Terms[len(earlier):])
	return p
}

// On each side of a fork with no jump, members have got anywhere past it. The far side may have forgotten where it began.
func TestNoElectionDiscardsWhatAMajorityHaveCommitted(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		size := 3 + 2*random.IntN(2)
		near, far := logOf(2, 3, 5), logOf(2, 4, 6, 7, 8)
		logs := make([]Progress, size)
		for i := range logs {
			if logs[i] = far.endingAt(41+uint64(i), 41).from(1 + random.Uint64N(41)); i <= size/2 {
				logs[i] = near.endingAt(30, 11+random.Uint64N(20))
			}
		}
		reports := stoppedWith(logs...)
		for addr, report := range reports {
			verdict := reports.Decide(addr, nil)
			if starts := verdict.Step == Start; starts && (report.Term == far.Term || verdict.Mark.Log != near.Last) {
				t.Fatalf("%s starts behind %v, with the logs %+v", addr, verdict.Mark, logs)
			}
		}
		if reports.Decide("a", nil).Step == Start {
			continue
		}
		for _, keep := range []string{"a", reports.Members()[size-1].Addr} {
			if survivor, _, err := reports.PlanRecovery(keep, 0); err != nil || reports[survivor].Term != reports[keep].Term {
				t.Fatalf("to keep %s recovers from %q (%v), with the logs %+v", keep, survivor, err, logs)
			}
		}
	}
}

func TestLogsOfOneHistoryAreNeitherOverruledNorRivals(t *testing.T) {
	whole := logOf(2, 3, 4)
	for name, reports := range map[string]Reports{
		"a majority is behind":                      stoppedWith(logOf(2), logOf(2), whole),
		"one is far behind":                         stoppedWith(logOf(2), whole.from(25), whole.from(25)),
		"only one knows its snapshot to be settled": stoppedWith(whole.endingAt(28, 20), whole.endingAt(28, 20), whole.from(25)),
		"a deposed leader has the longest log":      stoppedWith(whole, whole, logOf(2, 3).endingAt(90, 20)),
	} {
		for addr := range reports {
			if verdict := reports.Decide(addr, nil); verdict.Step != Start || reports.HasUnmarkedFork() {
				t.Errorf("if %s, the verdict on %s is %+v", name, addr, verdict)
			}
		}
	}
}

func TestARecoveryDoesNotStartFromALogThatAMajorityOverrules(t *testing.T) {
	near := logOf(2, 3)
	reports := stoppedWith(near, near, near, logOf(2, 4, 6), near)
	delete(reports, "e")
	if survivor, _, err := reports.PlanRecovery("", 0); survivor != "a" {
		t.Errorf("it starts from %q: %v", survivor, err)
	}
}

func TestWhichEntriesOfADiskTheGroupHasLost(t *testing.T) {
	const resumed, recovered = 2*roundTerms + 1, 1<<electionBits + 1
	tailed := logOf(2).endingAt(12, 10)
	for name, c := range map[string]struct {
		group, disk Progress
		want        bool
	}{
		"a jump has passed its tail":             {logOf(2, resumed), tailed, true},
		"a jump has passed a term of its own":    {logOf(2, resumed), logOf(2, 3).endingAt(12, 10), true},
		"the group was restored":                 {logOf(2, 3), logOf(2).endingAt(12, 12), true},
		"the group has its tail":                 {logOf(2, resumed), logOf(2).endingAt(9, 5), false},
		"an election has passed its tail":        {logOf(2, 3), tailed, false},
		"an election did so before the jump":     {logOf(2, 3, resumed), tailed, false},
		"an operator has accepted the loss":      {logOf(2, recovered), logOf(2).endingAt(12, 12), false},
		"the leader does not say what it has":    {Progress{}, tailed, false},
		"its tail is from after the jump":        {logOf(2, resumed, resumed+1), logOf(2, resumed).endingAt(22, 20), false},
		"a second jump has passed such an entry": {logOf(2, resumed, 2*resumed), logOf(2, resumed).endingAt(22, 20), true},
	} {
		c.disk.MemberID = 1
		if isLost := c.disk.lostBy(c.group); (isLost != nil && isLost(c.disk.Last)) != c.want {
			t.Errorf("if %s, that its last entry is lost is not %t", name, c.want)
		}
	}
}
