// Package workload is the checker's clients. They push, force-push, delete, land, list and fetch
// through every node, and record each attempt. They check each pack as it comes, and leave the order
// of events to the judge.
package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

const (
	pollInterval = 100 * time.Millisecond
	dialTimeout  = 3 * time.Second
)

// Config describes a load.
type Config struct {
	URLs        []string
	Token, Repo string
	Format      object.Format
	// Name sets this recorder's branches apart from those of others, which share only trunk with it.
	Name string
	// Rewrites says that the repository's trunk is RewrittenTrunk, and is this recorder's to force-push.
	Rewrites bool
	// Unlisted says that the repository's policy unlists branches. Tags must be listed.
	Unlisted bool
	// Rate is in actions a second, of which four in five are pushes. Changes to trunk, reads of the ref
	// log, and a tenth as many rarer actions are on top of it.
	Rate, TrunkRate, LogRate float64
	// LargeShare is the share of commits that write a file of megabytes.
	LargeShare float64
	// Users is how many user names there are. With few, each has the most hints, and every push reads them all.
	Users int
	// Stock is how many clients run stock Git.
	Stock int
	// AllStories has Stories tell the extra ones too.
	AllStories bool
	// SSH, unless it is nil, gives the SSH address of the node at a URL. Every second stock client then
	// uses that, with the private key in the file SSHKey.
	SSH    func(url string) string
	SSHKey string
	// Grace is the cluster's grace period, or zero if that is not known.
	Grace time.Duration
	// Stall is how long a stalling upload pauses. It should exceed the grace period.
	Stall time.Duration
	// Timeout bounds each wait for a cluster that ought to be working.
	Timeout time.Duration
	Dir     string // for scratch
	Log     *record.Writer
}

// Load is a set of clients. Call Prepare, Run and Finish in that order.
type Load struct {
	Config
	http           http.Client
	graph          *graph
	branches, tags *branches
	trunkRef       string
	unrecorded     bool // only violations and commits go into the record
	// otherToken is a second credential, which only stories have.
	otherToken string
	trunk      atomic.Pointer[commit] // the newest that was fetched
	changes    atomic.Int64
	nodes      atomic.Pointer[[]*node]
	watch      atomic.Pointer[progress]
	landing    sync.RWMutex       // read-locked for each landing, so that HoldLandings can stop them
	cloned     map[object.ID]bool // what Clone has written

	mu      sync.Mutex
	refused []object.ID // a sample
}

type node struct {
	url, name string
	ready     atomic.Bool
	polling   atomic.Bool
	busy      atomic.Int64 // actions under way
}

// NodeName is what a record calls the node at a URL.
func NodeName(url string) string { return url[strings.Index(url, "//")+2:] }

// RewrittenTrunk names the trunk of a recorder that rewrites it. To the judge it is one more branch.
func RewrittenTrunk(recorder string) string { return recorder + "/trunk/main" }

// New makes the clients.
func New(config Config) *Load {
	l := &Load{Config: config}
	l.http.Transport = &http.Transport{
		DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, MaxIdleConnsPerHost: 256,
		IdleConnTimeout: 5 * time.Second,
	}
	l.graph = &graph{format: l.Format, log: l.Log, objects: map[object.ID]*item{}, commits: map[object.ID]*commit{}}
	l.branches = &branches{prefix: branchPrefix + l.Name + "/", active: make([]*family, 4*hotFamilies+int(l.Rate))}
	l.tags = &branches{prefix: tagPrefix + l.Name + "/", active: make([]*family, 4*hotFamilies)}
	l.trunkRef = record.Trunk
	if l.Rewrites {
		l.trunkRef = branchPrefix + RewrittenTrunk(l.Name)
	}
	l.nodes.Store(&[]*node{})
	l.SetNodes(l.URLs)
	return l
}

