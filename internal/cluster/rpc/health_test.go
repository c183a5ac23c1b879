package rpc

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/timeouts"
)

const ms = time.Millisecond

// panel is a node that hears from its peers by the round, with no network.
type panel struct {
	*Client
	now time.Duration
	// reported is what each peer says of its machine.
	reported map[int]time.Duration
}

func newPanel() *panel {
	return &panel{Client: &Client{self: "self", local: new(Server), peers: map[string]*peer{}}}
}

// rounds has peer i lag by lags[i] for n rounds, or say nothing if that is zero. It returns who is then slow.
func (p *panel) rounds(n int, lags ...time.Duration) (slow []int) {
	for range n {
		for i, waited := range lags {
			if waited > 0 {
				p.peer(fmt.Sprint(i)).health.add(lag{waited, p.reported[i]})
			}
		}
		p.now += healthRound
		p.endRound(p.now)
	}
	for i := range lags {
		if p.peer(fmt.Sprint(i)).health.slow.Load() {
			slow = append(slow, i)
		}
	}
	return slow
}

func (p *panel) verySlow() (which []int) {
	for i := range len(p.peers) {
		if p.peer(fmt.Sprint(i)).health.verySlow.Load() {
			which = append(which, i)
		}
	}
	return which
}

func TestOnlyAPeerThatLagsBehindTheOthersIsSlow(t *testing.T) {
	for name, c := range map[string]struct {
		lags []time.Duration
		want []int
	}{
		"one of two":             {[]time.Duration{2 * ms, 42 * ms}, []int{1}},
		"two of a group of five": {[]time.Duration{50 * ms, 2 * ms, 3 * ms, 900 * ms}, []int{0, 3}},
		"a tenth of many":        {append([]time.Duration{80 * ms, 50 * ms, 70 * ms, 60 * ms}, slices.Repeat([]time.Duration{ms}, 30)...), []int{0, 2, 3}},
		"all, so it is our own":  {[]time.Duration{42 * ms, 45 * ms, 41 * ms}, nil},
		"far zones":              {[]time.Duration{1 * ms, 60 * ms, 70 * ms, 65 * ms}, nil},
		"by too little to count": {[]time.Duration{ms / 10, 8 * ms}, nil},
		"with none to compare":   {[]time.Duration{0, 500 * ms}, nil},
	} {
		if got := newPanel().rounds(lateRounds, c.lags...); !slices.Equal(got, c.want) {
			t.Errorf("%s: %v are slow, want %v", name, got, c.want)
		}
	}
}

func TestTheUsualLagIsThatOfTheMedianPeer(t *testing.T) {
	p := newPanel()
	if usual := p.UsualLag(); usual != 0 {
		t.Errorf("before any reply it is %v", usual)
	}
	p.rounds(1, ms, 900*ms, 60*ms)
	if usual := p.UsualLag(); usual != 60*ms {
		t.Errorf("it is %v", usual)
	}
}

func TestABusyMachinesPausesAreNotSlowness(t *testing.T) {
	p := newPanel()
	for range 20 {
		if p.rounds(4, ms, 150*ms) != nil {
			t.Fatal("a peer is slow for pausing four rounds in ten")
		}
		p.rounds(6, ms, ms)
	}
	p.rounds(lateRounds, ms, 150*ms)
	for range 20 {
		p.rounds(2, ms, 150*ms)
		if p.rounds(8, ms, ms) == nil {
			return
		}
	}
	t.Error("a peer that pauses now and then stays slow")
}

func TestAWorseOutlierTakesThePlaceOfOneOnProbation(t *testing.T) {
	p := newPanel()
	p.rounds(20, ms, ms, ms, 30*ms, 30*ms, ms)
	if slow := p.rounds(lateRounds, ms, ms, ms, 10*ms, 30*ms, 100*ms); !slices.Equal(slow, []int{4, 5}) {
		t.Errorf("%v are slow", slow)
	}
}

