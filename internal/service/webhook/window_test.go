package webhook

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWindowWidensOnlyWhileTheReceiverKeepsUp(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		isTrickle bool
		took      []time.Duration
		want      int
	}{
		"a quick receiver":            {took: []time.Duration{ms, ms, ms}, want: minWindow + 3},
		"one that is always slow":     {took: []time.Duration{5000 * ms, 5100 * ms, 4900 * ms}, want: minWindow + 2},
		"one whose queue grows":       {took: []time.Duration{300 * ms, 600 * ms, 1500 * ms, 2400 * ms, 3000 * ms, 4000 * ms}, want: minWindow},
		"a trickle":                   {took: []time.Duration{ms, ms, ms}, want: minWindow, isTrickle: true},
		"a long burst to a quick one": {took: make([]time.Duration, 2*refsAtOnce), want: refsAtOnce},
	} {
		w, open := newWindow(minWindow), 0
		fill := func() {
			for w.TryAcquire(1) {
				open++
			}
		}
		for _, took := range c.took {
			if !c.isTrickle {
				fill()
			} else if w.TryAcquire(1) {
				open++
			}
			w.answered(took, true)
			w.Release(1)
			open--
		}
		if fill(); open != c.want {
			t.Errorf("%s may have %d requests open, want %d", name, open, c.want)
		}
	}
}

func TestABurstBeginsWithAFewRequests(t *testing.T) {
	caughtUp := make(chan struct{})
	o := newOutbox(t, func(context.Context, string) int {
		<-caughtUp
		return http.StatusOK
	})
	s := newSender(o.Service, o.box, func() int { return UsualRoomBytes })
	defer s.running.Wait()
	defer close(caughtUp)
	o.add("ref", refsAtOnce)
	began := time.Now()
	s.pass(t.Context())
	s.mu.Lock()
	defer s.mu.Unlock()
	if most := minWindow * int(1+time.Since(began)/saveEvery); len(s.busy) > most {
		t.Errorf("%d requests are open at once, want up to %d", len(s.busy), most)
	}
}

func TestARefusedConnectionDoesNotMakeASlowReceiverSeemLate(t *testing.T) {
	w := newWindow(minWindow + 2)
	w.answered(time.Microsecond, false)
	for range 3 {
		w.answered(5*time.Second, true)
	}
	if w.size <= minWindow {
		t.Errorf("the window has shrunk to %d", w.size)
	}
}

func TestANewRefDoesNotWaitForEachOlderOneThatHangs(t *testing.T) {
	const hanging = 24
	var tries atomic.Int32
	triedBefore := make(chan int32, 1)
	o := newOutbox(t, func(ctx context.Context, action string) int {
		if action == "sound0" {
			triedBefore <- tries.Load()
		} else {
			tries.Add(1)
			<-ctx.Done()
		}
		return http.StatusOK
	})
	o.add("", hanging)
	o.add("sound", 1)
	o.start()
	if before := <-triedBefore; before > hanging*3/4 {
		t.Errorf("it came after %d requests that hang", before)
	}
}
