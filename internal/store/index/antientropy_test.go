package index_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/support/timeouts"
)

// filled is a cluster that holds many entries.
type filled struct {
	*nodestest.Cluster
	t       *testing.T
	servers sync.Map // cluster.NodeID to *index.Server
}

func startIndex(t *testing.T, zones string) *filled {
	t.Parallel()
	a := &filled{t: t}
	a.Cluster = nodestest.Start(t, nodestest.Config{
		Zones: zones, Replicas: 3, Merger: index.Merger,
		Also: func(c *nodestest.Cluster, n *nodestest.Node) func() {
			server := serve(c, n)
			a.servers.Store(n.ID, server)
			return server.Close
		},
	})
	a.awaitDrained(a.Nodes...)
	a.Update(func(state *cluster.State) { state.LastRepo = 1 })
	outlastStalls(t, func() error { return client(a.Cluster).Put(t.Context(), many()...) })
	awaitSets(t, 3*keys, a.Nodes...)
	return a
}

// outlastStalls requires a write to succeed. Dozens of clusters share one disk, so it is repeated if it has used all its time.
func outlastStalls(t *testing.T, write func() error) {
	t.Helper()
	rpctest.Eventually(t, "the disk takes a write", func() bool {
		began := time.Now()
		err := write()
		if err != nil && time.Since(began) < min(timeouts.IndexCall, timeouts.Disconnect) {
			t.Fatal(err)
		}
		return err == nil
	})
}

func (a *filled) server(n *nodestest.Node) *index.Server {
	server, _ := a.servers.Load(n.ID)
	return server.(*index.Server)
}

func (a *filled) awaitDrained(nodes ...*nodestest.Node) {
	a.t.Helper()
	for _, n := range nodes {
		rpctest.Eventually(a.t, fmt.Sprint("node ", n.ID, " is drained"), a.server(n).Drained)
	}
}

// requireEntries lets a read fail, and be tried again, but never come back short.
func (a *filled) requireEntries(each int) {
	a.t.Helper()
	store := client(a.Cluster)
	for _, entry := range many() {
		rpctest.Eventually(a.t, "a set can be read", func() bool {
			got, err := store.Get(a.t.Context(), entry.Key, 9)
			if err == nil && len(got) != each {
				a.t.Fatalf("set %s was read as %v", entry.Key.Name, got)
			}
			return err == nil
		})
	}
}

func TestALeavingNodeDrainsOnlyOnceEveryOwnerHasItsEntries(t *testing.T) {
	a := startIndex(t, "abc")
	old := a.Nodes
	a.Add("abc")
	a.awaitDrained(a.Nodes...)
	absent := a.Nodes[5]
	absent.Stop()
	dismiss(a.Cluster, old...)
	a.requireEntries(1)
	if a.server(old[2]).Drained() {
		t.Fatal("it was drained while its successor was away")
	}

	absent.Start()
	a.awaitDrained(old...)
	if held := sets(a.Nodes[3:]...); held != 3*keys {
		t.Fatalf("the nodes that stay hold %d sets", held)
	}
}

func TestALeavingNodeDrainsThoughOnlyOthersCanCallItsSuccessor(t *testing.T) {
	a := startIndex(t, "abca")
	leaver, successor := a.Nodes[0], a.Nodes[3]
	leaver.Stop()
	a.ApartFrom(successor)
	dismiss(a.Cluster, leaver)
	leaver.Start()
	a.awaitDrained(leaver)
	if kept, held := sets(leaver), sets(a.Nodes[1:]...); kept != 0 || held != 3*keys {
		t.Fatalf("it keeps %d sets, and the nodes that stay hold %d", kept, held)
	}
}

func TestEntriesAreReadInFullWhenManyNodesJoinAtOnce(t *testing.T) {
	a := startIndex(t, "abc")
	// The first nodes hand nothing over, as if they had not yet heard.
	for _, n := range a.Nodes {
		a.server(n).Close()
	}
	a.Add("abcabcabcabcabcabcabcabc")
	a.requireEntries(1)
}

func TestANodeRefetchesWhatWasCutOutOfItsDisk(t *testing.T) {
	a := startIndex(t, "abc")
	n := a.Nodes[0]
	if err := n.Disk.DB().DeleteRange([]byte("h"), []byte("i"), pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	a.server(n).Distrust()
	a.awaitDrained(n)
	if sets(n) != keys {
		t.Fatalf("it was drained with %d sets", sets(n))
	}
}

func TestEntriesAreWrittenWhileAZoneIsDown(t *testing.T) {
	a := startIndex(t, "abcabc")
	a.Nodes[0].Stop()
	a.Nodes[3].Stop()
	store := client(a.Cluster)
	for range 3 { // The first shows the writer who is down.
		put(t, store, many()...)
	}
}

// A node that is always handing entries on rests for longer and longer, up to a minute.
func TestANodeThatTheClusterIsWaitingForDoesNotRest(t *testing.T) {
	for name, rouse := range map[string]func(a *filled, n *nodestest.Node, entry index.Entry){
		"it takes an entry during a redundancy check": func(a *filled, n *nodestest.Node, entry index.Entry) {
			a.Update(func(s *cluster.State) { s.Redundancy.Pending.Add(0) })
			putOnly(a.t, a.Cluster, n, entry)
		},
		"it has missed writes": func(a *filled, n *nodestest.Node, entry index.Entry) {
			putOnly(a.t, a.Cluster, n, entry)
			index.TellOfMissedWrites(a.server(n))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, entry := startIndex(t, "abcabc"), many()[0]
			ranking := index.Ranking(client(a.Cluster), entry.Key)
			fallback := a.Node(ranking[len(ranking)-1].ID)
			index.RestUntilRoused(a.server(fallback))
			putOnly(t, a.Cluster, fallback, entry)
			time.Sleep(time.Second)
			if sets(a.Nodes...) == 3*keys {
				t.Fatal("it did not rest while no one was waiting")
			}

			rouse(a, fallback, entry)
			awaitSets(t, 3*keys, a.Nodes...)
			a.awaitDrained(fallback)
		})
	}
}

