package model

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// This file puts two processes to the server's Count.Hear. A message that has been sent may come at any time, any number of
// times, or never, so either process may be paused for any time. B's memory may be taken back once.

const maxCount = 3

// counts is a set of them.
type counts uint32

func only(c rpc.Count) counts { return 1 << (c.Heard*(maxCount+1) + c.Seen) }

func (s counts) has(c rpc.Count) bool { return s&only(c) != 0 }

func (s counts) all(yield func(rpc.Count) bool) {
	for bit := range uint64(32) {
		if s>>bit&1 == 1 && !yield(rpc.Count{Heard: bit / (maxCount + 1), Seen: bit % (maxCount + 1)}) {
			return
		}
	}
}

type remembering struct {
	// b and c are the counts. toB and toC are those that have been sent.
	b, c     rpc.Count
	toB, toC counts

	hasSnapshot, heardSince, takenBack bool
	snapshot                           rpc.Count
	// since has what B has sent after it heard anything since the snapshot, and before it was taken back. C is a witness once it
	// has heard one of those.
	since   counts
	witness bool
	// fresh has what C has sent as a witness, after B was taken back.
	fresh counts

	alarmed, actedOnAWitness bool
}

// counting is a design. With ownClock, B's count also rises by itself. With accusing, C says that B has forgotten if it hears a low count.
// With lamport, the two keep one Lamport clock between them.
type counting struct{ ownClock, accusing, lamport bool }

func (d counting) hear(own, theirs rpc.Count) (next rpc.Count, forgot bool) {
	if d.lamport {
		return rpc.Count{Heard: max(own.Heard, theirs.Heard+1)}, theirs.Heard > own.Heard+1
	}
	return own.Hear(theirs)
}

func (d counting) steps(w *remembering, yield func(remembering, func() string)) {
	move := func(next remembering, format string, args ...any) {
		if max(next.b.Heard, next.c.Heard) <= maxCount && !w.alarmed {
			yield(next, func() string { return fmt.Sprintf(format, args...) })
		}
	}
	d.send(w, move)
	for count := range w.toB.all {
		next := *w
		next.b, next.alarmed = d.hear(w.b, count)
		// A message from before it was taken back would have come over a connection that has since ended.
		if !w.takenBack || w.fresh.has(count) || !w.witness {
			next.heardSince, next.actedOnAWitness = w.hasSnapshot, !next.alarmed && w.fresh.has(count)
			move(next, "B hears %v", count)
		}
	}
	for count := range w.toC.all {
		next := *w
		next.c, next.alarmed = d.hear(w.c, count)
		next.alarmed = next.alarmed || d.accusing && count.Heard < w.c.Seen
		next.witness = w.witness || w.since.has(count) && !w.takenBack
		move(next, "C hears %v", count)
	}
	switch next := *w; {
	case !w.hasSnapshot:
		next.hasSnapshot, next.snapshot = true, w.b
		move(next, "a snapshot of B is taken")
	case !w.takenBack:
		next.takenBack, next.b = true, w.snapshot
		move(next, "B is taken back")
	}
	if next := *w; d.ownClock && w.takenBack {
		next.b.Heard++
		move(next, "B's count rises")
	}
}

func (counting) send(w *remembering, move func(remembering, string, ...any)) {
	next := *w
	next.toC |= only(w.b)
	if w.heardSince && !w.takenBack {
		next.since |= only(w.b)
	}
	move(next, "B sends %v", w.b)
	next = *w
	next.toB |= only(w.c)
	if w.witness && w.takenBack {
		next.fresh |= only(w.c)
	}
	move(next, "C sends %v", w.c)
}

func (d counting) story(t *testing.T, sought func(*remembering) bool) string {
	worlds, story := search(remembering{}, d.steps, sought)
	t.Log(worlds, "states")
	return strings.Join(story, "\n")
}

func falseAlarm(w *remembering) bool { return w.alarmed && !w.takenBack }
func unnoticed(w *remembering) bool  { return w.actedOnAWitness }

func TestAProcessThatWasTakenBackActsOnNothingFromAWitnessAndAPauseAlarmsNoOne(t *testing.T) {
	if story := (counting{}).story(t, func(w *remembering) bool { return falseAlarm(w) || unnoticed(w) }); story != "" {
		t.Errorf("the count misleads:\n%s", story)
	}
	if (counting{}).story(t, func(w *remembering) bool { return w.alarmed }) == "" {
		t.Error("no one ever notices")
	}
}

func TestOtherCountersMislead(t *testing.T) {
	if (counting{ownClock: true}).story(t, unnoticed) == "" {
		t.Error("the model does not notice that a counter which rises by itself catches up")
	}
	if (counting{lamport: true}).story(t, unnoticed) == "" {
		t.Error("the model does not notice that a Lamport clock can need a second round trip")
	}
	if (counting{accusing: true}).story(t, falseAlarm) == "" {
		t.Error("the model does not notice that a late message looks like an old memory")
	}
}
