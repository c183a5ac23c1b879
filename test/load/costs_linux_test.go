package load

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/devcluster"
)

// cost is that of a push with all that follows it. A node's calls to itself count. The packets are those between nodes that
// carry data, Raft's included. Bare acknowledgements are left out, since their number depends on timing.
type cost struct{ calls, packets float64 }

// These are higher than a full cluster's figures, since no command here shares a call or a packet with another.
// Each is 12% above the median window. Lower one when a change saves something, and raise one only on purpose.
var (
	basicBound    = cost{calls: 64, packets: 130}
	ordinaryBound = cost{calls: 120, packets: 220}
)

const (
	nodes = 12
	// A load is judged by the least of up to so many windows, each of so many pushes. A busy machine only adds to a window,
	// by hedges, elections and caches that expire. What a change adds is in every one.
	windows, pushesPerWindow = 8, 100
)

func TestTheCostOfAPushOnTwelveShardsDoesNotRise(t *testing.T) {
	if devcluster.DetectsRaces() {
		t.Skip("twelve nodes are too slow with the race detector; make test runs this without it")
	}
	c := startMachines(t)
	for _, ordinary := range []bool{false, true} {
		config, most := bench.Defaults(), basicBound
		config.Target, config.Timeout, config.Files = c.target, 2*time.Minute, 300
		config.Users, config.Rate, config.Fetches, config.TrunkRate, config.QueueRate = 30, 3000, 5, 0, 1800
		var err error
		if config.Ordinary = ordinary; ordinary {
			config.ReadToken, most = c.sharedToken(), ordinaryBound
		} else {
			err = bench.Populate(t.Context(), config, bench.Population{Branches: config.Users * config.Own})
		}
		if err != nil {
			t.Fatal(err)
		}
		player, err := bench.NewPlayer(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		c.expect(player, most)
	}
}

// machines is a cluster of scripts/machines, in which each node leads a shard.
type machines struct {
	t      *testing.T
	target bench.Target
	port   int
}

func startMachines(t *testing.T) *machines {
	binary, err := devcluster.Binary()
	if err != nil {
		t.Fatal(err)
	}
	c := &machines{t: t, port: devcluster.ReservePorts(t)}
	// The cluster lasts until its input is closed, as it also is if the test is killed.
	cmd := exec.Command("../../scripts/machines", strconv.Itoa(nodes), "sh", "-c", `echo "$CLUSTER" && cat`)
	cmd.Env = append(os.Environ(), "COPPICE="+binary, fmt.Sprint("PORT=", c.port), "TMPDIR="+t.TempDir(),
		"FLAGS=--round-trip=100ms") // so that a busy machine causes few hedges
	cmd.Stderr = t.Output()
	input, _ := cmd.StdinPipe() // These fail only once the command has started.
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		input.Close()
		_ = cmd.Wait() // It kills its nodes.
	})
	manifest, err := bufio.NewReader(output).ReadString('\n')
	if err == nil {
		err = c.target.AddCluster(strings.TrimSpace(manifest), devcluster.Repo)
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *machines) sharedToken() string {
	client, repo, err := c.target.API()
	var made api.Credential
	if err == nil {
		asked := api.NewCredential{Permission: api.Permission{Access: auth.Read, Repo: repo, Shared: true}}
		err = client.Do(c.t.Context(), http.MethodPost, "/tokens", asked, &made)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return made.Token
}

func (c *machines) expect(player *bench.Player, most cost) {
	var failures map[string]int64
	play := func() {
		result := player.Play(pushesPerWindow)
		if result.Wrong > 0 || result.OwnRefs.Missing > 0 {
			c.t.Fatalf("the load went badly:\n%v", result)
		}
		failures = result.Errors
	}
	play() // This opens connections, fills caches and gives most users a task.
	var seen []cost
	callsFit, packetsFit := false, false
	for range windows {
		if callsFit && packetsFit {
			break
		}
		// Heartbeats and upkeep go by the clock. So what an idle cluster does in as long is taken off.
		busy, took := c.during(play)
		if len(failures) > 0 { // A command that fails may cost less.
			c.t.Logf("this window does not count: %v", failures)
			continue
		}
		idle, idled := c.during(func() { time.Sleep(min(took, 2*time.Second)) })
		each := func(busy, idle float64) float64 {
			return (busy - idle*took.Seconds()/idled.Seconds()) / pushesPerWindow
		}
		spent := cost{each(busy.calls, idle.calls), each(busy.packets, idle.packets)}
		c.t.Logf("a push and its fetches cost %.1f, or %.0f in all in %v, where idling costs %.0f in %v", spent, busy, took, idle, idled)
		if busy.calls < pushesPerWindow || busy.packets < pushesPerWindow {
			c.t.Fatal("too little was counted")
		}
		seen, callsFit, packetsFit = append(seen, spent), callsFit || spent.calls <= most.calls, packetsFit || spent.packets <= most.packets
	}
	if !callsFit || !packetsFit {
		c.t.Errorf("a push and its fetches may cost %v calls and %v packets, and cost %.1f", most.calls, most.packets, seen)
	}
}

func (c *machines) during(work func()) (spent cost, took time.Duration) {
	began, calls, sent := time.Now(), c.calls(), c.packets()
	counting := time.Since(began)
	work()
	spent.calls = c.calls() - calls
	for link, packets := range c.packets() {
		spent.packets += max(0, packets-sent[link])
	}
	return spent, time.Since(began) - counting
}

var (
	callsServed = regexp.MustCompile(`(?m)^coppice_rpc_calls_total\S* (\S+)`)
	packetsSent = regexp.MustCompile(`(?m)^\d+ +\d+ +(\S+ +\S+) .* data_segs_out:(\d+)`)
)

func (c *machines) calls() (sum float64) {
	for _, node := range c.target.URLs {
		request, _ := http.NewRequest(http.MethodGet, "http://"+node.Host+"/metrics", nil) // The URL is sound.
		request.Header.Set("Authorization", "Bearer "+c.target.Token)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			c.t.Fatal(err)
		}
		page, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || response.StatusCode != http.StatusOK {
			c.t.Fatalf("the metrics of %s: %s, %v", node.Host, response.Status, err)
		}
		for _, found := range callsServed.FindAllSubmatch(page, -1) {
			calls, _ := strconv.ParseFloat(string(found[1]), 64)
			sum += calls
		}
	}
	return sum
}

// packets returns what each end of each connection between nodes has sent.
func (c *machines) packets() map[string]float64 {
	const peerPorts = 300 // from the first port, in scripts/machines
	first, last := c.port+peerPorts, c.port+peerPorts+nodes-1
	filter := fmt.Sprintf("( sport >= :%d and sport <= :%d ) or ( dport >= :%[1]d and dport <= :%[2]d )", first, last)
	sockets, err := exec.Command("ss", "-tinHO", "state", "established", filter).Output()
	if err != nil {
		c.t.Fatalf("ss, which `make programs` installs: %v", err)
	}
	sent := map[string]float64{}
	for _, found := range packetsSent.FindAllStringSubmatch(string(sockets), -1) {
		sent[strings.Join(strings.Fields(found[1]), ">")], _ = strconv.ParseFloat(found[2], 64)
	}
	return sent
}
