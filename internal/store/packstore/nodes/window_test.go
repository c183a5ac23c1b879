package nodes

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// mostInFlight has many callers fetch chunks for some seconds of a bubble's clock.
func mostInFlight(w *window, takes func(inFlight int64) time.Duration) (most int64) {
	var mu sync.Mutex
	var inFlight int64
	count := func(bytes int64) int64 {
		mu.Lock()
		defer mu.Unlock()
		inFlight += bytes
		most = max(most, inFlight)
		return inFlight
	}
	var callers sync.WaitGroup
	chunk, began := make([]byte, chunkBytes), time.Now()
	for range smallGathered + largeGathered {
		callers.Go(func() {
			for time.Since(began) < 10*time.Second {
				w.fetch(chunkBytes, func() ([]byte, error) {
					time.Sleep(takes(count(chunkBytes)))
					count(-chunkBytes)
					return chunk, nil
				})
			}
		})
	}
	callers.Wait()
	return most
}

func TestAWindowGrowsForBusyPeersAndNotForASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		busyPeers := func(int64) time.Duration { return 300 * time.Millisecond }
		slowLink := func(inFlight int64) time.Duration { return time.Duration(inFlight) * 8 * time.Second / 100_000_000 }
		if most := mostInFlight(newWindow(), slowLink); most != busyWindowBytes {
			t.Errorf("a link of 100 Mbit/s had %d bytes in flight", most)
		}
		w := newWindow()
		if most := mostInFlight(w, busyPeers); most != maxWindowBytes {
			t.Errorf("busy peers had %d bytes in flight", most)
		}
		mostInFlight(w, slowLink)
		if most := mostInFlight(w, slowLink); most != busyWindowBytes {
			t.Errorf("a link that had become slow had %d bytes in flight", most)
		}
	})
}

func TestAWindowHoldsNoMoreThanAVerySlowLinkCarriesBeforeCallsTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := func(inFlight int64) time.Duration { return time.Duration(inFlight) * 8 * time.Second / 8_000_000 }
		w := newWindow()
		mostInFlight(w, link)
		if most := mostInFlight(w, link); link(most) > callTimeout {
			t.Errorf("a link of 8 Mbit/s had %d bytes in flight, which outlasts a call", most)
		}
	})
}