// Each call is a round trip, for which the cluster's health waits.
func TestAWipedNodeFetchesManyPartitionsInACall(t *testing.T) {
	for name, earlierRelease := range map[string]bool{"from its own release": false, "but one from an earlier": true} {
		t.Run(name, func(t *testing.T) {
			a := startIndex(t, "abc")
			const added = 4000
			var entries []index.Entry
			for i := range added {
				entry := index.Entry{Key: key(keys + i), Member: "m", Stamp: origin}
				if i%100 == 0 { // It ends a page, often in the midst of a partition.
					entry.Value = make([]byte, 200<<10)
				}
				entries = append(entries, entry)
			}
			for _, n := range a.Nodes {
				putOnly(t, a.Cluster, n, entries...)
			}
			var pages atomic.Int64
			for _, n := range a.Nodes[1:] {
				index.CountPages(n.Server, a.server(n), &pages, earlierRelease)
			}
			wiped := a.Nodes[0]
			wiped.Wipe()
			a.awaitDrained(wiped)
			if sets(wiped) != keys+added || pages.Load() > added/8 && !earlierRelease {
				t.Errorf("it was drained with %d sets, after asking for %d pages", sets(wiped), pages.Load())
			}
		})
	}
}

func TestANodeThatRestartsIsSentOnlyTheSetsThatItMissed(t *testing.T) {
	a := startIndex(t, "abc")
	const had, missed = 4000, 1000
	var entries []index.Entry
	for i := range had + missed {
		entries = append(entries, index.Entry{Key: key(keys + i), Member: "m", Stamp: origin})
	}
	var sent atomic.Int64
	behind := a.Nodes[0]
	putOnly(t, a.Cluster, behind, entries[:had]...)
	behind.Stop()
	for _, n := range a.Nodes[1:] {
		putOnly(t, a.Cluster, n, entries...)
		index.CountPagedSets(n.Server, a.server(n), &sent)
	}
	behind.Start()
	a.awaitDrained(behind)
	if sets(behind) != keys+had+missed || sent.Load() != missed {
		t.Errorf("it has %d sets, and was sent %d", sets(behind), sent.Load())
	}
}

func TestAfterAJoinANodeIsSafeBeforeItHasHandedOnButNotAfterARedundancyCheck(t *testing.T) {
	a := startIndex(t, "abc")
	a.Nodes[1].Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("not now") })
	a.Add("a")
	former, newcomer := a.server(a.Nodes[0]), a.Nodes[3]
	a.awaitDrained(newcomer)
	rpctest.Eventually(t, "the former owner is safe", former.Safe)
	if former.Drained() || sets(newcomer) == 0 {
		t.Fatalf("it is drained, or the newcomer has only %d sets", sets(newcomer))
	}
	a.Update(func(s *cluster.State) { s.Redundancy.Since++ })
	a.Add("d")
	a.awaitDrained(a.Nodes[4])
	if former.Safe() {
		t.Error("it is safe with entries from before the check")
	}
}

func TestAfterAJoinNoOwnerIsSentTheSetsThatItHas(t *testing.T) {
	a := startIndex(t, "abc")
	var sent atomic.Int64
	owner := a.Nodes[1] // It is alone in its zone, and so keeps every partition.
	index.CountHandedOver(owner.Server, a.server(owner), &sent)
	a.Add("a")
	a.awaitDrained(a.Nodes...)
	if sent.Load() > 0 {
		t.Errorf("it was sent %d sets that it had", sent.Load())
	}
}

// On full cores some owner seems down at nearly every moment, and its fallback replicas take entries for it.
func TestANodeIsDrainedThoughTheOwnersOfItsMisplacedEntriesAreNeverAllUpAtOnce(t *testing.T) {
	a := startIndex(t, "aaabc")
	fallback, down, up := a.Nodes[0], a.Nodes[1], a.Nodes[2]
	store := client(a.Cluster)
	entryOf := func(owner *nodestest.Node) index.Entry {
		for i := keys; ; i++ {
			if slices.ContainsFunc(index.Ranking(store, key(i))[:3], func(n cluster.Node) bool { return n.ID == owner.ID }) {
				return index.Entry{Key: key(i), Member: "m", Stamp: origin}
			}
		}
	}
	held := sets(fallback)

	down.Stop()
	a.Update(func(s *cluster.State) { s.Redundancy.Pending.Add(0) })
	putOnly(t, a.Cluster, fallback, entryOf(down))
	a.Update(func(s *cluster.State) { s.Redundancy = cluster.RedundancyCheck{} })
	putOnly(t, a.Cluster, fallback, entryOf(up))
	awaitSets(t, held+1, fallback)
	if a.server(fallback).Drained() {
		t.Fatal("it was drained with an entry that the redundancy check waits for")
	}

	rpctest.Eventually(t, "it is drained", func() bool {
		up.Stop()
		putOnly(t, a.Cluster, fallback, entryOf(up))
		down.Start()
		down, up = up, down
		awaitSets(t, held+1, fallback)
		return a.server(fallback).Drained()
	})
}

func TestAnEmptyPageThatPromisesMoreIsMalformed(t *testing.T) {
	a := startIndex(t, "abc")
	err := index.ReadStuckPages(t.Context(), client(a.Cluster), a.Nodes[0].Server, cluster.Node{Addr: a.Nodes[0].Addr})
	if !errors.Is(err, message.ErrMalformed) {
		t.Errorf("got %v", err)
	}
}
