package scenarios

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench/remote"
	"coppice.dev/coppice/internal/client/bench/synth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/test/devcluster"
)

// costs counts calls between nodes by method, and allocations. A node's calls to itself count, and Raft's messages do not.
type costs map[string]int

// What an agent's commands may cost on 12 nodes, through a gateway that stores nothing and has no other client to share
// a call with. Lower a figure when a change saves something, and raise one only on purpose.
var (
	pushCalls  = costs{"cache": 2, "refs.read": 4, "refs.terms": 4, "push.apply": 1, "refs.swap": 1}
	fetchCalls = costs{"refs.merge": 2, "refs.read": 3, "refs.terms": 3}
	// unitMemory is for a push and its five fetches. They take about 7,100, 1,300 and 3,100.
	unitMemory = costs{allocations: 8000, allocatedKB: 1500, gatewayAllocations: 3500}
	// namingMemory is for those if each fetch is its user's first of the branch. With no other client to share them, its name takes two
	// log entries. They take about 9,300, 1,300 and 3,100.
	namingMemory = costs{allocations: 10500, allocatedKB: 1600, gatewayAllocations: 3500}
)

const allocations, allocatedKB = "allocations", "KB allocated"

const gatewayAllocations = "allocations by the gateway"

func TestTheCostOfAPushAndItsFetchesDoesNotRise(t *testing.T) {
	if devcluster.DetectsRaces() {
		t.Skip("the race detector allocates; make test runs this without it")
	}
	t.Parallel()
	c := devcluster.Start(t, "--nodes=12", "--round-trip=100ms") // so that a busy machine causes few hedges
	front, err := c.AddNode("--roles=gateway")
	if err == nil {
		err = front.AwaitReady()
	}
	if err == nil {
		_, err = c.Coppice("policy", "config", devcluster.Repo, "--unlist", "agents/", "--list-limit", "3")
	}
	if err != nil {
		t.Fatal(err)
	}
	readToken, err := c.Coppice("token", "create", "--repo", devcluster.Repo, "--read")
	if err != nil {
		t.Fatal(err)
	}
	a := &agent{racers: newRacers(t, c), cluster: c, gateway: front.URL, token: c.Token}
	a.race(object.ID{}, "agents/a", "agents/b", "agents/c", "agents/d") // The repository is now large.

	a.expectCalls("a first push", withNewBranch(pushCalls), a.begin, a.push)
	a.expectCalls("a push", pushCalls, func() { a.begin(); a.push() }, a.push)
	pushTwice := func() { a.begin(); a.push(); a.push() }
	a.expectCalls("a fetch", fetchCalls, pushTwice, func() { a.fetch("", c.Token) })
	a.expectCalls("a fetch by a read token", fetchCalls, pushTwice, func() { a.fetch("", strings.TrimSpace(readToken)) })
	a.expectCalls("a fetch from the URL of one branch", costs{"refs.read": 2, "refs.terms": 2}, pushTwice,
		func() { a.fetch("/branch/"+a.branch+"/~", c.Token) })
	a.expectMemory(unitMemory, "ci")
	a.expectMemory(namingMemory, "")

	confined, err := c.Coppice("token", "create", "--repo", devcluster.Repo, "--write", "--refs", "agents/*")
	if err != nil {
		t.Fatal(err)
	}
	a.token = strings.TrimSpace(confined)
	withoutTrunk := maps.Clone(pushCalls)
	withoutTrunk["refs.read"], withoutTrunk["refs.terms"] = 3, 3
	a.expectCalls("a push by a confined token", withoutTrunk, func() { a.begin(); a.push() }, a.push)
}

// withNewBranch adds what a push costs more if its branch is new.
func withNewBranch(calls costs) costs {
	calls = maps.Clone(calls)
	calls["refs.swap"] += 2 // the notices
	return calls
}

// agent works on one branch at a time, under a new user name for each.
type agent struct {
	*racers
	cluster        *devcluster.Cluster
	gateway, token string
	serial         int
	user, branch   string
	previous, tip  object.ID
	checkout       synth.Work
	// reader, if it is set, is the user of every fetch.
	reader string
}

func (a *agent) begin() {
	a.serial++
	a.user, a.branch, a.tip, a.checkout = fmt.Sprint("agent-", a.serial), fmt.Sprint("agents/", a.serial), object.ID{}, a.work
}

func (a *agent) connect(path, user, token string) *remote.Session {
	address, err := url.Parse(a.gateway + path + "/" + devcluster.Repo + ".git")
	if err != nil {
		a.t.Fatal(err)
	}
	return remote.Open([]*url.URL{address}, 0, remote.Caller{User: user, Token: token}, time.Now().Add(time.Minute))
}

func (a *agent) push() {
	var pack synth.Pack
	a.serial++
	a.previous, a.checkout = a.checkout.Head(), a.corpus.Commit(a.checkout, synth.Change{Seed: uint64(a.serial)}, &pack)
	s := a.connect("", a.user, a.token)
	defer s.Close()
	_, _, err := s.Advertisement()
	if err == nil {
		_, err = s.Push(pack.Seal(), protocol.Update{Ref: "refs/heads/" + a.branch, Old: a.tip, New: a.checkout.Head()})
	}
	if err != nil {
		a.t.Fatal(err)
	}
	a.tip = a.checkout.Head()
}