func TestBusyPeersAreNotAvoidedInTurnButOneThatStandsOutIs(t *testing.T) {
	p := newPanel()
	// One peer after another lags for long enough to go on probation, and none is ever quick enough to leave it.
	round := func(busy int) []time.Duration {
		lags := slices.Repeat([]time.Duration{4 * ms}, 23)
		lags[busy%23], lags[(busy+8)%23], lags[(busy+16)%23] = 60*ms, 60*ms, 60*ms
		return lags
	}
	for busy := range 3 {
		p.rounds(lateRounds, round(busy)...)
	}
	for busy := 3; busy < 40; busy++ {
		if slow := p.rounds(lateRounds, round(busy)...); slow != nil {
			t.Fatalf("%v are slow, though others lag as much", slow)
		}
	}
	lags := round(0)
	lags[5] = 400 * ms
	if slow := p.rounds(lateRounds, lags...); !slices.Equal(slow, []int{5}) {
		t.Errorf("%v are slow", slow)
	}
}

func TestProbationNeedsAnswersAndGrowsAfterARelapse(t *testing.T) {
	p := newPanel()
	for _, want := range []time.Duration{minProbation, relapseFactor * minProbation, maxProbation, maxProbation} {
		p.rounds(lateRounds, ms, time.Second)
		if p.rounds(100, ms, 0, ms) == nil {
			t.Fatal("a peer recovered by saying nothing")
		}
		began := p.now
		for p.rounds(1, ms, ms) != nil {
		}
		if p.now-began != want {
			t.Errorf("the probation took %v, want %v", p.now-began, want)
		}
	}
}

// Two followers replace a very slow leader only if neither finds the other so.
func TestAPeerThatIsQuickAgainIsNotVerySlowBesideOneThatLags(t *testing.T) {
	p := newPanel()
	p.rounds(lateRounds, ms, 50*ms)
	if got := p.verySlow(); !slices.Equal(got, []int{1}) {
		t.Errorf("at first %v are very slow", got)
	}
	p.rounds(lateRounds, time.Second, ms)
	if got := p.verySlow(); !slices.Equal(got, []int{0}) || !p.peer("1").health.outlier {
		t.Errorf("%v are very slow, or a probation has ended early", got)
	}
}

func TestOnFullMachinesOnlyOneThatIsStarvedIsVerySlow(t *testing.T) {
	p := newPanel()
	p.reported = map[int]time.Duration{0: 8 * ms, 1: 8 * ms, 2: 8 * ms, 3: 8 * ms, 4: 40 * ms, 5: 20 * ms, 6: 400 * ms}
	for range 10 {
		p.rounds(6, 10*ms, 10*ms, 10*ms, 10*ms, 80*ms, 300*ms, 10*ms)
		p.rounds(4, 10*ms, 10*ms, 10*ms, 10*ms, 500*ms, 300*ms, 10*ms) // The busy one pauses.
		if got := p.verySlow(); !slices.Equal(got, []int{5, 6}) {
			t.Fatalf("%v are very slow", got)
		}
	}
}

func TestAPeerThatKeepsStallingIsVerySlowAndOneThatStallsNowAndThenIsNot(t *testing.T) {
	p := newPanel()
	// In a round with a stall, one call waits for that, and twenty follow it at once.
	play := func(rounds int, stall time.Duration) {
		for range rounds {
			for range 20 {
				p.peer("1").health.add(lag{waited: ms})
			}
			p.rounds(1, ms, stall)
		}
	}
	for range 10 {
		if play(15, 80*ms); p.verySlow() != nil {
			t.Fatal("a peer is very slow for a bad spell of 1.5 s")
		}
		play(15, ms)
	}
	if play(stalledRounds, 80*ms); !slices.Equal(p.verySlow(), []int{1}) {
		t.Fatalf("%v are very slow", p.verySlow())
	}
	if play(100, 80*ms); !p.peer("1").health.outlier {
		t.Error("it would be handed the lead again")
	}
	if play(comparedRounds, ms); p.verySlow() != nil {
		t.Error("it is very slow though it has stopped stalling")
	}
}

