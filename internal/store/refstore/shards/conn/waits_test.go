package conn

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheOldestWaitIsKnownInWhateverOrderTheyEnd(t *testing.T) {
	var s Shard
	var open []*Wait
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 1000 {
		if at := random.IntN(len(open) + 3); at < len(open) {
			open[at].End()
			open[at].End()
			open = slices.Delete(open, at, at+1)
		} else {
			open = append(open, s.Await())
		}
		if oldest := s.waits.oldest.Load(); len(open) == 0 && oldest != nil || len(open) > 0 && oldest != &open[0].began {
			t.Fatalf("at step %d, with %d calls waiting, the oldest began at %v", step, len(open), oldest)
		}
	}
}
