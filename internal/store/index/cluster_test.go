package index_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/test/knownbug"
)

const keys = 200

func start(t *testing.T, zones string, replicas int) *nodestest.Cluster {
	t.Parallel()
	return nodestest.Start(t, nodestest.Config{
		Zones: zones, Replicas: replicas, Merger: index.Merger,
		Also: func(c *nodestest.Cluster, n *nodestest.Node) func() {
			return serve(c, n).Close
		},
	})
}

// started has the nodes that have run before.
var started sync.Map

func serve(c *nodestest.Cluster, n *nodestest.Node) *index.Server {
	_, again := started.LoadOrStore(weak.Make(n), nil)
	return index.Serve(n.Server, n.Disk.DB(), index.NewClient(n.Calls, c, n.ID), !again)
}

func client(c *nodestest.Cluster) *index.Client { return index.NewClient(c.Calls, c, 0) }

func key(i int) index.Key {
	id := sha1.Sum(fmt.Append(nil, i))
	return index.Key{Kind: index.KindRoot, Repo: 1, Name: string(id[:])}
}

func many() (entries []index.Entry) {
	for i := range keys {
		entries = append(entries, index.Entry{Key: key(i), Member: "m", Stamp: origin})
	}
	return entries
}

func dismiss(c *nodestest.Cluster, nodes ...*nodestest.Node) {
	c.Update(func(state *cluster.State) {
		for _, n := range nodes {
			node := state.Nodes[n.ID]
			node.Leaving = true
			state.Nodes[n.ID] = node
		}
	})
}

// expectAll retries, because Get makes do with one answer whenever the machine is busy.
func expectAll(t *testing.T, store index.Store) {
	t.Helper()
	for i := range keys {
		rpctest.Eventually(t, "an entry is found", func() bool { return hasItsEntry(t, store, key(i)) })
	}
}

// hasItsEntry reports whether a set has just the member that many gives it. Its nodes need not be synced.
func hasItsEntry(t *testing.T, store index.Store, key index.Key) bool {
	t.Helper()
	entries, err := store.Get(t.Context(), key, 9)
	if err != nil && !errors.Is(err, index.ErrIncomplete) {
		t.Fatal(err)
	}
	return len(entries) == 1 && entries[0].Key == key && entries[0].Member == "m" && len(entries[0].Value) == 0
}

// sets counts the sets on some nodes' disks.
func sets(nodes ...*nodestest.Node) (n int) {
	for _, node := range nodes {
		iter, _ := node.Disk.DB().NewIter(&pebble.IterOptions{LowerBound: []byte("h"), UpperBound: []byte("h\x10")})
		for iter.First(); iter.Valid(); iter.Next() {
			if index.Kind(iter.Key()[3]) != index.KindGap {
				n++
			}
		}
		iter.Close()
	}
	return n
}

func awaitSets(t *testing.T, want int, nodes ...*nodestest.Node) {
	t.Helper()
	rpctest.Eventually(t, fmt.Sprint("the nodes hold ", want, " sets"), func() bool { return sets(nodes...) == want })
}

func TestPutMakesOneCallToEachNodeThatItWaitsFor(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3})
	for _, n := range c.Nodes {
		n.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) {
			calls.Add(1)
			return nil, nil
		})
	}
	for consistency, want := range map[index.Consistency]int64{index.AllOwners: 3, index.Quorum: 2, index.Hint: 2, index.OneCopy: 1, index.Async: 0} {
		// A put that a busy machine holds up calls more nodes.
		rpctest.Eventually(t, fmt.Sprint("a put of consistency ", consistency, " makes ", want, " calls"), func() bool {
			store, entry := client(c), index.Entry{Key: key(0), Member: "m", Consistency: consistency}
			defer store.Flush(t.Context())
			calls.Store(0)
			put(t, store, entry, entry, entry)
			return calls.Load() == want
		})
	}
}

