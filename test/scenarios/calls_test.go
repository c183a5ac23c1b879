package scenarios

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// calls counts calls between nodes by method. A node's calls to itself count, and Raft's messages do not.
type calls map[string]int

// TestCallsOfAPushAndAFetch pins what the two usual commands cost, in a repository whose branches are
// unlisted. Lower these counts when a change saves a call, and raise one only on purpose.
// Three of a push's writes to the index are the indexer's, which all the pushes of one second share.
func TestCallsOfAPushAndAFetch(t *testing.T) {
	t.Parallel()
	for _, want := range []struct {
		nodes       int // of four, one is no member of the shard, and the client uses that one
		push, fetch calls
	}{
		{
			nodes: 3,
			push:  calls{"index.get": 2, "refs.refresh": 1, "packs.put": 3, "index.put": 6, "refs.swap": 1},
			fetch: calls{"refs.read": 3, "index.put": 3},
		},
		{
			nodes: 4,
			push: calls{
				"index.get": 2, "refs.refresh": 1, "refs.terms": 1, "push.build": 1, "packs.put": 3, "index.put": 6, "refs.swap": 1,
			},
			fetch: calls{"refs.read": 3, "refs.terms": 2, "fetch.list": 1, "index.put": 3},
		},
	} {
		t.Run(fmt.Sprint(want.nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := devcluster.Start(t, fmt.Sprint("--nodes=", want.nodes))
			if _, err := c.Coppice("policy", "config", devcluster.Repo, "--unlist", "agents/"); err != nil {
				t.Fatal(err)
			}
			gateway := furthestFromShard(t, c)
			author, reader := gittest.New(t), gittest.New(t)
			commits := 0
			commit := func() {
				commits++
				author.Write("count", fmt.Append(nil, commits))
				author.Commit()
			}
			var branch string
			push := func() { author.Run("push", c.GitURL(gateway, "author", devcluster.Repo), "HEAD:refs/heads/"+branch) }
			fetch := func(user string) {
				reader.Run("fetch", c.GitURL(gateway, user, devcluster.Repo), "+"+branch+":latest")
			}
			branch = "main"
			commit()
			push()

			// Each try has a branch of its own, so that no branch grows long enough to be compacted.
			prepare := func() {
				branch = fmt.Sprint("agents/task-", commits)
				author.Run("checkout", "--detach", "main")
				commit()
				push()
				time.Sleep(indexed)
				push() // It sends nothing, and warms the caches again.
				fetch("reader")
				commit()
			}
			expectCalls(t, c, "a push", want.push, prepare, push)
			prepareFetch := func() {
				prepare()
				push()
				time.Sleep(indexed)
			}
			// As with CI, the user who fetches has not seen the branch before.
			expectCalls(t, c, "a fetch", want.fetch, prepareFetch, func() { fetch(fmt.Sprint("ci-", commits)) })
		})
	}
}

// furthestFromShard returns a node that is no member of the only shard, or failing that a follower.
func furthestFromShard(t *testing.T, c *devcluster.Cluster) int {
	var status catalog.Status
	out, err := c.Coppice("status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(out), &status)
	}
	if err != nil {
		t.Fatal(err)
	}
	shard := status.Groups[len(status.Groups)-1]
	outsider := slices.IndexFunc(c.Nodes, func(n *devcluster.Node) bool {
		return !slices.ContainsFunc(shard.Members, func(m catalog.MemberStatus) bool { return m.Node == n.Name })
	})
	if outsider >= 0 {
		return outsider
	}
	return slices.IndexFunc(c.Nodes, func(n *devcluster.Node) bool { return n.Name != shard.Leader })
}

// expectCalls checks a command's own calls, which are those that it makes every time. Maintenance, a hedge or a
// cache that has expired adds calls to some runs, so each method is judged by itself, over a fixed number of runs.
func expectCalls(t *testing.T, c *devcluster.Cluster, what string, want calls, prepare, command func()) {
	const runs = 8
	t.Helper()
	made := map[string][]int{}
	for range runs {
		prepare()
		before := callsServed(t, c, replicated)
		command()
		for method, count := range callsServed(t, c, indexed) {
			made[method] = append(made[method], count-before[method])
		}
	}
	for method := range want {
		if made[method] == nil {
			t.Errorf("no node serves %s", method)
		}
	}
	for method, counts := range made {
		if slices.Min(counts) > want[method] || slices.Max(counts) < want[method] {
			t.Errorf("%s should call %s %d times, and its runs did so %v times", what, method, want[method], counts)
		} else if slices.Max(counts) > 0 {
			t.Logf("%s called %s %v times", what, method, counts)
		}
	}
}

var (
	callsRow = regexp.MustCompile(`coppice_rpc_calls_total{method="(.*)"} (\d+)`)
	// periodic matches the methods that nodes call by the clock, with or without clients.
	periodic = regexp.MustCompile(`^(catalog\.(follow|ping|callback)|clock\.read|maintain\.ping|index\.digests|\w+\.report|group\.load|refs\.stats)$`)
)

// A command is answered before the last replica has its writes, which the index postpones by a quarter of a second.
// The indexer runs once a second.
const replicated, indexed = 350 * time.Millisecond, 1400 * time.Millisecond

// callsServed returns the cluster's totals after a pause.
func callsServed(t *testing.T, c *devcluster.Cluster, pause time.Duration) calls {
	time.Sleep(pause)
	sum := calls{}
	for _, n := range c.Nodes {
		metrics, err := scrape(n.URL, c.Token)
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range callsRow.FindAllStringSubmatch(metrics, -1) {
			count, _ := strconv.Atoi(row[2])
			if !periodic.MatchString(row[1]) {
				sum[row[1]] += count
			}
		}
	}
	return sum
}
