package simulation

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/workload"
)

// Repo is the repository whose requests are recorded.
const Repo = "checked"

const (
	storiesRepo = "stories"
	// usualRate is low, since a run costs about as much for each request as real nodes do.
	usualRate = 20
	// At that rate a fault would seldom meet a request, which takes about a burstSpan.
	burstActions, burstSpan = 24, 10 * time.Millisecond
)

// API returns an administrator's client of the node.
func (n *Node) API() *api.Client { return &api.Client{URL: n.URL, Token: auth.FirstToken(secret)} }

// CreateRepo makes a repository, with an edit of the usual policy.
func (c *Cluster) CreateRepo(name string, edit func(*api.Policy)) {
	ctx, admin, path := context.Background(), c.Nodes[0].API(), api.RepoPath(name, "/policy")
	var policy api.Policy
	err := errors.Join(
		admin.Do(ctx, http.MethodPost, "/repos", api.Repo{Name: name, Trunk: record.Trunk}, new(api.Repo)),
		admin.Do(ctx, http.MethodGet, path, nil, &policy))
	if err == nil {
		edit(&policy)
		err = admin.Do(ctx, http.MethodPut, path, policy, &policy)
	}
	if err != nil {
		c.Abort("ordinary", err)
	}
}

func (c *Cluster) prepareClients() {
	c.CreateRepo(Repo, func(p *api.Policy) {
		if c.Unlisted {
			p.Listing.Unlist(cluster.Unlisted{Prefix: "refs/"})
			p.Listing.ListAlways("refs/tags/")
		} else {
			p.Listing.ListAlways("refs/")
		}
	})
	c.CreateRepo(storiesRepo, func(p *api.Policy) {
		p.Listing.Unlist(cluster.Unlisted{Prefix: workload.StoryPrefix})
		p.Rules = append([]api.Rule{{Rule: cluster.Rule{Refs: "refs/tags/*", NoForce: true}}}, p.Rules...)
	})
	rate := cmp.Or(c.Rate, usualRate)
	config := workload.Config{
		URLs: urls(c.Nodes), Token: auth.FirstToken(secret), Repo: Repo, Name: "local", Unlisted: c.Unlisted,
		Rate: rate, TrunkRate: rate / 10, LogRate: rate / 20, Users: 200, LargeShare: c.LargeShare,
		Grace: Grace, Stall: 3 * Grace, Timeout: Timeout, Dir: c.dir, Log: c.Log,
	}
	c.Load = workload.New(config)
	config.Repo, config.Name, config.Rate, config.AllStories = storiesRepo, storiesRepo, rate/20, true
	c.Stories = workload.NewStories(config)
	if err := errors.Join(c.Load.Prepare(context.Background()), c.Stories.Prepare(context.Background())); err != nil {
		c.Abort("progress", err)
	}
}

// startClients returns a function that stops them, and waits for the answers that are due.
func (c *Cluster) startClients() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	c.clients.Go(func() { c.Load.Run(ctx) })
	c.clients.Go(func() { c.Stories.Run(ctx) })
	return func() {
		cancel()
		c.clients.Wait()
	}
}

// Burst puts many requests in flight, and returns while they are at every stage. So a fault should follow at once.
func (c *Cluster) Burst() {
	c.beginBurst()
	time.Sleep(burstSpan)
}

func (c *Cluster) beginBurst() {
	c.clients.Go(func() { c.Load.Burst(context.Background(), burstActions, burstSpan) })
}

func urls(nodes []*Node) (urls []string) {
	for _, n := range nodes {
		urls = append(urls, n.URL)
	}
	return urls
}
