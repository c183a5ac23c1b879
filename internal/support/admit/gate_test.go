package admit

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// core does work in order of arrival, on synctest's clock.
type core struct {
	mu      sync.Mutex
	freeAt  time.Time
	longest time.Duration // that any work has waited
}

func (c *core) work(cost time.Duration) {
	c.mu.Lock()
	wait := max(time.Until(c.freeAt), 0)
	c.freeAt, c.longest = time.Now().Add(wait+cost), max(c.longest, wait)
	c.mu.Unlock()
	time.Sleep(wait + cost)
}

// site is a gateway with one core. A command is two requests, and so it can finish capacity of them in a second.
type site struct {
	ctx  context.Context
	gate *Gate
	core core
	// elsewhere, if not nil, is what each request then waits for.
	elsewhere func()
}

const requestCost, capacity = time.Millisecond, 500

func onSite(t *testing.T, test func(t *testing.T, s *site)) {
	synctest.Test(t, func(t *testing.T) {
		s := &site{ctx: t.Context(), gate: newGate(1)}
		go s.gate.RunRounds(t.Context(), func() error {
			time.Sleep(time.Microsecond)
			s.core.work(0)
			return nil
		})
		synctest.Wait()
		test(t, s)
		time.Sleep(time.Minute) // Backlogs are no longer watched.
	})
}

func (s *site) request(who Caller, stage Stage) error {
	leave, err := s.gate.Request(s.ctx, who, stage)
	if err != nil {
		return err
	}
	defer leave()
	if s.elsewhere != nil {
		s.elsewhere()
	} else {
		s.core.work(requestCost)
	}
	return nil
}

// tally is what became of some commands.
type tally struct {
	commands        sync.WaitGroup
	mu              sync.Mutex
	waits           []time.Duration
	refused, wasted int
}

func (s *site) command(who Caller, into *tally) {
	began, first := time.Now(), s.request(who, New)
	var second error
	if first == nil {
		time.Sleep(5 * time.Millisecond)
		second = s.request(who, Begun)
	}
	into.mu.Lock()
	defer into.mu.Unlock()
	switch {
	case first != nil:
		into.refused++
	case second != nil:
		into.wasted++
	default:
		into.waits = append(into.waits, time.Since(began))
	}
}

// offer starts so many commands of a credential, each by a user of its own, over a span of time.
func (s *site) offer(credential string, count int, span time.Duration) *tally {
	into := new(tally)
	for i := range count {
		into.commands.Go(func() {
			time.Sleep(span * time.Duration(i) / time.Duration(count))
			s.command(Caller{credential, fmt.Sprint(i)}, into)
		})
	}
	return into
}

// require waits for the commands, of which some must succeed, and 99 in 100 of those within a time.
func (c *tally) require(t *testing.T, whose string, least int, p99 time.Duration) {
	t.Helper()
	c.commands.Wait()
	slices.Sort(c.waits)
	if len(c.waits) < least || c.wasted > 0 {
		t.Errorf("of %s, %d succeeded, %d were refused at once, and %d later", whose, len(c.waits), c.refused, c.wasted)
	} else if got := c.waits[len(c.waits)*99/100]; got > p99 {
		t.Errorf("the p99 of %s was %v", whose, got)
	}
}

func TestAnOverloadIsShedAtFirstRequestsAndLeavesNoBacklog(t *testing.T) {
	for _, times := range []int{2, 5} {
		onSite(t, func(t *testing.T, s *site) {
			const seconds = 6
			flood, modest := s.offer("flood", times*capacity*seconds, seconds*time.Second), s.offer("modest", 60, seconds*time.Second)
			time.Sleep(seconds*time.Second + time.Second)
			if s.gate.Busy() {
				t.Error("a second later, some still wait")
			}
			s.offer("flood", 100, time.Second).require(t, "later commands", 100, 10*time.Millisecond)
			flood.require(t, "the flood", capacity*seconds*9/10, time.Second)
			modest.require(t, "a modest credential", 60, 50*time.Millisecond)
			if s.core.longest > maxTurns*requestCost {
				t.Errorf("a ping would have waited %v for the core", s.core.longest)
			}
		})
	}
}

