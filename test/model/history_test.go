package model

import (
	"maps"
	"testing"
)

// This file has the cases in which an old disk brings back an old membership: that of a lone voter, of a group that was
// still growing, or of members that have all been replaced since. Each search starts when most of that history is made.

// recoveredTerm is the first term of the one recovery epoch after the first.
const recoveredTerm = 1<<electionBits | 1

var (
	// The group has just been recovered from A. The nodes of B and C, which hold a write that was given up, are to join it
	// again as D and E.
	recovered = design{
		watermark: true, voters: 3, members: 5, planned: 0b11001, recovered: true,
		terms: 2, entries: 4, crashes: 1, wipes: true, rollbacks: true, sturdy: 0b11110,
		past: func(w *world) {
			w.committed = w.committed.with(entry{recoveredTerm, 0b110})
			w.members[0] = member{log: w.committed, term: recoveredTerm, applied: 1, leads: true}
			for i := 1; i <= 2; i++ {
				w.members[i] = member{log: raftLog{}.with(entry{term: 1}), term: 1, rejoinState: rejoinState{stopped: true}}
				w.members[i+2].discard()
			}
		},
	}

	// The group was recovered from A, and D and E joined it. A has been emptied, and B and C know nothing of all that.
	movedAway = design{
		watermark: true, voters: 3, members: 5, terms: 2, entries: 3,
		past: func(w *world) {
			for _, toggles := range []memberSet{0b110, 0b1000, 0b10000} {
				w.committed = w.committed.with(entry{recoveredTerm, toggles})
			}
			w.members[0].discard()
			for i := 1; i <= 2; i++ {
				w.members[i] = member{term: 1, rejoinState: rejoinState{stopped: true}}
				w.members[i+2] = member{log: w.committed, term: recoveredTerm, applied: w.committed.length}
			}
		},
	}

	// C has been replaced by D, and then B by E. C missed all of that. B stopped as early as it could have.
	// The old disks' plans are old too, so no one waits for D or E on a plan's word.
	replacedTwice = design{
		watermark: true, noPlan: true, voters: 3, members: 5, planned: 0b11001,
		terms: 2, entries: 5, crashes: 1, rollbacks: true, sturdy: 0b11110,
		past: func(w *world) {
			w.change(0b11001, 0b1000, 0b100, 0b10000, 0b10)
			w.members[1] = member{log: w.committed.prefix(2), term: 1, applied: 1, rejoinState: rejoinState{stopped: true}}
		},
	}

	// B is damaged, and is one of two voters. No disk may be bad besides, since none is a minority.
	damagedOfTwo = design{
		watermark: true, voters: 2, members: 3, planned: 0b101, damaged: true,
		terms: 2, entries: 4, crashes: 2,
		past: func(w *world) { w.change(0b111) },
	}

	// Of five voters, A and B may both have bad disks.
	twoBad = design{
		watermark: true, voters: 5, twoBadDisks: true,
		terms: 2, entries: 1, crashes: 2, wipes: true, rollbacks: true, sturdy: 0b11100,
	}

	// A lone voter has grown to five, and C has been cut off since it became the third. A and B may both have bad disks.
	grown = design{
		watermark: true, voters: 1, members: 5, planned: 0b11111, twoBadDisks: true,
		terms: 2, entries: 4, crashes: 2, rollbacks: true, sturdy: 0b11100,
		past: func(w *world) {
			w.change(0b11011, 0b10, 0b100, 0b1000, 0b10000)
			w.members[2] = member{log: w.committed.prefix(2), term: 1, applied: 2}
		},
	}
)

// change commits changes of membership in the first term, and gives them to some members. A leads.
func (w *world) change(holders memberSet, changes ...memberSet) {
	for _, toggles := range changes {
		w.committed = w.committed.with(entry{1, toggles})
	}
	for i := range maxMembers {
		w.members[i].term = 1
		if holders.has(i) {
			w.members[i].log, w.members[i].applied = w.committed, w.committed.length
		}
	}
	w.members[0].leads = true
}

// onceTrusting has an old disk say that disks are trusted, which no other does any more.
func onceTrusting(d *design) { d.onceTrusted = true }

func TestAnOldMembershipLosesNoWrite(t *testing.T) {
	designs := map[string]design{
		"a recovery":                        recovered.with(hearsay),
		"a recovery, once trusting":         recovered.with(onceTrusting),
		"an old majority and an empty disk": movedAway.with(func(d *design) { d.unattended = true }),
		"a second replacement":              replacedTwice.with(hearsay),
		"a damaged voter of two":            damagedOfTwo.with(hearsay),
		"two bad disks of five":             twoBad,
		"two bad disks after growing":       grown.with(hearsay),
		"a setting that was changed":        three.with(watermark, onceTrusting),
	}
	if isLong() {
		maps.Copy(designs, map[string]design{
			"a recovery and any bad disk":   recovered.with(func(d *design) { d.sturdy = 0b110 }),
			"a recovery and two crashes":    recovered.with(func(d *design) { d.crashes = 2 }),
			"two bad disks and two entries": twoBad.with(func(d *design) { d.entries = 2 }),
		})
	}
	requireSafe(t, designs)
}

func TestARecoveredGroupCanGrowAndOutliveABadDisk(t *testing.T) {
	d := recovered.with(func(d *design) { d.crashes = 2 }) // badDisks is kept while a crash remains
	_, story := d.search(func(w *world) bool {
		return w.badDisks == 1 && !w.members[0].stopped && w.members[0].applied == 4 && w.committed.lastTerm() > recoveredTerm
	})
	if story == nil {
		t.Error("with a bad disk, the survivor never catches up with a later term")
	}
}

func TestADamagedVoterOfTwoCanBeReplaced(t *testing.T) {
	if _, story := damagedOfTwo.search(func(w *world) bool { return w.committed.toggled() == 0b110 }); story == nil {
		t.Error("its fresh copy never gets a vote")
	}
}

func TestEachRuleAboutOldMembershipsIsNeeded(t *testing.T) {
	requireFlawed(t, map[string]design{
		"no word from the plan":                   recovered.with(func(d *design) { d.noPlan = true }),
		"word from the plan for a minority alone": grown.with(func(d *design) { d.planForMinority = true }),
		"no note from a former member":            replacedTwice.with(func(d *design) { d.noFormerNote = true }),
		"a lone voter's clock runs":               recovered.with(func(d *design) { d.noLoneGuard = true }),
		"no heed to a learner's log":              recovered.with(func(d *design) { d.noLearners = true }),
		"trust on a disk's own word":              three.with(watermark, onceTrusting, func(d *design) { d.ownWord = true }),
		"trust on the word of the known voters":   recovered.with(onceTrusting, func(d *design) { d.votersWord = true }),
		"no wait beside an empty disk":            movedAway,
		"four reports of five":                    twoBad.with(func(d *design) { d.allButOneWillDo = true }),
	})
}
