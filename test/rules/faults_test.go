package rules

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"coppice.dev/coppice/test/devcluster"
)

// A fault lasts for up to longestFault, which is enough for an election, and the next comes within longestCalm.
const longestFault, longestCalm = 5 * time.Second, 2 * time.Second

// faults strike one node at a time, while the game goes on.
type faults struct {
	// underway is held from the start of a fault until its node is ready again.
	underway sync.Mutex
	count    int
}

var strikes = map[string]func(n *devcluster.Node, lasts time.Duration) error{
	"pause": func(n *devcluster.Node, lasts time.Duration) error {
		err := n.Signal(syscall.SIGSTOP)
		time.Sleep(lasts)
		return errors.Join(err, n.Signal(syscall.SIGCONT))
	},
	"kill": func(n *devcluster.Node, lasts time.Duration) error {
		err := n.Kill()
		time.Sleep(lasts)
		return errors.Join(err, n.Restart())
	},
}

// startFaults begins those that COPPICE_RULES_FAULTS names, if any. They draw nothing from the game's own source of chance.
func (g *game) startFaults() {
	kind := os.Getenv("COPPICE_RULES_FAULTS")
	if kind == "" {
		return
	}
	strike, ok := strikes[kind]
	if !ok {
		g.Fatalf("COPPICE_RULES_FAULTS is %q, and must be pause or kill", kind)
	}
	g.faults = &faults{}
	var striking sync.WaitGroup
	striking.Go(func() { g.strikeUntil(g.Context(), strike, rand.New(rand.NewPCG(g.seed, 1))) })
	g.Cleanup(func() {
		striking.Wait()
		g.Logf("%d faults: %s", g.faults.count, kind)
	})
}

func (g *game) strikeUntil(ctx context.Context, strike func(*devcluster.Node, time.Duration) error, chance *rand.Rand) {
	for ctx.Err() == nil {
		node := g.cluster.Nodes[chance.IntN(len(g.cluster.Nodes))]
		g.faults.underway.Lock()
		err := errors.Join(strike(node, time.Duration(chance.Int64N(int64(longestFault)))), node.AwaitReady())
		g.faults.count++
		g.faults.underway.Unlock()
		if err != nil {
			g.Error(err)
			return
		}
		time.Sleep(time.Duration(chance.Int64N(int64(longestCalm))))
	}
}

// awaitCalm returns once the fault that is under way has ended.
func (f *faults) awaitCalm() {
	f.underway.Lock()
	defer f.underway.Unlock()
}

// insist does something that the game cannot go on without. If a fault may have failed it, it is tried once more with every node up.
func (g *game) insist(do func() error) {
	g.Helper()
	err := do()
	if err != nil && g.faults != nil {
		g.faults.underway.Lock()
		defer g.faults.underway.Unlock()
		err = do()
	}
	if err != nil {
		g.Fatal(err)
	}
}