func TestEveryNodeFindsAnEntryThatHasOneCopy(t *testing.T) {
	c := start(t, "abcabc", 3)
	for i, n := range slices.Repeat(c.Nodes, 4) {
		entry := index.Entry{Key: key(i), Member: "m", Stamp: origin, Consistency: index.OneCopy}
		put(t, client(c), entry)
		reader := index.NewClient(c.Calls, c, n.ID)
		rpctest.Eventually(t, "a read that needs no hedge finds it", func() bool { return hasItsEntry(t, reader, entry.Key) })
	}
}

func TestAReadOfBusyOwnersAsksNoOtherNode(t *testing.T) {
	t.Parallel()
	var calls atomic.Int64
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	for _, n := range c.Nodes {
		n.Server.Handle("index.get", func(ctx context.Context, _ []byte) ([]byte, error) {
			calls.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
	}
	// A node that a busy machine holds up seems dead, and others are then asked.
	rpctest.Eventually(t, "a late read makes three calls", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 3*timeouts.MaxHedge)
		defer cancel()
		calls.Store(0)
		client(c).Get(ctx, key(0), 1)
		return calls.Load() == 3
	})
}

func TestAHintIsReadAsSoonAsItIsAcknowledged(t *testing.T) {
	c := start(t, "a", 1)
	store, set := client(c), index.Key{Kind: index.KindPushed}
	for i := range 100 {
		member, began := fmt.Sprint(i), time.Now()
		put(t, store, index.Entry{Key: set, Member: member, Stamp: origin.Add(time.Duration(i)), Consistency: index.UrgentHint})
		if time.Since(began) < timeouts.Optional { // No one waits longer for a hint.
			requireSet(t, store, index.FromQuorum, set, member)
		}
	}
}

func TestUnhurriedEntriesShareCallsAndEachPutWaitsForItsOwn(t *testing.T) {
	t.Parallel()
	const puts = 50
	var mu sync.Mutex
	var received [][]byte
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3})
	for _, n := range c.Nodes {
		n.Server.Handle("index.put", func(_ context.Context, req []byte) ([]byte, error) {
			mu.Lock()
			defer mu.Unlock()
			received = append(received, slices.Clone(req))
			return nil, nil
		})
	}
	rpctest.Eventually(t, "puts share calls", func() bool {
		store, writers := client(c), sync.WaitGroup{}
		defer store.Flush(t.Context())
		var late atomic.Bool
		for range puts {
			writers.Go(func() {
				member, began := rand.Text(), time.Now()
				put(t, store, index.Entry{Key: index.Key{Kind: index.KindPushed}, Member: member, Consistency: index.Hint})
				if time.Since(began) >= timeouts.Optional {
					late.Store(true) // No one waits longer for a hint, so this round proves nothing.
					return
				}
				mu.Lock()
				defer mu.Unlock()
				if bytes.Count(bytes.Join(received, nil), []byte(member)) < 2 {
					t.Error("a put returned before its entry had arrived")
				}
			})
		}
		writers.Wait()
		mu.Lock()
		defer mu.Unlock()
		calls := len(received)
		received = nil
		return calls < puts/2 && !late.Load()
	})
}

// requireSet lets a read of a set fail, and be tried again, but never come back without its latest member.
func requireSet(t *testing.T, store index.Store, width index.Width, set index.Key, latest string) {
	t.Helper()
	rpctest.Eventually(t, "a set can be read", func() bool {
		got, err := store.GetTagged(t.Context(), width, 1, set)
		if err == nil && (len(got) == 0 || got[0].Member != latest) {
			t.Fatalf("set %s lacks %s: %v", set.Name, latest, got)
		}
		return err == nil
	})
}

// tagged returns an entry for each of enough sets that every node is the first owner of some.
func tagged(member int, consistency index.Consistency) (entries []index.Entry) {
	for i := range 24 {
		set := index.Key{Kind: index.KindPushed, Name: fmt.Sprint(i)}
		entries = append(entries, index.Entry{Key: set, Member: fmt.Sprint(member), Stamp: at(member), Consistency: consistency})
	}
	return entries
}