func TestABurstIsServedWholeAndNewcomersPassIt(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		herd := s.offer("fleet", 3000, 500*time.Millisecond)
		time.Sleep(2 * time.Second)
		s.offer("fleet", 20, 2*time.Second).require(t, "the fleet's later commands", 20, 200*time.Millisecond)
		herd.require(t, "the herd", 3000, 7*time.Second)
	})
}

func TestClientsWhoEachWaitForTheirAnswerAreNeitherShedNorStarved(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		all, end := new(tally), time.Now().Add(12*time.Second)
		for i := range 400 {
			all.commands.Go(func() {
				for time.Now().Before(end) {
					s.command(Caller{"fleet", fmt.Sprint(i)}, all)
				}
			})
		}
		all.require(t, "the commands", 10*capacity, 6*time.Second)
		if longest := slices.Max(all.waits); all.refused > 0 || longest > 9*time.Second {
			t.Errorf("%d were refused, and one waited %v", all.refused, longest)
		}
	})
}

func TestABacklogThatHasNoRoomToGrowStillStands(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		flood := s.offer("flood", 8*capacity, 0)
		for range 10 * capacity {
			s.gate.NoteTurnedAway("flood")
			time.Sleep(time.Second / 2 / capacity)
		}
		if flood.commands.Wait(); flood.refused == 0 {
			t.Error("none was refused")
		}
	})
}

func TestAHerdWaitsInItsWindowAndNotAtABusyLeader(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		var leader core
		s.elsewhere = func() { leader.work(requestCost) }
		herd, modest := s.offer("fleet", 3000, 0), s.offer("modest", 200, 5*time.Second)
		modest.require(t, "a modest credential", 200, 70*time.Millisecond)
		herd.require(t, "the herd", 3000, 7*time.Second)
	})
}

// Each of the herd fetches and then pushes, so commands go on arriving for as long as it is served.
func TestAHerdThatBeginsMoreCommandsDoesNotPassForSteadyLoad(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		var leader core
		s.elsewhere = func() { leader.work(requestCost) }
		herd := new(tally)
		for i := range 3000 {
			herd.commands.Go(func() {
				s.command(Caller{"fleet", fmt.Sprint(i)}, herd)
				s.command(Caller{"fleet", fmt.Sprint(i)}, herd)
			})
		}
		time.Sleep(time.Second)
		s.offer("modest", 400, 10*time.Second).require(t, "a modest credential", 400, 50*time.Millisecond)
		herd.require(t, "the herd", 6000, 14*time.Second)
	})
}

func TestAWindowOpensForADistantClusterAndForOneThatTurnsSlow(t *testing.T) {
	for _, later := range []time.Duration{40 * time.Millisecond, time.Second} {
		onSite(t, func(t *testing.T, s *site) {
			turns := time.Now().Add(2 * time.Second)
			s.elsewhere = func() {
				if time.Now().Before(turns) {
					time.Sleep(40 * time.Millisecond)
				} else {
					time.Sleep(later)
				}
			}
			fleet, modest := s.offer("fleet", 8*capacity, 8*time.Second), s.offer("modest", 80, 8*time.Second)
			fleet.require(t, "the fleet", 8*capacity, 100*time.Millisecond+6*later)
			modest.require(t, "a modest credential", 80, 100*time.Millisecond+2*later)
		})
	}
}

func TestHandshakesComeNoFasterThanTheirRequestsCanBeServed(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		all := new(tally)
		for i := range 30 * capacity {
			all.commands.Go(func() {
				time.Sleep(time.Duration(i) * time.Second / (5 * capacity))
				if s.gate.Handshake(s.ctx, Caller{Credential: "address"}, New) == nil {
					s.core.work(2 * requestCost)
					s.command(Caller{"fleet", fmt.Sprint(i)}, all)
				}
			})
		}
		all.require(t, "the commands that shook hands", 6*capacity/2*9/10, time.Second)
		if all.refused > 0 {
			t.Errorf("%d handshakes were wasted", all.refused)
		}
	})
}

