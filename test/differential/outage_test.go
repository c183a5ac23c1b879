package differential

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/test/devcluster"
)

// TestOutageGames has many listing games each try a push while a shard is down, and judges those once it is back.
// Which refs that shard holds differs from one repository to the next.
func TestOutageGames(t *testing.T) {
	const games, movesBetween = 16, 12
	outages, total := 1, &tally{counts: map[string]int{}}
	seed, long := longSeed(t)
	if long {
		outages = 12
	}
	c := named("recent-6")[0]
	t.Run(c.name, func(t *testing.T) {
		cluster := c.start(t)
		played, tried := make([]*listingGame, games), make([]triedPush, games)
		for i := range played {
			seed := seed*1000 + uint64(i)
			played[i] = newListingGame(newGenerator(newGame(t, cluster, seed, total), seed, c.tiny))
		}
		inEach := func(phase string, do func(int, *listingGame)) {
			var all sync.WaitGroup
			for i, g := range played {
				all.Go(func() { t.Run(fmt.Sprint(phase, i), func(t *testing.T) { g.t = t; do(i, g) }) })
			}
			all.Wait()
		}
		for ; outages > 0 && !t.Failed(); outages-- {
			inEach("before-", func(_ int, g *listingGame) { g.play(movesBetween) })
			dead, alive := killAShard(t, cluster)
			inEach("during-", func(i int, g *listingGame) {
				g.coppice.gateways.Store(&alive)
				tried[i] = g.tryPush(pick(g.generator, users), g.branch())
			})
			revive(t, dead)
			inEach("after-", func(i int, g *listingGame) {
				g.coppice.gateways.Store(&cluster.Nodes)
				g.judgePush(tried[i])
			})
		}
	})
	t.Log("played", total)
}

// killAShard kills a majority of the last shard.
func killAShard(t *testing.T, cluster *devcluster.Cluster) (dead, alive []*devcluster.Node) {
	var status catalog.Status
	text, err := cluster.Coppice("status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(text), &status)
	}
	if err != nil {
		t.Fatal(err)
	}
	majority := status.Groups[len(status.Groups)-1].Members[:2]
	for _, node := range cluster.Nodes {
		if !slices.ContainsFunc(majority, func(m catalog.MemberStatus) bool { return m.Node == node.Name }) {
			alive = append(alive, node)
			continue
		}
		dead = append(dead, node)
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
	}
	return dead, alive
}

func revive(t *testing.T, nodes []*devcluster.Node) {
	for _, step := range []func(*devcluster.Node) error{(*devcluster.Node).Restart, (*devcluster.Node).AwaitReady} {
		for _, node := range nodes {
			if err := step(node); err != nil {
				t.Fatal(err)
			}
		}
	}
}