func requireSets(t *testing.T, store index.Store, width index.Width, entries []index.Entry) {
	t.Helper()
	for _, e := range entries {
		requireSet(t, store, width, e.Key, e.Member)
	}
}

// Nodes judge each other's health separately. Here one client finds an owner slow, and the other does not.
func TestATaggedSetIsSeenThoughClientsDisagreeOnWhoIsSlow(t *testing.T) {
	c := startIndex(t, "abc").Cluster
	trusting, wary := client(c), client(c)
	index.JudgeSlow(trusting, "")
	index.JudgeSlow(wary, c.Nodes[0].Addr)
	index.WithholdHandoff(wary, c.Nodes[0].ID) // as if each read came a moment after its write
	writes := 0
	for _, consistency := range []index.Consistency{index.Quorum, index.Hint} {
		for _, pair := range [][2]*index.Client{{wary, trusting}, {trusting, wary}} {
			writes++
			entries := tagged(writes, consistency)
			put(t, pair[0], entries...)
			requireSets(t, pair[1], index.FromQuorum, entries)
		}
	}
}

func TestATaggedSetIsSeenThoughAnOwnerMissedItAndItsWriterIsGone(t *testing.T) {
	c := startIndex(t, "abc").Cluster
	for i, paused := range c.Nodes {
		writer, entries := client(c), tagged(i, index.Quorum)
		index.WithholdHandoff(writer, paused.ID)
		paused.Freeze()
		rpctest.Eventually(t, "the node is found silent", func() bool {
			_, err := c.Calls.Call(t.Context(), paused.Addr, "any", nil)
			return err != nil && !c.Calls.Alive(paused.Addr)
		})
		put(t, writer, entries...)
		paused.Thaw()
		rpctest.Eventually(t, "the node is back", func() bool { return c.Calls.Alive(paused.Addr) })
		requireSets(t, client(c), index.FromQuorum, entries)
	}
}

// putOnly gives entries to one node, and to no other.
func putOnly(t *testing.T, c *nodestest.Cluster, n *nodestest.Node, entries ...index.Entry) {
	t.Helper()
	alone := *c.State()
	alone.Nodes = map[cluster.NodeID]cluster.Node{n.ID: alone.Nodes[n.ID]}
	put(t, index.NewClient(c.Calls, outdatedCatalog{&alone}, 0), entries...)
}

func TestAReadOfAllOwnersSeesWhatOnlyOneHasAndSaysSo(t *testing.T) {
	c := startIndex(t, "abc").Cluster
	for i, n := range c.Nodes {
		entries := tagged(i, index.Quorum)
		putOnly(t, c, n, entries...)
		for _, e := range entries {
			// On a busy machine the node may look unhealthy.
			rpctest.Eventually(t, "the entry is seen, as on no quorum", func() bool {
				got, _ := client(c).GetTagged(t.Context(), index.FromAll, 1, e.Key)
				return len(got) == 1 && got[0].Member == e.Member && got[0].Consistency == index.Async
			})
		}
	}
}

func TestTheOwnerThatIsLeftHasWhatWasWrittenToAllAndSaysThatItIsAlone(t *testing.T) {
	c, entries := startIndex(t, "abc").Cluster, tagged(0, index.AllOwners)
	put(t, client(c), entries...)
	for _, n := range ranked(c, entries[0].Key)[:2] {
		n.Stop()
	}
	rpctest.Eventually(t, "the last owner answers", func() bool {
		got, err := client(c).GetTagged(t.Context(), index.FromAll, 1, entries[0].Key)
		return len(got) == 1 && errors.Is(err, index.ErrMinority)
	})
}

func TestAReadHasWhatACutOffOwnerAndFallbackTookOrSaysThatItMayNot(t *testing.T) {
	knownbug.Expect(t, "name-is-missed-as-a-cut-ends", "passed for whole")
	c, entry := startIndex(t, "abcabc").Cluster, tagged(0, index.Quorum)[0]
	strand(t, c, entry)
	nodes := ranked(c, entry.Key)
	nodes[len(nodes)-1].Stop()
	rpctest.Eventually(t, "a quorum answers", func() bool {
		got, err := client(c).GetTagged(t.Context(), index.FromAll, 1, entry.Key)
		if err == nil && len(got) == 0 {
			t.Error("a set without the entry passed for whole")
		}
		return err == nil
	})
}