func TestAPeerThatOwesAnAnswerIsVerySlowBeforeThatComes(t *testing.T) {
	p := newPanel()
	p.rounds(1, ms, ms, ms)
	owing := &p.peer("1").health
	owing.pinged.Store(int64(p.now))
	if p.rounds(lateRounds-1, ms, 0, 0); p.verySlow() != nil {
		t.Errorf("%v are very slow for one pause", p.verySlow())
	}
	if p.rounds(1, ms, 0, 0); !slices.Equal(p.verySlow(), []int{1}) {
		t.Errorf("%v are very slow, and only the second peer was asked anything", p.verySlow())
	}
	if owing.outlier || p.UsualLag() != ms {
		t.Errorf("a pause has cost it a probation, or has raised the usual lag to %v", p.UsualLag())
	}
	owing.pinged.Store(0)
	p.rounds(lapseRounds, ms, 0, 0)
	if p.rounds(1, ms, ms, ms); p.verySlow() != nil {
		t.Error("it is very slow by old evidence")
	}
}

func TestAPeerWhoseQueueGrowsIsFarBehindBeforeItIsVerySlow(t *testing.T) {
	for name, c := range map[string]struct {
		usual time.Duration
		lags  []time.Duration
		want  bool
	}{
		"a link narrows":           {ms, []time.Duration{100 * ms, 200 * ms, 300 * ms, 400 * ms}, true},
		"it has caught up":         {ms, []time.Duration{300 * ms, 400 * ms, ms}, false},
		"one long pause has ended": {ms, []time.Duration{900 * ms}, false},
		"all machines are full":    {10 * ms, []time.Duration{300 * ms, 400 * ms, 500 * ms}, false},
	} {
		p := newPanel()
		for _, waited := range c.lags {
			p.rounds(1, c.usual, waited, c.usual)
		}
		p.peer("1").health.weighed.Store(int64(uptime() + time.Hour)) // The panel has a clock of its own.
		if got := p.FarBehind("1"); got != c.want || p.FarBehind("0") || p.verySlow() != nil {
			t.Errorf("%s: it is far behind: %v, and %v are very slow", name, got, p.verySlow())
		}
	}
}

// With one node of three dead, there is no other peer to compare with.
func TestTheLastPeerThatAnswersCanRecover(t *testing.T) {
	p := newPanel()
	p.rounds(lateRounds, ms, time.Second)
	if p.rounds(100, 0, time.Second) == nil {
		t.Error("it recovered, though it lags as before")
	}
	if p.rounds(100, 0, ms) != nil {
		t.Error("it is slow for as long as the other is away")
	}
}

func TestANodeKnowsThatItsOwnDiskIsSlow(t *testing.T) {
	p := newPanel()
	p.local.machine.lastSync.Store(int64(100 * ms))
	p.reported = map[int]time.Duration{0: 90 * ms, 1: 110 * ms}
	p.rounds(reportedRounds, ms, ms)
	if !p.Healthy("self") {
		t.Error("it is slow, with a disk like the others'")
	}
	p.reported = nil
	p.rounds(reportedRounds, ms, ms)
	if p.Healthy("self") || !p.Alive("self") {
		t.Error("it is not slow")
	}
}

func TestHedgesAreFewAtAnySpeed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, mean := range []time.Duration{8 * ms, 40 * ms} {
		var timing Timing
		hedged := 0
		for i := range 20_000 {
			took := time.Duration(random.ExpFloat64() * float64(mean))
			if i >= 10_000 && took > timing.HedgeAfter() {
				hedged++
			}
			timing.Observe(took)
		}
		if hedged < 50 || hedged > 500 {
			t.Errorf("of 10,000 calls that take %v, %d were hedged", mean, hedged)
		}
	}
}

func TestCallsThatAreAllLateAreNotAllHedged(t *testing.T) {
	var allLate, someLate Timing
	for i := range 300 {
		allLate.Observe(400 * ms)
		someLate.Observe([]time.Duration{ms, ms, 400 * ms}[i%3])
	}
	if all, some := allLate.HedgeAfter(), someLate.HedgeAfter(); all < 400*ms || some > timeouts.MaxHedge {
		t.Errorf("hedges leave after %v if all calls take 400 ms, and after %v if a third do", all, some)
	}
}

func TestHedgeTriesTheNextWhenOneFailsOrIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timing Timing
		began, overdue, failure := time.Now(), timing.HedgeAfter(), errors.New("failed")
		got, err := Hedge(t.Context(), &timing, 4, func(ctx context.Context, i int) (int, error) {
			switch i {
			case 0:
				<-ctx.Done()
				return i, ctx.Err()
			case 1:
				return i, failure
			}
			return i, nil
		})
		if got != 2 || err != nil || time.Since(began) != overdue {
			t.Errorf("got %d, %v after %v", got, err, time.Since(began))
		}
		_, err = Hedge(t.Context(), &timing, 2, func(context.Context, int) (int, error) { return 0, failure })
		if !errors.Is(err, failure) {
			t.Errorf("when all failed: %v", err)
		}
	})
}

