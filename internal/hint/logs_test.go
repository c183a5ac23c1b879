package hint_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/hint"
	"coppice.dev/coppice/internal/packstore/nodes/nodestest"
	"coppice.dev/coppice/internal/rpc/rpctest"
)

// archive is a cluster that holds many logs.
type archive struct {
	*nodestest.Cluster
	t       *testing.T
	servers sync.Map // cluster.NodeID to *hint.Server
}

func startArchive(t *testing.T, zones string) *archive {
	t.Parallel()
	a := &archive{t: t}
	a.Cluster = nodestest.Start(t, nodestest.Config{
		Zones: zones, Replicas: 3, Merger: hint.Merger,
		Also: func(c *nodestest.Cluster, n *nodestest.Node) func() {
			server := hint.Serve(n.Server, n.Disk.DB(), hint.NewClient(n.Calls, c, n.ID))
			a.servers.Store(n.ID, server)
			return server.Close
		},
	})
	a.awaitSettled(a.Nodes...)
	put(t, client(a.Cluster), logs()...)
	awaitSets(t, 3*keys, a.Nodes...)
	return a
}

func logs() []hint.Hint {
	hints := many()
	for i := range hints {
		hints[i].Key.Kind = hint.KindLog
	}
	return hints
}

func (a *archive) server(n *nodestest.Node) *hint.Server {
	server, _ := a.servers.Load(n.ID)
	return server.(*hint.Server)
}

func (a *archive) awaitSettled(nodes ...*nodestest.Node) {
	a.t.Helper()
	for _, n := range nodes {
		rpctest.Eventually(a.t, fmt.Sprint("node ", n.ID, " has settled"), a.server(n).Settled)
	}
}

// requireEntries lets a read fail, and be tried again, but never come back short.
func (a *archive) requireEntries(each int) {
	a.t.Helper()
	store := client(a.Cluster)
	for _, log := range logs() {
		rpctest.Eventually(a.t, "a log can be read", func() bool {
			got, err := store.Get(a.t.Context(), log.Key, 9)
			if err == nil && len(got) != each {
				a.t.Fatalf("log %s was read as %v", log.Key.Name, got)
			}
			return err == nil
		})
	}
}

// A copy that waited in its writer's memory would go with the writer, and no one would know.
func TestALogIsSyncedOnAllItsOwnersWithoutDelay(t *testing.T) {
	t.Parallel()
	var synced atomic.Int64
	c := nodestest.Start(t, nodestest.Config{Zones: "abcabc", Replicas: 3})
	for _, n := range c.Nodes {
		n.Server.Handle("hints.put", func(_ context.Context, req []byte) ([]byte, error) {
			synced.Add(int64(req[1]))
			return nil, nil
		})
	}
	put(t, client(c), logs()[0])
	rpctest.Eventually(t, "three nodes are asked to sync it", func() bool { return synced.Load() == 3 })
}

func TestStandInsKeepALogButMakeNoQuorumForIt(t *testing.T) {
	a := startArchive(t, "abcccc")
	a.Nodes[0].Stop()
	a.Nodes[1].Stop()
	store, log := client(a.Cluster), hint.Hint{Key: hint.Key{Kind: hint.KindLog, Name: "new"}, Member: "m"}
	rpctest.Eventually(t, "two stand-ins have it", func() bool {
		if err := store.Put(t.Context(), log); !errors.Is(err, hint.ErrUnavailable) {
			t.Fatalf("with one zone left, got %v", err)
		}
		return sets(a.Nodes[2:]...) == keys+3
	})
}

type frozenCatalog struct{ state *cluster.State }

func (f frozenCatalog) State() *cluster.State { return f.state }

func TestFormerOwnersMakeNoQuorumForALog(t *testing.T) {
	a := startArchive(t, "abc")
	outdated := hint.NewClient(a.Calls, frozenCatalog{a.State()}, 0)
	a.Add("abc")
	dismiss(a.Cluster, a.Nodes[:2]...)
	if err := outdated.Put(t.Context(), logs()[0]); !errors.Is(err, hint.ErrUnavailable) {
		t.Errorf("a writer that had not heard of the change got %v", err)
	}
}

func TestALeavingNodeSettlesOnlyOnceEveryOwnerHasItsLogs(t *testing.T) {
	a := startArchive(t, "abc")
	old := a.Nodes
	a.Add("abc")
	a.awaitSettled(a.Nodes...)
	absent := a.Nodes[5]
	absent.Stop()
	dismiss(a.Cluster, old...)
	a.requireEntries(1)
	if a.server(old[2]).Settled() {
		t.Fatal("it settled while its successor was away")
	}

	absent.Start()
	a.awaitSettled(old...)
	if held := sets(a.Nodes[3:]...); held != 3*keys {
		t.Fatalf("the nodes that stay hold %d sets", held)
	}
}

func TestLogsAreReadWholeWhenManyNodesJoinAtOnce(t *testing.T) {
	a := startArchive(t, "abc")
	// The first nodes hand nothing over, as if they had not yet heard.
	for _, n := range a.Nodes {
		a.server(n).Close()
	}
	a.Add("abcabcabcabcabcabcabcabc")
	a.requireEntries(1)
}

func TestANodeRefetchesWhatWasCutOutOfItsDisk(t *testing.T) {
	a := startArchive(t, "abc")
	n := a.Nodes[0]
	if err := n.Disk.DB().DeleteRange([]byte("h"), []byte("i"), pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	a.server(n).Distrust()
	if a.awaitSettled(n); sets(n) != keys {
		t.Fatalf("it settled with %d sets", sets(n))
	}
}

// A stand-in's copies ride in the same calls as the logs that it owns, and must not spoil its word on those.
func TestLogsAreWrittenWhileAZoneIsDown(t *testing.T) {
	a := startArchive(t, "abcabc")
	a.Nodes[0].Stop()
	a.Nodes[3].Stop()
	store := client(a.Cluster)
	for range 3 { // The first shows the writer who is down.
		put(t, store, logs()...)
	}
}
