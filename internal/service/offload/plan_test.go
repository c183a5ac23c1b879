package offload

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// model is some machines whose waits follow their loads. Of an equal load, a third can be handed over, at a tenth more for the
// taker, and a quarter is the lead of a shard.
type model struct {
	random       *rand.Rand
	load         float64
	speed, leads []float64
	backlog      []float64
	plans        []plan
	own          []latest
	waits        []time.Duration
	reliefs      int
}

func newModel(nodes int, load float64) *model {
	m := &model{
		random: rand.New(rand.NewPCG(1, 2)), load: load, speed: slices.Repeat([]float64{1}, nodes), leads: slices.Repeat([]float64{1}, nodes),
		backlog: make([]float64, nodes), plans: make([]plan, nodes), own: make([]latest, nodes), waits: make([]time.Duration, nodes),
	}
	for i := range m.own {
		m.own[i] = make(latest, ownOf)
	}
	return m
}

func (m *model) read(i int) reading {
	return reading{addr: strconv.Itoa(i), wait: m.waits[i], offloads: len(m.plans[i].takers) > 0}
}

// run returns how many shares were given away in each round.
func (m *model) run(rounds int) (given []int) {
	for range rounds {
		work, sum := make([]float64, len(m.plans)), 0
		for i, p := range m.plans {
			work[i] += 0.75 + m.leads[i]/4 - float64(len(p.takers))/shares/3
			sum += len(p.takers)
			for _, taker := range p.takers {
				work[index(taker)] += 1.1 / shares / 3
			}
		}
		for i := range work {
			busy := m.load * work[i] / m.speed[i]
			m.backlog[i] = min(max(m.backlog[i]+(busy-1)*round.Seconds(), 0), 0.15) // The gate sheds the rest.
			wait := (0.001/(1-min(busy, 0.95)) + m.backlog[i]) * (0.7 + 0.6*m.random.Float64())
			if pauses := m.random.IntN(25) == 0; pauses {
				wait += 0.2
			}
			m.waits[i] = m.own[i].add(time.Duration(wait*float64(time.Second)), ownOf)
		}
		for i := range m.plans {
			m.advance(i)
		}
		given = append(given, sum)
	}
	return given
}

func (m *model) advance(i int) {
	var drawn, ofTakers []reading
	for _, other := range slices.DeleteFunc(m.random.Perm(len(m.plans)), func(other int) bool { return other == i })[:drawnPerRound] {
		drawn = append(drawn, m.read(other))
	}
	for _, taker := range m.plans[i].takers {
		ofTakers = append(ofTakers, m.read(index(taker)))
	}
	if m.plans[i].advance(m.waits[i], drawn, ofTakers) && m.leads[i] > 0 {
		m.leads[i]--
		m.leads[i+1]++
		m.reliefs++
		m.plans[i].noteRelief()
	}
}

func index(addr string) int {
	i, _ := strconv.Atoi(addr)
	return i
}

func mean(counts []int) (sum float64) {
	for _, n := range counts {
		sum += float64(n)
	}
	return sum / float64(len(counts))
}

func TestMachinesThatAreEquallyFullMoveNextToNothing(t *testing.T) {
	for _, load := range []float64{0.3, 0.8, 0.95, 2} {
		m := newModel(24, load)
		if given := mean(m.run(1000)) / shares / 24; given > 0.005 || m.reliefs > 0 {
			t.Errorf("at a load of %v, %.1f%% of the shares and %d leads were given away", load, 100*given, m.reliefs)
		}
	}
}

func TestASlowMachineSoonSettlesWithNoBacklogAndTakesAllBackWhenItIsWell(t *testing.T) {
	for _, c := range []struct {
		speed float64
		leads int
	}{{0.65, 0}, {0.4, 1}} {
		m := newModel(24, 0.7)
		m.run(10)
		m.speed[0] = c.speed
		m.run(25)
		var held []int
		for range 1000 {
			m.run(1)
			held = append(held, len(m.plans[0].takers))
			if slices.Max(m.backlog) > 0 {
				t.Fatalf("at a speed of %v, the backlogs are %v", c.speed, m.backlog)
			}
		}
		if slices.Max(held)-slices.Min(held) > shares/2 || m.reliefs != c.leads {
			t.Errorf("at a speed of %v it gave away %d to %d shares, and %d leads", c.speed, slices.Min(held), slices.Max(held), m.reliefs)
		}
		relapses := 0
		for i := 2; i < len(held); i++ {
			if held[i] > held[i-1] && held[i-1] <= held[i-2] {
				relapses++
			}
		}
		if relapses > len(held)/maxPace {
			t.Errorf("at a speed of %v it became too full again %d times", c.speed, relapses)
		}
		m.speed[0] = 1
		if m.run(shares * maxPace / 2); len(m.plans[0].takers) > 0 {
			t.Errorf("once it is well it still has the takers %v", m.plans[0].takers)
		}
	}
}

func TestAShareLeavesATakerThatIsFullOrSilentAndNoOther(t *testing.T) {
	const ms = time.Millisecond
	p := plan{takers: []string{"stays", "full", "silent", "offloads"}}
	p.advance(5*ms, []reading{{"a", ms, false}, {"b", ms, false}, {"c", 2 * ms, false}},
		[]reading{{"stays", 5 * ms, false}, {"full", 20 * ms, false}, {"offloads", ms, true}})
	if want := []string{"stays", "a", "b", "c"}; !slices.Equal(p.takers, want) {
		t.Errorf("the takers are %v", p.takers)
	}
}