func TestLostPacketsCountAsLag(t *testing.T) {
	// lagAfter sends so many packets a round, and loses every nth.
	lagAfter := func(rounds int, perRound, nth uint32) time.Duration {
		var meter lossMeter
		for sent := range uint32(rounds) {
			meter.update((sent+1)*perRound, (sent+1)*perRound/nth)
		}
		return time.Duration(meter.lag.Load())
	}
	if busy, probed := lagAfter(2, 50, 20), lagAfter(50, 4, 20); min(busy, probed) <= lateMargin {
		t.Errorf("one in 20 counts as %v on a busy link, and %v on one that is only probed", busy, probed)
	}
	if busy, quiet := lagAfter(50, 50, 500), lagAfter(2, 1, 2); max(busy, quiet) > lateMargin/2 {
		t.Errorf("one in 500 counts as %v, and a quiet link's only loss as %v", busy, quiet)
	}
}

func TestAPeerThatIsOnlyALittleBetterStaysSlow(t *testing.T) {
	p := newPanel()
	if p.rounds(100, ms, 10*ms) != nil {
		t.Fatal("a peer within the margin is slow")
	}
	p.rounds(lateRounds, ms, 50*ms)
	if p.rounds(100, ms, 10*ms) == nil {
		t.Error("it would be given back the work that made it slow")
	}
}

func TestAQueueForCoresCountsOnlyIfItIsOnePeersOwn(t *testing.T) {
	p := newPanel()
	p.reported = map[int]time.Duration{0: 60 * ms, 1: 60 * ms, 2: 60 * ms}
	if slow := p.rounds(lateRounds, ms, ms, 40*ms); !slices.Equal(slow, []int{2}) {
		t.Errorf("on one busy machine, with one peer delayed, %v are slow", slow)
	}
	p = newPanel()
	p.reported = map[int]time.Duration{1: 30 * ms}
	if slow := p.rounds(reportedRounds, ms, ms, ms); !slices.Equal(slow, []int{1}) {
		t.Errorf("with one peer's cores taken, though it answers pings at once, %v are slow", slow)
	}
}

func TestANodeThatWaitsForManyPeersGivesUpOnEachLater(t *testing.T) {
	for awaited, want := range map[int]time.Duration{2: 150 * ms, 10: 150 * ms, 50: 550 * ms, 500: 950 * ms} {
		synctest.Test(t, func(t *testing.T) {
			p := newPanel()
			for i := range awaited {
				out := &outbound{
					peer: p.peer(fmt.Sprint(i)), deadlines: quickClass.deadlines(), ready: make(chan struct{}),
					link: &link{socket: new(socket), drum: new(drum), dead: t.Context(), wake: make(chan struct{}, 1)}, used: time.Now(), silentSince: time.Now(),
				}
				close(out.ready)
				out.mu.Lock()
				out.watchdog, out.peer.connections[quickClass] = time.AfterFunc(out.pingAfter, out.watch), out
				out.mu.Unlock()
			}
			p.rounds(1)
			began := time.Now()
			for p.Alive("0") {
				time.Sleep(ms)
			}
			if took := time.Since(began); took < want || took > want+timeouts.LeaderCheck { // Its ping waits for a beat.
				t.Errorf("one of %d silent peers was down after %v", awaited, took)
			}
		})
	}
}

func TestPeersArePingedLaterWhileRepliesQueue(t *testing.T) {
	p := newPanel()
	p.now = uptime() + time.Hour // so that no pause of the test makes the rounds old
	p.rounds(1, ms, ms)
	if slack := time.Duration(p.slack.Load()); slack != 0 {
		t.Errorf("with prompt replies the slack is %v", slack)
	}
	p.rounds(3*queueingRounds, 50*ms, 50*ms)
	if slack := time.Duration(p.slack.Load()); slack < 150*ms {
		t.Errorf("with replies that take 50 ms the slack is %v", slack)
	}
}
