package advertise

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestAnAnswerThatMayBeLostIsNeverTheOnlyOneToTellOfNames(t *testing.T) {
	const refs = maxNames + 1
	inWorld(t, refs, func(w *world) {
		v, all, c := w.gateway(), numbered("others", 0, refs), w.user("ann")
		c.Offloaded = true
		w.fetchEach(v, c, all[:maxNames])
		if w.noticeFor(v, c) == "" {
			t.Error("a fetch is not warned")
		}
		if err := w.fetchEach(v, c, all[maxNames:]); !errors.Is(err, ErrOffloaded) {
			t.Errorf("the fetch that has no room ends in %v", err)
		}
		if got, err := w.forFetch(v, c, branches); !slices.Equal(got, besideMain(all[:maxNames])) {
			t.Errorf("%d refs are still listed (%v)", len(got)-1, err)
		}

		time.Sleep(time.Hour)
		w.state.NamesLost = time.Now()
		time.Sleep(time.Hour)
		if _, err := w.forFetch(v, c, branches); !errors.Is(err, ErrOffloaded) {
			t.Errorf("the first listing after a loss ends in %v", err)
		}
		c.Offloaded = false
		if _, err := w.forFetch(v, c, branches); !errors.As(err, new(*ForgottenError)) {
			t.Errorf("its repeat ends in %v", err)
		}
	})
}
