package scenarios

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/devcluster"
)

// racers push at the same instant through different nodes. Git processes start too unevenly for that,
// so they speak the protocol themselves.
type racers struct {
	t      *testing.T
	target bench.Target
	corpus *synth.Corpus
	work   synth.Work
}

func newRacers(t *testing.T, c *devcluster.Cluster) *racers {
	r := &racers{t: t, target: targetOf(t, c), corpus: synth.NewCorpus()}
	var pack synth.Pack
	first := r.corpus.Snapshot(12, synth.Change{}, &pack)
	objects, err := synth.Unpack(pack.Seal(), nil)
	if err == nil {
		r.work, err = synth.Checkout(objects.Or(nil), first, 0)
	}
	s := r.open(0)
	defer s.Close()
	if err == nil {
		_, err = s.Push(pack.Seal(), protocol.Update{Ref: "refs/heads/main", New: first})
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func (r *racers) open(node int) *remote.Session {
	caller := remote.Caller{User: fmt.Sprint("racer", node), Token: r.target.Token}
	return remote.Open(r.target.URLs, node%len(r.target.URLs), caller, time.Now().Add(time.Minute))
}

// race moves each branch from old to a commit of its own, and returns the indexes and tips of the winners.
func (r *racers) race(old object.ID, branches ...string) map[int]object.ID {
	var mu sync.Mutex
	var ready, done sync.WaitGroup
	winners := map[int]object.ID{}
	ready.Add(len(branches))
	for i, branch := range branches {
		done.Go(func() {
			var pack synth.Pack
			tip := r.corpus.Commit(r.work, synth.Change{Seed: rand.Uint64()}, &pack).Head()
			s := r.open(i)
			defer s.Close()
			_, _, err := s.Advertisement()
			ready.Done()
			ready.Wait()
			if err == nil {
				_, err = s.Push(pack.Seal(), protocol.Update{Ref: "refs/heads/" + branch, Old: old, New: tip})
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				winners[i] = tip
			} else if !errors.Is(err, remote.ErrRefused) {
				r.t.Errorf("pushing %s: %v", branch, err)
			}
		})
	}
	done.Wait()
	return winners
}

func (r *racers) expect(branch string, want object.ID) {
	s := r.open(rand.N(len(r.target.URLs)))
	defer s.Close()
	if got, err := s.Fetch(remote.Fetch{Branch: branch, Haves: []object.ID{r.work.Head()}}); err != nil || got.Tip != want {
		r.t.Errorf("%s is at %s, not %s (%v)", branch, got.Tip, want, err)
	}
}

func TestRacesAcrossShards(t *testing.T) {
	t.Parallel()
	r := newRacers(t, devcluster.Start(t, "--nodes=9"))
	const rounds = 40

	t.Run("a name and names below it", func(t *testing.T) {
		for round := range rounds {
			x := fmt.Sprint("nest/x", round)
			branches := []string{x, x + "/y", x + "/y/z"}
			winners := r.race(object.ID{}, branches...)
			if len(winners) > 1 {
				t.Errorf("of %v, these were all created: %v", branches, winners)
			}
			for i, branch := range branches {
				r.expect(branch, winners[i])
			}
		}
	})
	t.Run("siblings in a new folder", func(t *testing.T) {
		for round := range rounds {
			x := fmt.Sprint("siblings/x", round)
			if winners := r.race(object.ID{}, x+"/a", x+"/b", x+"/c"); len(winners) != 3 {
				t.Errorf("only these were created under %s: %v", x, winners)
			}
		}
	})
	t.Run("one branch", func(t *testing.T) {
		var tip object.ID
		for range rounds {
			winners := r.race(tip, "hot", "hot", "hot", "hot")
			if len(winners) != 1 {
				t.Errorf("the winners from %s were %v", tip, winners)
				return
			}
			for _, tip = range winners {
				r.expect("hot", tip)
			}
		}
	})
}