// strand leaves an entry where a write does while two of its owners are paused: on the third, and on a fallback
// replica. The third owner has since gone down, so nothing is handed back.
func strand(t *testing.T, c *nodestest.Cluster, entry index.Entry) {
	nodes := ranked(c, entry.Key)
	third, fallback := nodes[2], nodes[len(nodes)-1]
	putOnly(t, c, third, entry)
	third.Stop()
	rpctest.Eventually(t, "the owner is found down", func() bool {
		_, err := fallback.Calls.Call(t.Context(), third.Addr, "any", nil)
		return err != nil && !fallback.Calls.Alive(third.Addr)
	})
	putOnly(t, c, fallback, entry)
}

func TestAReadOfAllSeesWhatOnlyAFallbackReplicaCanShow(t *testing.T) {
	c, entry := startIndex(t, "abcabc").Cluster, tagged(0, index.Quorum)[0]
	strand(t, c, entry)
	reader := client(c)
	index.JudgeSlow(reader, "")
	// One read may come upon it by chance, and on a busy machine the node may seem down.
	rpctest.Eventually(t, "every read sees the entry", func() bool {
		for range 20 {
			if got, _ := reader.GetTagged(t.Context(), index.FromAll, 1, entry.Key); len(got) == 0 {
				return false
			}
		}
		return true
	})
}

// ranked returns a set's owners, and after them its fallback replicas.
func ranked(c *nodestest.Cluster, key index.Key) (nodes []*nodestest.Node) {
	for _, node := range index.Ranking(client(c), key) {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(n *nodestest.Node) bool { return n.ID == node.ID })])
	}
	return nodes
}

func TestTaggedSetsAreWrittenAndReadInFullWhileAZoneWithMostNodesIsDown(t *testing.T) {
	c := startIndex(t, "bcaaaa").Cluster
	for _, n := range c.Nodes[2:] {
		n.Stop()
	}
	entries := tagged(1, index.Quorum)
	rpctest.Eventually(t, "the sets are written", func() bool { return client(c).Put(t.Context(), entries...) == nil })
	requireSets(t, client(c), index.FromAll, entries)
}

func TestEntriesOfEveryConsistencyReachAllTheirNodes(t *testing.T) {
	c, entries := start(t, "abcabc", 3), many()
	time.Sleep(time.Second) // Let the round that follows a start go by.
	for i := range entries {
		entries[i].Consistency = index.Consistency(i % 3)
	}
	put(t, client(c), entries...)
	awaitSets(t, 3*keys, c.Nodes...)
}

func TestATaggedSetIsSeenWhicheverNodeHasDiedSince(t *testing.T) {
	a := startIndex(t, "abc")
	for i, n := range a.Nodes {
		writer, entries := client(a.Cluster), tagged(i, index.Hint)
		put(t, writer, entries...)
		n.Stop()
		requireSets(t, client(a.Cluster), index.FromQuorum, entries)
		n.Start()
		a.awaitDrained(n)
	}
}

func TestFallbacksServeDeadOwnersAndHandBack(t *testing.T) {
	c := start(t, "aaaaaa", 3)
	c.Nodes[0].Stop()
	c.Nodes[1].Stop()
	c.Nodes[2].Freeze()
	store := client(c)
	put(t, store, many()...)
	expectAll(t, client(c))

	c.Nodes[0].Start()
	c.Nodes[1].Start()
	c.Nodes[2].Thaw()
	rpctest.Eventually(t, "each entry is on its three owners alone", func() bool {
		put(t, store, many()[:keys/4]...) // A node learns what it missed from the next entry that it gets.
		return sets(c.Nodes...) == 3*keys
	})
	expectAll(t, client(c))
}