// SetNodes changes the nodes that clients go to.
func (l *Load) SetNodes(urls []string) {
	var nodes []*node
	for _, url := range urls {
		nodes = append(nodes, l.nodeAt(url))
	}
	l.nodes.Store(&nodes)
}

// Trunk returns the newest tip of trunk that was fetched.
func (l *Load) Trunk() object.ID { return l.trunk.Load().id }

// elsewhere returns a user at any node. Nodes that are not ready get their share too: they may refuse,
// but may not give a wrong answer.
func (l *Load) elsewhere() client { return l.at(oneOf(*l.nodes.Load())) }

func (l *Load) at(n *node) client {
	return client{Load: l, node: n, user: fmt.Sprintf("%s-%d", l.Name, rand.N(l.Users)), due: time.Now()}
}

// Prepare fetches trunk, and makes its first commit if need be.
func (l *Load) Prepare(ctx context.Context) error {
	ok := l.insist(ctx, func(c client) bool {
		if tip, ok := c.read(ctx, l.trunkRef); ok && tip.IsZero() {
			c.send(ctx, write{ref: l.trunkRef, new: l.trunkChange(nil)})
		}
		return c.fetchTrunk(ctx) && l.trunk.Load() != nil
	})
	if !ok {
		return errors.New("trunk could not be made or fetched; check the URLs, the token and the repository")
	}
	return nil
}

// insist tries something at one node after another, until it works or its time runs out.
func (l *Load) insist(ctx context.Context, try func(client) bool) bool {
	for deadline := time.Now().Add(l.Timeout); !try(l.elsewhere()); time.Sleep(pollInterval) {
		if ctx.Err() != nil || time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// Run keeps the load up until ctx ends, and then waits for the answers that are still due.
func (l *Load) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { l.pace(ctx, &running, l.Rate, client.act) })
	running.Go(func() { l.pace(ctx, &running, l.Rate/10, client.actRarely) })
	moveTrunk := client.advanceTrunk
	if l.Rewrites {
		moveTrunk = client.rewriteTrunk
	}
	running.Go(func() { l.pace(ctx, &running, l.TrunkRate, moveTrunk) })
	running.Go(func() { l.pace(ctx, &running, l.LogRate, client.audit) })
	running.Go(func() { l.pollNodes(ctx) })
	for i := range l.Stock {
		running.Go(func() { l.runStock(ctx, i) })
	}
	running.Wait()
}

// pace starts actions on time, whether or not earlier ones have ended.
func (l *Load) pace(ctx context.Context, running *sync.WaitGroup, rate float64, action func(client, context.Context)) {
	for due := time.Now(); rate > 0 && ctx.Err() == nil; {
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		c := l.elsewhere()
		c.due = due
		// A frozen node gathers some seconds of requests, and no more.
		if limit := 64 + 2*int64(l.Rate); c.node.busy.Load() >= limit {
			c.end(c.begin(record.Push, ""), errors.New("not sent: too many requests to this node are waiting"))
			continue
		}
		c.node.busy.Add(1)
		running.Go(func() {
			defer c.node.busy.Add(-1)
			action(c, context.WithoutCancel(ctx))
		})
	}
}

// pollNodes asks each node whether it is ready, as a load balancer would.
func (l *Load) pollNodes(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		for _, n := range *l.nodes.Load() {
			if n.polling.CompareAndSwap(false, true) {
				go func() {
					defer n.polling.Store(false)
					n.ready.Store(CheckReady(n.url) == nil)
				}()
			}
		}
	}
}

// CheckReady returns nil if the node at a URL says that it has caught up, and otherwise what it does say.
func CheckReady(url string) error {
	response, err := (&http.Client{Timeout: time.Second}).Get(url + "/readyz")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if reason, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return fmt.Errorf("/readyz says %q", reason)
	}
	return nil
}

func (l *Load) nodeAt(url string) *node {
	for _, n := range *l.nodes.Load() {
		if n.url == url {
			return n
		}
	}
	return &node{url: url, name: NodeName(url)}
}
