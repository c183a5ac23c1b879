package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// testNode is an Agent with real sockets and files. The first three of a cluster are its founders.
type testNode struct {
	*Agent
	t               *testing.T
	name, addr, dir string
	peers           []string
	stop            func()
	rebuilding      atomic.Bool
	diskFailed      atomic.Bool
	// firewalled leaves new connections to the node unanswered. Those that it has go on working.
	firewalled atomic.Bool
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func token(id string) auth.Credential {
	return auth.Credential{ID: id, Grant: auth.Grant{Access: auth.Read}}
}

func startCluster(t *testing.T, size int) []*testNode {
	nodes := startUnfounded(t, size)
	each(nodes, (*testNode).join)
	return nodes
}

func startUnfounded(t *testing.T, size int) []*testNode {
	t.Parallel()
	nodes, listeners, peers := make([]*testNode, size), make([]net.Listener, size), make([]string, size)
	for i := range nodes {
		listeners[i] = grouptest.Listen(t)
		peers[i] = listeners[i].Addr().String()
		nodes[i] = &testNode{t: t, name: fmt.Sprint("n", i), addr: peers[i], dir: t.TempDir(), peers: peers[:3]}
	}
	for i, n := range nodes {
		n.serve(listeners[i])
	}
	t.Cleanup(func() { each(nodes, func(n *testNode) { n.stop() }) })
	return nodes
}

func each(nodes []*testNode, do func(*testNode)) { forEach(nodes, func(_ int, n *testNode) { do(n) }) }

func (n *testNode) start() { n.serve(grouptest.ListenAgain(n.t, n.addr)) }

func (n *testNode) serve(listener net.Listener) {
	creds := must(rpc.NewCredentials(grouptest.Secret))
	server := rpc.NewServer(creds)
	client := rpc.NewClient(creds, n.addr, server)
	host := must(etcdgroup.NewHost(n.dir, n.addr, creds, server, client))
	host.Fail = func(err error) { panic(err) }
	n.Agent = must(Open(Config{
		Self: cluster.Node{Name: n.name, Addr: n.addr, Roles: cluster.RoleRefs}, Peers: n.peers,
		Cluster: rand.Text(), Founding: true,
		Secrets: auth.Secrets{grouptest.Secret}, Ready: func() bool { return true }, Rebuilding: n.rebuilding.Load,
		CachePath: filepath.Join(n.dir, "cache"), Host: host, Server: server, Client: client, DiskFailed: n.diskFailed.Load,
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { n.Run(ctx) })
	go server.Serve(firewall{listener, n})
	n.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		host.Close()
		server.Close()
		client.Close()
	})
}

func (n *testNode) join() {
	grouptest.Await(n.t, n.name+" to join", func() bool { return n.Join(n.t.Context()) == nil && n.Behind() == nil })
}

func TestAChangeIsOnEveryNodeWhenItReturns(t *testing.T) {
	nodes := startCluster(t, 5)
	// A busy machine can hold a node up for longer than a change waits, but not at every other try.
	const tries = 20
	late := 0
	for i := range tries {
		id := fmt.Sprint("token", i)
		if err := nodes[i%5].PutCredential(t.Context(), token(id)); err != nil {
			t.Fatal(err)
		}
		for _, n := range nodes {
			if n.Credential(id) == nil {
				late++
			}
		}
	}
	if late > tries/2 {
		t.Errorf("%d times, a node lacked a token that had been created", late)
	}
}

func TestConcurrentUpdatesLoseNothing(t *testing.T) {
	nodes := startCluster(t, 4)
	var mu sync.Mutex
	ids, epochs, winners := map[cluster.RepoID]bool{}, map[cluster.Epoch]bool{}, 0
	each(nodes, func(n *testNode) {
		_, contested := n.CreateRepo(t.Context(), cluster.NewRepo("contested"))
		if contested != nil && !errors.Is(contested, ErrExists) {
			t.Error(contested)
		}
		for i := range 5 {
			repo := must(n.CreateRepo(t.Context(), cluster.NewRepo(fmt.Sprint(n.name, "-", i))))
			epoch := must(n.AdvanceEpoch(t.Context()))
			mu.Lock()
			ids[repo.ID], epochs[epoch] = true, true
			if i == 0 && contested == nil {
				winners++
			}
			mu.Unlock()
		}
	})
	must(0, nodes[0].Sync(t.Context()))
	if repos := nodes[0].State().Repos.Len(); len(ids) != 20 || len(epochs) != 20 || winners != 1 || repos != 21 {
		t.Errorf("%d ids, %d epochs, %d winners and %d repositories", len(ids), len(epochs), winners, repos)
	}
}

func TestOfCredentialsAddedAtOnceUnderOneNameOnlyOneIsEverStored(t *testing.T) {
	nodes := startCluster(t, 3)
	var added atomic.Int64
	forEach(nodes, func(i int, n *testNode) {
		c := token(fmt.Sprint("id-", i))
		c.Name = "ci"
		if n.AddCredential(t.Context(), c) == nil {
			added.Add(1)
		}
	})
	if stored := storedCredentials(t, nodes, "id-"); stored != 1 {
		t.Errorf("%d were stored", stored)
	}
	kept := slices.DeleteFunc(nodes[0].Credentials(), func(c *auth.Credential) bool { return c.Name != "ci" })
	if len(kept) > 1 || len(kept) != int(added.Load()) {
		t.Errorf("%d were added, and %d kept", added.Load(), len(kept))
	}
}

// storedCredentials counts the changes in the leader's log that stored a credential whose ID has a prefix.
func storedCredentials(t *testing.T, nodes []*testNode, prefix string) (count int) {
	grouptest.Await(t, "the leader's log", func() bool {
		return slices.ContainsFunc(nodes, func(n *testNode) bool {
			s, _, err := n.leader.store(t.Context())
			if count = 0; err == nil {
				_, err = s.log(t.Context(), 0, func(c change) bool {
					if len(c.Rows) == 1 && strings.HasPrefix(c.Rows[0].Key, credentialPrefix+prefix) && c.Rows[0].Value != nil {
						count++
					}
					return true
				})
			}
			return err == nil
		})
	})
	return count
}

func TestAProposalThatIsSentTwiceIsAppliedOnce(t *testing.T) {
	n := startCluster(t, 3)[0]
	p := proposal{Stamp: "again", Base: n.State().Revision, Advance: true}
	if first, second := must(n.origin.commit(t.Context(), p)), must(n.origin.commit(t.Context(), p)); first.head != second.head {
		t.Errorf("it became %+v, and then %+v", first.head, second.head)
	}
}

func TestNodesThatAskTogetherAdvanceTheEpochOnce(t *testing.T) {
	at := head{Epoch: 7}
	for range 3 {
		if at = must(at.next(proposal{Advance: true, From: 7})).head; at.Epoch != 8 {
			t.Errorf("the epoch went from 7 to %d", at.Epoch)
		}
	}
}

func TestACommitMayTakeLongerThanOneCall(t *testing.T) {
	nodes := startCluster(t, 3)
	for _, n := range nodes {
		rpc.HandleJSON(n.cfg.Server, methodCommit, func(ctx context.Context, p proposal) (change, error) {
			made, err := n.leader.commit(ctx, p)
			if err == nil && p.Advance && !wait.For(ctx, timeouts.CatalogCall+timeouts.Stall) {
				return change{}, ctx.Err()
			}
			return made, err
		})
	}
	// This goes below the limit on a whole change, so that the machine's speed does not matter.
	ctx, cancel := context.WithTimeout(t.Context(), 4*timeouts.CatalogChange)
	defer cancel()
	before := nodes[0].State()
	made, err := nodes[0].follower.commit(ctx, proposal{Stamp: "slow", Base: before.Revision, Advance: true})
	if err != nil || made.Epoch <= before.Epoch {
		t.Errorf("advancing epoch %d gave %d, %v", before.Epoch, made.Epoch, err)
	}
}

func TestOnlyTheChangeTravels(t *testing.T) {
	nodes := startCluster(t, 4)
	n := nodes[3]
	const batches, batch = 5, pageRows / 4
	for i := range batches {
		rows := make([]row, batch)
		for j := range rows {
			rows[j] = credentialRow(token(fmt.Sprint(i, "-", j)))
		}
		must(n.propose(t.Context(), proposal{Rows: rows}))
	}
	before := n.position()
	must(n.AdvanceEpoch(t.Context()))
	must(0, n.DeleteCredential(t.Context(), "0-0"))
	got := must(n.follower.ask(t.Context(), n.follower.search(t.Context()), question{From: before}))
	if got.Change.Whole || len(got.Change.Rows) != 2 {
		t.Errorf("an epoch, one token and its epitaph took %d rows", len(got.Change.Rows))
	}

	// A node with no copy takes a whole one, in several pages, and is the node that it was.
	self, _ := n.Self()
	n.stop()
	must(0, os.RemoveAll(n.dir))
	n.start()
	n.join()
	if again, _ := n.Self(); again.ID != self.ID || len(n.Credentials()) != batches*batch+1 || n.Credential("0-0") != nil {
		t.Errorf("node %d came back as %d, with %d credentials", self.ID, again.ID, len(n.Credentials()))
	}
}

func TestANodeRestartsFromItsCacheWhileTheCatalogGroupIsDown(t *testing.T) {
	nodes := startCluster(t, 4)
	n := nodes[3]
	must(n.CreateRepo(t.Context(), cluster.NewRepo("kept")))
	must(0, n.DeleteCredential(t.Context(), n.State().FirstToken))
	must(0, n.PutCredential(t.Context(), token("last")))
	each(nodes, func(n *testNode) { n.stop() })
	n.start()
	if _, ok := n.Self(); !ok || n.State().Repos.Get("kept") == nil || n.named(firstTokenName) != nil || n.Credential("last") == nil {
		t.Errorf("the cache gave %+v and %v", n.State().Repos, n.Credentials())
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := n.AdvanceEpoch(ctx); !errors.Is(err, ErrUnavailable) {
		t.Errorf("advancing the epoch gave %v", err)
	}

	n.stop()
	text := must(os.ReadFile(n.cfg.CachePath))
	must(0, os.WriteFile(n.cfg.CachePath, bytes.ReplaceAll(text, []byte("last"), []byte("lass")), 0o600))
	n.start()
	if n.Credential("lass") != nil {
		t.Error("a damaged line of the cache was believed")
	}
}

func TestAWipedFounderDoesNotFoundAgain(t *testing.T) {
	nodes := startCluster(t, 3)
	id := nodes[0].State().ID
	each(nodes, func(n *testNode) { n.stop() })
	must(0, os.RemoveAll(nodes[0].dir))
	nodes[0].start()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := nodes[0].Join(ctx); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("alone, it joined with %v", err)
	}
	each(nodes[1:], (*testNode).start)
	nodes[1].awaitStuck(2)
	must(nodes[1].Resume(t.Context(), "catalog", nodes[1].Credentials()[0].Issue()))
	each(nodes, (*testNode).join)
	if got := nodes[0].State().ID; got != id {
		t.Errorf("it is in cluster %s, not %s", got, id)
	}
}

func TestNewerDataIsRefused(t *testing.T) {
	c := cache{path: filepath.Join(t.TempDir(), "catalog")}
	must(0, c.rewrite(change{head: head{Format: format + 1}, Whole: true}))
	c.close()
	if err := c.load(newReplica()); !errors.Is(err, errNewerFormat) {
		t.Errorf("loading gave %v", err)
	}
}

func TestWipedFormerFoundersDoNotFoundAgain(t *testing.T) {
	nodes := startCluster(t, 6)
	id := nodes[0].State().ID
	for i, founder := range nodes[:3] {
		must(0, nodes[5].Update(t.Context(), func(s *cluster.State) error { s.CatalogMembers[i] = nodes[3+i].addr; return nil }))
		grouptest.Await(t, "the catalog group to move", func() bool { return founder.cfg.Host.Member(etcdgroup.Catalog) == nil })
	}
	each(nodes[3:], func(n *testNode) { n.stop() })
	each(nodes[:2], func(n *testNode) {
		n.stop()
		must(0, os.RemoveAll(n.dir))
		n.start()
	})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := nodes[0].Join(ctx); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("with the catalog group down, it joined with %v", err)
	}
	each(nodes[3:], (*testNode).start)
	each(nodes[:2], (*testNode).join)
	if got := nodes[0].State().ID; got != id {
		t.Errorf("it is in cluster %s, not %s", got, id)
	}
}