func TestAMinorityTakesNoEntriesButStillAnswers(t *testing.T) {
	c := start(t, "abc", 3)
	store := client(c)
	put(t, store, many()...)
	awaitSets(t, 3*keys, c.Nodes...)
	c.Nodes[0].Stop()
	c.Nodes[1].Freeze()
	if !hasItsEntry(t, store, key(0)) {
		t.Error("the last node did not answer")
	}
	for _, asked := range []index.Key{key(0), {Kind: index.KindHint, Name: "alice"}} {
		if _, err := store.Get(t.Context(), asked, 9); !errors.Is(err, index.ErrIncomplete) {
			t.Errorf("one node's answer passed for the whole set of kind %c: %v", asked.Kind, err)
		}
	}
	if err := store.Put(t.Context(), many()...); !errors.Is(err, index.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestAWipedNodeRegainsItsShare(t *testing.T) {
	c := start(t, "abc", 3)
	put(t, client(c), many()...)
	for _, n := range c.Nodes {
		awaitSets(t, 3*keys, c.Nodes...)
		n.Wipe()
	}
	awaitSets(t, 3*keys, c.Nodes...)
	expectAll(t, client(c))
}

// The wiped node was one of the two that had the entries, so the word of the third proves nothing.
func TestAWipedNodeGetsWhatOnlyAnAbsentOneHadOnceThatIsBack(t *testing.T) {
	c := start(t, "abc", 3)
	wiped, absent, behind := c.Nodes[0], c.Nodes[1], c.Nodes[2]
	behind.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
	put(t, index.NewClient(wiped.Calls, c, wiped.ID), many()...) // Its hinted handoff for the third goes with it.
	absent.Stop()
	wiped.Wipe()
	for i := range keys {
		if len(gaps(t, client(c), key(i)).Open) == 0 {
			t.Fatalf("the miss of key %d would pass for proof", i)
		}
	}
	absent.Start()
	awaitSets(t, keys, wiped)
}

func TestANodeThatWasCutOffCatchesUp(t *testing.T) {
	c := start(t, "abc", 3)
	store, cut := client(c), c.Nodes[0]
	time.Sleep(time.Second) // Let the round that follows a start go by.
	cut.Freeze()
	put(t, store, many()...)
	if _, err := c.Calls.Call(t.Context(), cut.Addr, "any", nil); err == nil {
		t.Fatal("a frozen node answered")
	}
	cut.Thaw()
	rpctest.Eventually(t, "the node is synced", func() bool {
		put(t, store, many()[0])
		return sets(cut) == keys
	})
}

func TestEntriesFollowAWhollyNewMembership(t *testing.T) {
	c := start(t, "abc", 3)
	put(t, client(c), many()...)
	c.Add("abc")
	expectAll(t, client(c))
	dismiss(c, c.Nodes[:3]...)
	awaitSets(t, 0, c.Nodes[:3]...)
	awaitSets(t, 3*keys, c.Nodes[3:]...)
	expectAll(t, client(c))
}

func TestEveryWriterOfAHotSetReadsItsOwnWrite(t *testing.T) {
	c := start(t, "a", 1)
	store, hot := client(c), index.Key{Kind: index.KindPushed, Name: "hot"}
	var writers sync.WaitGroup
	for w := range 8 {
		writers.Go(func() {
			for i := range 100 {
				entry := index.Entry{Key: hot, Member: fmt.Sprint(w), Value: fmt.Append(nil, i), Stamp: at(i)}
				err := store.Put(t.Context(), entry)
				got, readErr := store.Get(t.Context(), hot, 8)
				same := func(g index.Entry) bool { return g.Member == entry.Member && g.Stamp.Equal(entry.Stamp) }
				if !slices.ContainsFunc(got, same) {
					t.Errorf("writer %d does not see its write %d: put: %v, get: %v", w, i, err, readErr)
				}
			}
		})
	}
	writers.Wait()
	want := get(t, store, hot, 9)
	c.Nodes[0].Stop()
	c.Nodes[0].Start()
	expect(t, index.NewClient(c.Nodes[0].Calls, c, 1), hot, 9, want)
}

func TestTheWriterOfATaggedSetWaitsForAnOwnerThatIsOnlySlow(t *testing.T) {
	t.Parallel()
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	set := index.Key{Kind: index.KindPushed, Name: "alice"}
	owners := index.Ranking(client(c), set)
	var stored atomic.Bool
	for _, n := range c.Nodes {
		n.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) {
			if n.ID == owners[1].ID {
				time.Sleep(400 * time.Millisecond) // long enough for a fallback replica to make a quorum
				stored.Store(true)
			}
			return nil, nil
		})
		if n.ID == owners[0].ID {
			n.Stop()
		}
	}
	// On a busy machine the writer's timeout may pass.
	rpctest.Eventually(t, "a put outlasts the slow owner", func() bool {
		stored.Store(false)
		put(t, client(c), index.Entry{Key: set, Member: "m"})
		waited := stored.Load()
		rpctest.Eventually(t, "the slow owner has it", stored.Load)
		return waited
	})
}

