package model

import (
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
)

// This file puts two processes to the server's Count.Hear. A message that has been sent may come at any time, any number of
// times, or never, so either process may be paused for any time. B's memory may be taken back once.

const maxCount = 7

type remembering struct {
	// b and c are the counts. toB and toC have a bit for each count that has been sent.
	b, c     rpc.Count
	toB, toC uint16

	hasSnapshot, takenBack bool
	snapshot               rpc.Count
	// since has the counts that B has first sent since the snapshot, and before it was taken back. C is a witness once it has heard one.
	since   uint16
	witness bool
	// fresh has the counts that C has sent as a witness, after B was taken back.
	fresh uint16

	alarmed, actedOnAWitness bool
}

// counting is a design. With ownClock, B's count also rises by itself. With accusing, C says that B has forgotten if it hears a low count.
type counting struct{ ownClock, accusing bool }

func (d counting) steps(w *remembering, yield func(remembering, func() string)) {
	move := func(next remembering, format string, args ...any) {
		if max(next.b, next.c) <= maxCount && !w.alarmed {
			yield(next, func() string { return fmt.Sprintf(format, args...) })
		}
	}
	d.send(w, move)
	for count := range rpc.Count(maxCount + 1) {
		if next := *w; w.toB>>count&1 == 1 {
			next.b, next.alarmed = w.b.Hear(count)
			// A message from before it was taken back would have come over a connection that has since ended.
			if !w.takenBack || w.fresh>>count&1 == 1 || !w.witness {
				next.actedOnAWitness = !next.alarmed && w.fresh>>count&1 == 1
				move(next, "B hears %d", count)
			}
		}
		if next := *w; w.toC>>count&1 == 1 {
			next.c, next.alarmed = w.c.Hear(count)
			next.alarmed = next.alarmed || d.accusing && count+1 < w.c
			next.witness = w.witness || w.since>>count&1 == 1 && !w.takenBack
			move(next, "C hears %d", count)
		}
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
		next.b++
		move(next, "B's count rises")
	}
}

func (counting) send(w *remembering, move func(remembering, string, ...any)) {
	next := *w
	next.toC |= 1 << w.b
	if w.hasSnapshot && !w.takenBack && w.b > w.snapshot {
		next.since |= 1 << w.b
	}
	move(next, "B sends %d", w.b)
	next = *w
	next.toB |= 1 << w.c
	if w.witness && w.takenBack {
		next.fresh |= 1 << w.c
	}
	move(next, "C sends %d", w.c)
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
	if (counting{accusing: true}).story(t, falseAlarm) == "" {
		t.Error("the model does not notice that a late message looks like an old memory")
	}
}