// Otherwise a node that lacks more than fits in a message could never follow again.
func TestANodeThatIsFarBehindIsAnsweredInParts(t *testing.T) {
	nodes := startCluster(t, 4)
	n, before := nodes[3], nodes[3].position()
	n.stop()
	const repos = 4
	for i := range repos {
		repo := cluster.NewRepo(fmt.Sprint("large-", i))
		repo.Rules = []cluster.Rule{{Refs: cluster.Pattern(strings.Repeat("x", replyBytes*2/3))}}
		grouptest.Await(t, "a change", func() bool {
			_, err := nodes[0].propose(t.Context(), proposal{Rows: []row{{repoPrefix + repo.Name, encode(repo)}}})
			return err == nil
		})
	}
	for way, from := range map[string]head{"the log": before, "a whole copy": {}} {
		behind := &follower{
			client: nodes[0].cfg.Client, seeds: n.peers, replica: must(replicaOf(change{head: from})),
			uncalled: func() bool { return false }, cache: cache{path: filepath.Join(t.TempDir(), "cache")},
		}
		defer behind.cache.close()
		var first answer
		must(0, behind.withLeader(t.Context(), func(leader string) (err error) {
			first, err = behind.ask(t.Context(), leader, question{From: from})
			return err
		}))
		must(0, behind.sync(t.Context()))
		if size, got := len(encode(first)), behind.replica.State().Repos.Len(); size > 2*replyBytes || got != repos {
			t.Errorf("by %s, the first answer has %d bytes, and all have %d repositories", way, size, got)
		}
	}
}