func TestALookupDrawsOnTheBudget(t *testing.T) {
	t.Parallel()
	store := client(nodestest.Start(t, nodestest.Config{Zones: "a", Replicas: 1}))
	ctx, spent := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: budget.StepBytes}})
	defer spent.End()
	if _, err := store.Get(ctx, key(0), 1); !errors.Is(err, budget.ErrSpent) {
		t.Errorf("with no budget left, a lookup ended in %v", err)
	}
}

func TestAHintFailsNoPutAndWaitsForNoDisk(t *testing.T) {
	t.Parallel()
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3})
	hint, synced, hung := tagged(0, index.Hint)[0], make(chan bool, 16), make(chan struct{})
	for _, n := range c.Nodes {
		n.Server.Handle("index.put", func(_ context.Context, req []byte) ([]byte, error) {
			select {
			case synced <- index.AsksForSync(req):
			default:
			}
			<-hung
			return nil, nil
		})
	}
	put(t, client(c), hint)
	if <-synced {
		t.Error("a hint asked for an fsync")
	}
	close(hung)
	for _, n := range c.Nodes {
		n.Stop()
	}
	put(t, client(c), hint)
	if err := client(c).Put(t.Context(), hint, tagged(0, index.Quorum)[1]); !errors.Is(err, index.ErrUnavailable) {
		t.Errorf("beside a hint, a write that no node took ended in %v", err)
	}
}

func TestStrictEntriesAreWrittenAndMissesProvedWithAnyLinkCutAndAnyNodeStopped(t *testing.T) {
	a, random := startIndex(t, "abcabc"), mathrand.New(mathrand.NewPCG(1, 1))
	for i := range 3 {
		entry := index.Entry{Key: key(random.Int()), Member: "m", Stamp: origin, Consistency: index.Strict}
		owners, order := ranked(a.Cluster, entry.Key), random.Perm(3)
		far, stopped := owners[order[0]], owners[order[1]]
		stopped.Stop()
		store := index.NewClient(a.ApartFrom(far), a.Cluster, 0)
		rpctest.Eventually(t, fmt.Sprint("entry ", i, " is written"), func() bool { return store.Put(t.Context(), entry) == nil })
		rpctest.Eventually(t, "a quorum answers", func() bool {
			set, err := store.Get(t.Context(), entry.Key, 9)
			if err == nil && len(set) != 1 {
				t.Fatalf("a quorum has %v", set)
			}
			return err == nil
		})
		far.Open()
		stopped.Start()
		a.awaitDrained(stopped)
	}
}

func TestAStrictWriterWaitsUntilAQuorumHasCaughtUp(t *testing.T) {
	c := start(t, "abc", 3)
	writer := client(c)
	index.FillBacklog(writer, c.Nodes[0].ID)
	time.AfterFunc(100*time.Millisecond, index.FillBacklog(writer, c.Nodes[1].ID))
	put(t, writer, index.Entry{Key: key(0), Member: "m", Stamp: origin, Consistency: index.Strict})
}
