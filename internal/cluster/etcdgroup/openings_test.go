package etcdgroup

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"coppice.dev/coppice/test/knownbug"
)

// of gives a log its Openings. It is of one history for each number, and all histories share their first term.
func (p Progress) of(history uint64) Progress {
	for i, first := range p.Terms {
		after := entryID{p.Terms[:i].lastTerm(), first.Index - 1}
		p.Openings = p.Openings.with(opening{first.Term, after, 1 + min(uint64(i), 1)*history})
	}
	return p
}

func TestAMajorityOverrulesAStrangerWhateverItsRank(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		size := 3 + 2*random.IntN(2)
		logs := make([]Progress, size)
		for i := range logs {
			terms, history := elections(2, 2+random.IntN(3)), uint64(1)
			if i > size/2 {
				history = 2 + random.Uint64N(2)
			}
			logs[i] = logOf(terms...).of(history)
		}
		reports := stoppedWith(logs...)
		best := slices.MaxFunc(logs[:size/2+1], func(a, b Progress) int { return a.Last.compare(b.Last) })
		for i, addr := range reports.addrs() {
			verdict, isSound := reports.Decide(addr, nil), i <= size/2
			if (verdict.Step == Start) != isSound || isSound && verdict.Mark.Log != best.Last || (best.Judge(logs[i]) == Held) != isSound {
				t.Fatalf("the verdict on %s is %+v, with the logs %+v", addr, verdict, logs)
			}
		}
	}
}

func TestOnlyAnOperatorChoosesBetweenStrangersThatNoMajorityTellsApart(t *testing.T) {
	restored, abandoned := logOf(2, 3).of(1), logOf(2, 3, 4).of(2)
	old := logOf(elections(2, 2*maxTerms)...).of(2)
	old.Openings = old.Openings.with(opening{Term: old.Openings[1].Term - 1})
	trusting := stoppedWith(restored, restored, abandoned)
	delete(trusting, "b")
	for addr, report := range trusting {
		report.Plan.TrustDisks = true
		trusting[addr] = report
	}
	for name, reports := range map[string]Reports{
		"the third has neither history":     stoppedWith(restored, logOf(2).of(0), abandoned),
		"the third runs 0.5":                stoppedWith(restored, logOf(2, 3), abandoned),
		"the third is of a third history":   stoppedWith(restored, logOf(2, 3).of(3), abandoned),
		"one has forgotten the early terms": stoppedWith(restored, restored, old),
		"the third is away, on trust":       trusting,
	} {
		for _, keep := range []string{"a", "c"} {
			if verdict := reports.Decide(keep, nil); verdict.Step != Wait || reports.Rivals() == nil {
				t.Errorf("if %s, the verdict on %s is %+v", name, keep, verdict)
			}
			if survivor, _, err := reports.PlanRecovery(keep, 0); survivor != keep {
				t.Errorf("if %s, to keep %s recovers from %q: %v", name, keep, survivor, err)
			}
		}
	}
}

func TestAStrangerThatReportsNoOpeningsWinsNoElection(t *testing.T) {
	knownbug.Expect(t, "restored-cluster-uses-its-terms-again", "the abandoned log may be elected")
	restored, abandoned := logOf(2, 3).of(1), logOf(2, 3).endingAt(40, 40)
	if verdict := stoppedWith(restored, restored, abandoned).Decide("a", nil); verdict.Mark.Log == abandoned.Last {
		t.Errorf("the abandoned log may be elected: %+v", verdict)
	}
}

// A member may begin anywhere in the log, as after a copy from 0.5, and stop anywhere.
func TestMembersOfOneHistoryAreNeverStrangers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	log := []*raftpb.Entry{{}}
	for term := range uint64(20) {
		for i := range 1 + random.IntN(4) {
			entry := &raftpb.Entry{Term: new(term + 1), Index: new(uint64(len(log)))}
			if i > 0 {
				entry.Data = encodeEntry(new(PlainTxn), []Sideload{{Name: "pack"}}, random.Uint64())
			}
			log = append(log, entry)
		}
	}
	replay := func(disk Progress, from, to int) Progress {
		known := commitsOn(disk)
		known.note(raft.Ready{CommittedEntries: log[from+1 : to+1]})
		stored, err := decodeOpenings(known.opened().encode())
		if err != nil {
			t.Fatal(err)
		}
		return Progress{Openings: stored}
	}
	whole := replay(Progress{}, 0, len(log)-1)
	for _, opened := range whole.Openings {
		second := min(int(opened.After.Index)+2, len(log)-1)
		if hasSecond := log[second].GetTerm() == opened.Term && log[second].Data != nil; len(whole.Openings) != 20 || hasSecond != (opened.Request != 0) {
			t.Fatalf("term %d is wrong in %+v", opened.Term, whole.Openings)
		}
	}
	for range 500 {
		var disk Progress
		for range 3 {
			from := random.IntN(len(log))
			disk.first = idOf(log[max(0, from-random.IntN(2))])
			if disk = replay(disk, from, from+random.IntN(len(log)-from)); disk.isStrangerTo(whole) {
				t.Fatalf("%+v contradicts %+v", disk.Openings, whole.Openings)
			}
		}
	}
}