func TestABurstIsNotShedForMovingFromHandshakesToItsWindow(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		var leader core
		s.elsewhere = func() { leader.work(2 * requestCost) }
		herd := new(tally)
		for i := range 2500 {
			herd.commands.Go(func() {
				if s.gate.Handshake(s.ctx, Caller{Credential: "address"}, New) == nil {
					s.core.work(2 * requestCost)
					s.command(Caller{"fleet", fmt.Sprint(i)}, herd)
				}
			})
		}
		s.offer("modest", 100, 10*time.Second).require(t, "a modest credential", 100, time.Second)
		herd.require(t, "the herd", 2500, 15*time.Second)
	})
}

func TestBackgroundWorkYieldsOnlyToBusyCoresAndNotForEver(t *testing.T) {
	defer func(real *Gate) { Cores = real }(Cores)
	onSite(t, func(t *testing.T, s *site) {
		Cores = s.gate
		for slices, want := range map[int]time.Duration{0: 0, 1000: maxYield} {
			var work sync.WaitGroup
			for range slices {
				work.Go(func() {
					_ = s.gate.Slice(s.ctx, Caller{}, true)
					s.core.work(requestCost)
				})
			}
			synctest.Wait()
			began := time.Now()
			if Yield(t.Context()); time.Since(began) != want {
				t.Errorf("beside %d slices, it waited %v", slices, time.Since(began))
			}
			work.Wait()
		}
	})
}

func TestRealRoundsEndAndLetEveryoneIn(t *testing.T) {
	gate := newGate(1)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- gate.Run(ctx) }()
	for gate.running.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	var all sync.WaitGroup
	for range 1000 {
		all.Go(func() {
			if err := gate.Slice(ctx, Caller{}, false); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	stop()
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

// A cluster that is nearly full answers several times as slowly as one that is idle, and no more quickly for a smaller window.
func TestSteadyLoadIsNotHeldBackWhenItsRequestsTurnSlow(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		turns := time.Now().Add(5 * time.Second)
		s.elsewhere = func() {
			if time.Now().Before(turns) {
				time.Sleep(5 * time.Millisecond)
			} else {
				time.Sleep(80 * time.Millisecond)
			}
		}
		fleet, modest := s.offer("fleet", 11*capacity, 11*time.Second), s.offer("modest", 110, 11*time.Second)
		fleet.require(t, "the fleet", 11*capacity, 200*time.Millisecond)
		modest.require(t, "a modest credential", 110, 200*time.Millisecond)
	})
}

// However many requests a credential has that are long, they get no more turns than another's few.
func TestOneCredentialsLongWorkHasTheCoreAloneAndHalfInCompany(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		ctx, stop := context.WithCancel(t.Context())
		var all sync.WaitGroup
		defer all.Wait()
		defer stop()
		grind := func(credential string, requests int) (slices *atomic.Int64) {
			slices = new(atomic.Int64)
			for range requests {
				all.Go(func() {
					for ctx.Err() == nil && s.gate.Slice(ctx, Caller{Credential: credential}, true) == nil {
						s.core.work(requestCost)
						slices.Add(1)
					}
				})
			}
			return slices
		}
		hog := grind("hog", 100)
		time.Sleep(time.Second)
		if alone := hog.Swap(0); alone < 950 {
			t.Errorf("alone, it had the core for %d ms of a second", alone)
		}
		other := grind("other", maxTurns)
		time.Sleep(time.Second)
		if hog.Load() > 525 || other.Load() < 475 {
			t.Errorf("in company, it had the core for %d ms of a second, and the other for %d", hog.Load(), other.Load())
		}
		short := s.offer("modest", 100, time.Second)
		before := hog.Load() + other.Load()
		short.require(t, "short commands", 100, 15*time.Millisecond)
		if long := hog.Load() + other.Load() - before; long < 100 || long > 400 {
			t.Errorf("beside short commands, long work had the core for %d ms of a second", long)
		}
	})
}

func TestABacklogThatGrowsWithPausesStillStands(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		var waves []*tally
		for range 4 {
			waves = append(waves, s.offer("flood", 4*capacity, 500*time.Millisecond))
			time.Sleep(2 * time.Second)
		}
		refused := 0
		for _, wave := range waves {
			wave.commands.Wait()
			refused += wave.refused
		}
		if refused < capacity {
			t.Errorf("%d were refused", refused)
		}
	})
}