// fetch gets the last push, with tags. As in CI, the user who fetches has not seen the branch before.
func (a *agent) fetch(path, token string) {
	a.serial++
	s := a.connect(path, cmp.Or(a.reader, fmt.Sprint("ci-", a.serial)), token)
	defer s.Close()
	if got, err := s.Fetch(remote.Fetch{Branch: a.branch, Haves: []object.ID{a.previous}}); err != nil || got.Tip != a.tip {
		a.t.Fatalf("fetched %s, and not %s: %v", got.Tip, a.tip, err)
	}
}

// expectCalls checks a command's own calls, which are those that it makes every time. Maintenance, a hedge or a cache that
// has expired adds calls to some runs. So each method is judged by its least, in a fixed number of runs.
func (a *agent) expectCalls(what string, most costs, prepare, command func()) {
	const runs = 6
	made := map[string][]int{}
	for range runs {
		prepare()
		for name, count := range a.costOf(command) {
			made[name] = append(made[name], count)
		}
	}
	own := costs{}
	for name, counts := range made {
		if _, isMemory := unitMemory[name]; !isMemory && slices.Min(counts) > 0 {
			own[name] = slices.Min(counts)
		}
		if own[name] > most[name] {
			a.t.Errorf("%s may cost %d of %s, and its runs cost %v", what, most[name], name, counts)
		}
	}
	if len(own) == 0 {
		a.t.Errorf("no call of %s was counted", what)
	}
	a.t.Logf("%s: %v", what, own)
}

// expectMemory checks what all the nodes allocate on average, beyond what they do when idle for as long. Maintenance adds to
// some windows, and a change adds to all. So it has a few tries, and takes off only the least that idling has cost.
func (a *agent) expectMemory(bounds costs, reader string) {
	a.reader = reader
	const units, windows = 64, 5
	over, idleRates := maps.Clone(bounds), map[string][]float64{}
	for window := 0; window < windows && len(over) > 0; window++ {
		var took time.Duration
		busy := a.costOf(func() { took = a.pushAndFetch(units) })
		idle := a.costOf(func() { time.Sleep(took) })
		for name, most := range over {
			idleRates[name] = append(idleRates[name], float64(idle[name])/took.Seconds())
			upkeep := int(slices.Min(idleRates[name]) * took.Seconds())
			each := (busy[name] - upkeep) / units
			a.t.Logf("%s: %d for a push and five fetches, beside %d of the background's", name, each, upkeep/units)
			if each <= most && busy[name] > 0 {
				delete(over, name)
			}
		}
	}
	for name, most := range over {
		a.t.Errorf("a push and five fetches may cost %d %s, and cost more in each of %d windows", most, name, windows)
	}
}

func (a *agent) pushAndFetch(units int) (took time.Duration) {
	began := time.Now()
	for unit := range units {
		if unit%4 == 0 {
			a.begin()
		}
		a.push()
		for range 5 {
			a.fetch("", a.cluster.Token)
		}
	}
	return time.Since(began)
}

func (a *agent) costOf(work func()) costs {
	before := a.totals()
	work()
	spent := a.totals()
	for name := range spent {
		spent[name] -= before[name]
	}
	spent[allocatedKB] /= 1000
	return spent
}

var (
	counters = map[string]string{
		"coppice_go_memstats_mallocs_total":     allocations,
		"coppice_go_memstats_alloc_bytes_total": allocatedKB,
	}
	blocksRead = regexp.MustCompile(`coppice_cache_blocks_total{from="store"} (\d+)`)
	mallocs    = regexp.MustCompile(`\ncoppice_go_memstats_mallocs_total (\S+)`)
	// background matches the methods that nodes call by the clock. The indexer also writes to the index and reads packs,
	// so a request's own writes and reads are counted apart.
	background = regexp.MustCompile(
		`^(catalog\.(follow|ping|callback)|clock\.read|maintain\.ping|\w+\.report|group\.\w+|raft\.\w+|packs\.room|refs\.stats|packs\.read)$`)
)

// totals sums the counters of all the nodes.
func (a *agent) totals() costs {
	pages := make([]string, len(a.cluster.Nodes))
	var scraping sync.WaitGroup
	for i, n := range a.cluster.Nodes {
		scraping.Go(func() {
			var err error
			if pages[i], err = scrape(n.URL, a.cluster.Token); err != nil {
				a.t.Error(err)
			}
		})
	}
	scraping.Wait()
	sum := costs{}
	if read := blocksRead.FindStringSubmatch(pages[len(pages)-1]); read != nil {
		sum["blocks of packs read by the gateway"], _ = strconv.Atoi(read[1])
	}
	if made := mallocs.FindStringSubmatch(pages[len(pages)-1]); made != nil {
		count, _ := strconv.ParseFloat(made[1], 64)
		sum[gatewayAllocations] = int(count)
	}
	for row := range strings.Lines(strings.Join(pages, "")) {
		series, value, _ := strings.Cut(strings.TrimSpace(row), " ")
		name := counters[series]
		if method, isCall := strings.CutPrefix(series, `coppice_rpc_calls_total{method="`); isCall {
			name = strings.TrimSuffix(method, `"}`)
		}
		if name != "" && !background.MatchString(name) {
			count, _ := strconv.ParseFloat(value, 64)
			sum[name] += int(count)
		}
	}
	return sum
}
