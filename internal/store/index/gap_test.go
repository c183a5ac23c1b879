package index_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
)

// gaps returns those of a key's partition, once a quorum answers for that.
func gaps(t *testing.T, store index.Store, key index.Key) (noted index.Gaps) {
	rpctest.Eventually(t, "a quorum answers", func() bool {
		var err error
		_, noted, err = index.GetWithGaps(t.Context(), store, key)
		return err == nil
	})
	return noted
}

func expectGap(t *testing.T, c *nodestest.Cluster, when string, open bool) {
	t.Helper()
	if got := gaps(t, client(c), key(0)); len(got.Open) > 0 != open {
		t.Fatalf("%s, the gaps are %+v", when, got)
	}
}

// closeGaps may write to every partition. As its callers do, it begins again if the nodes are too slow for so much.
func closeGaps(t *testing.T, store index.Store) {
	rpctest.Eventually(t, "the gaps are closed", func() bool {
		_, err := index.CloseGaps(t.Context(), store, func(context.Context) error { return nil })
		return err == nil && len(gaps(t, store, key(0)).Open) == 0
	})
}

func TestNodesThatLoseTheirDisksOneAtATimeLeaveNoGap(t *testing.T) {
	a := startIndex(t, "abcabc")
	owners := ranked(a.Cluster, key(0))[:3]
	for _, n := range owners {
		n.Wipe()
		a.awaitDrained(n)
	}
	a.bury(owners[0])
	expectGap(t, a.Cluster, "after three wipes and a death", false)
	expectAll(t, client(a.Cluster))
}

// bury declares some nodes dead, and waits until the others have taken their places.
func (a *filled) bury(dead ...*nodestest.Node) {
	for _, n := range dead {
		n.Stop()
	}
	a.Update(func(s *cluster.State) {
		for _, n := range dead {
			node := s.Nodes[n.ID]
			node.Dead = true
			s.Nodes[n.ID] = node
		}
	})
	a.awaitDrained(slices.DeleteFunc(slices.Clone(a.Nodes), func(n *nodestest.Node) bool { return slices.Contains(dead, n) })...)
}

func TestANodeThatStartsWithoutTheThirdOpensAGapUnlessItsDiskIsTrusted(t *testing.T) {
	c := startIndex(t, "abc").Cluster
	restart := func() {
		c.Nodes[1].Stop()
		c.Nodes[1].Start()
	}
	c.Nodes[0].Stop()
	for range 2 {
		restart()
		expectGap(t, c, "after a restart", true)
		closeGaps(t, client(c))
	}
	c.Update(func(s *cluster.State) { s.TrustDisks = true })
	restart()
	expectGap(t, c, "with a trusted disk", false)
	c.Nodes[1].Wipe()
	expectGap(t, c, "with an empty one", true)
}

func TestToLookForGapsTakesOneCallToEachNode(t *testing.T) {
	a := startIndex(t, "abc")
	var reads atomic.Int64
	for _, n := range a.Nodes {
		index.CountReads(n.Server, a.server(n), &reads)
	}
	_, err := index.CloseGaps(t.Context(), client(a.Cluster), func(context.Context) error { return nil })
	if calls := reads.Load(); calls > 3 || calls < 3 && err == nil {
		t.Errorf("it took %d calls, and ended in %v", calls, err)
	}
}

func TestAGapStaysOpenIfNoRefillWasAskedFor(t *testing.T) {
	store := index.NewMemory()
	store.Lose()
	_, err := index.CloseGaps(t.Context(), store, func(context.Context) error { return errors.New("a shard is down") })
	if got := gaps(t, store, key(0)); err == nil || len(got.Open) == 0 {
		t.Errorf("it ended in %v, and left %+v", err, got)
	}
}

func TestADamagedDiskThatNoOtherMakesUpForOpensAGap(t *testing.T) {
	a := startIndex(t, "abc")
	dismiss(a.Cluster, a.Nodes[1:]...)
	awaitSets(t, 0, a.Nodes[1:]...)
	a.awaitDrained(a.Nodes...)
	expectGap(t, a.Cluster, "at first", false)
	a.server(a.Nodes[0]).Distrust()
	expectGap(t, a.Cluster, "after the damage", true)
}

func TestNoFallbackReplicaStandsInForAStrictWrite(t *testing.T) {
	c := start(t, "abcabc", 3)
	for _, n := range ranked(c, key(0))[:2] {
		n.Stop()
	}
	entry := index.Entry{Key: key(0), Member: "m", Stamp: origin}
	put(t, client(c), entry)
	entry.Consistency = index.Strict
	if err := client(c).Put(t.Context(), entry); !errors.Is(err, index.ErrUnavailable) {
		t.Errorf("with one owner left, the write ended in %v", err)
	}
}

// The indexer saves its cursor once the write has returned, so a power cut must not take the write back.
func TestAStrictWriteWaitsForTheDisk(t *testing.T) {
	t.Parallel()
	c := nodestest.Start(t, nodestest.Config{Zones: "abc", Replicas: 3})
	var synced atomic.Int64
	for _, n := range c.Nodes {
		n.Server.Handle("index.put", func(_ context.Context, req []byte) ([]byte, error) {
			if index.AsksForSync(req) {
				synced.Add(1)
			}
			return nil, nil
		})
	}
	put(t, client(c), index.Entry{Key: key(0), Member: "m", Stamp: origin, Consistency: index.Strict})
	if synced.Load() < 2 {
		t.Errorf("%d nodes were asked for an fsync", synced.Load())
	}
}

// Nothing tells a disk that was put back from one that was only switched off.
func TestARestartOfAllReplicasOpensAGap(t *testing.T) {
	a := startIndex(t, "abc")
	for _, n := range a.Nodes {
		n.Stop()
	}
	for _, n := range a.Nodes {
		n.Start()
	}
	expectGap(t, a.Cluster, "on disks that may all be old", true)
}

func TestALoneSurvivorThatMissedAnEntryVouchesForNothing(t *testing.T) {
	for _, c := range []struct {
		name, zones string
		dead        bool
	}{{"wiped", "abc", false}, {"dead", "abc", true}, {"replaced", "abcabc", true}} {
		t.Run(c.name, func(t *testing.T) {
			a := startIndex(t, c.zones)
			entry := index.Entry{Key: key(keys), Member: "m", Stamp: origin, Consistency: index.Strict}
			owners := ranked(a.Cluster, entry.Key)
			survivor, lost := owners[0], owners[1:3]
			survivor.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
			writer := client(a.Cluster)
			index.WithholdHandoff(writer, survivor.ID)
			put(t, writer, entry)
			if c.dead {
				a.bury(lost...)
			} else {
				lost[1].Stop()
				lost[0].Wipe()
				lost[1].Wipe()
			}
			if got := gaps(t, client(a.Cluster), entry.Key); len(got.Open) == 0 {
				t.Error("an entry is lost, and no gap is open")
			}
		})
	}
}

// The former owners hand such an entry on, but until they have, a miss at the present ones would pass for proof.
func TestAStrictWriteByAnOldPlacementIsSeenAtOnceOrFails(t *testing.T) {
	a := startIndex(t, "abc")
	view := &lagging{Source: a.Cluster}
	view.stuckAt.Store(a.State())
	behind := index.NewClient(a.Calls, view, 0)
	for _, zone := range "abc" {
		a.Add(string(zone))
	}
	a.awaitDrained(a.Nodes...)
	for i := range 50 {
		entry := index.Entry{Key: key(keys + i), Member: "m", Stamp: origin, Consistency: index.Strict}
		if behind.Put(t.Context(), entry) != nil {
			continue
		}
		set, noted, err := index.GetWithGaps(t.Context(), client(a.Cluster), entry.Key)
		if isProof := err == nil && len(noted.Open) == 0; isProof && len(set) == 0 {
			t.Fatal("an entry was acknowledged, and a quorum of its owners vouch that there is none")
		}
	}
}

// An entry is on two replicas. A newcomer takes the place of one, and cannot get the entry from either.
func TestANewReplicaThatMayLackAnEntryVouchesForNothing(t *testing.T) {
	for _, formerIsWiped := range []bool{false, true} {
		t.Run(fmt.Sprint("the former replica is wiped: ", formerIsWiped), func(t *testing.T) {
			a := startIndex(t, "abc")
			former, other := a.Nodes[0], a.Nodes[1]
			entry := a.putOnTheFirstTwo()
			former.Stop()
			other.Stop()
			a.Add("a")
			if formerIsWiped {
				former.Wipe()
			} else {
				other.Wipe()
			}
			if got := gaps(t, client(a.Cluster), entry.Key); len(got.Open) == 0 {
				t.Error("no node that runs has the entry, and no gap is open")
			}
		})
	}
}

// putOnTheFirstTwo returns an entry for which a fourth node would take the place of the first.
func (a *filled) putOnTheFirstTwo() index.Entry {
	t, behind := a.t, a.Nodes[2]
	grown := *a.State()
	grown.Nodes = maps.Clone(grown.Nodes)
	grown.Nodes[4] = cluster.Node{ID: 4, Name: "n4", Zone: "a", Roles: cluster.RolePacks}
	later := index.NewClient(a.Calls, outdatedCatalog{&grown}, 0)
	entry := index.Entry{Key: key(keys), Member: "m", Stamp: origin, Consistency: index.Strict}
	for i := keys; !slices.Contains(index.Ranking(later, entry.Key)[:3], grown.Nodes[4]); i++ {
		entry.Key = key(i)
	}
	behind.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
	writer := client(a.Cluster)
	index.WithholdHandoff(writer, behind.ID)
	put(t, writer, entry)
	return entry
}

func TestAWipedReplicaTakesNoNewcomersWordThatNothingIsLost(t *testing.T) {
	a := startIndex(t, "abc")
	former, other := a.Nodes[0], a.Nodes[1]
	entry := a.putOnTheFirstTwo()
	former.Stop()
	other.Stop()
	a.Nodes[2].Freeze() // so that the newcomer decides nothing
	a.Add("a")
	a.Nodes[3].Calls.Close()
	a.Nodes[2].Thaw()
	former.Wipe()
	other.Wipe()
	if got := gaps(t, client(a.Cluster), entry.Key); len(got.Open) == 0 {
		t.Error("no node has the entry, and no gap is open")
	}
}

func TestANodeHasItsOwnGapClosedThoughTheFirstTryFails(t *testing.T) {
	a := startIndex(t, "abc")
	a.Nodes[2].Stop()
	a.Nodes[0].Stop()
	a.Nodes[0].Start()
	server, store := a.server(a.Nodes[0]), client(a.Cluster)
	rpctest.Eventually(t, "it has opened a gap", server.HasOpenGap)
	var tries atomic.Int64
	refill := func(context.Context) error {
		if tries.Add(1) == 1 {
			return errors.New("a shard is down")
		}
		return nil
	}
	var closing sync.WaitGroup
	t.Cleanup(closing.Wait)
	closing.Go(func() {
		server.CloseOwnGaps(t.Context(), func(ctx context.Context) ([]index.Gap, error) { return index.CloseGaps(ctx, store, refill) })
	})
	rpctest.Eventually(t, "it has no open gap", func() bool { return !server.HasOpenGap() })
	expectGap(t, a.Cluster, "then", false)
}

func TestANodeWaitsOnlyForTheTurnsOfNodesThatMayHaveGaps(t *testing.T) {
	a := startIndex(t, "abc")
	last := a.server(a.Nodes[2])
	expectAhead := func(nodes int) {
		t.Helper()
		rpctest.Eventually(t, fmt.Sprintf("the last node waits for %d others", nodes), func() bool {
			return index.ClosersAhead(t.Context(), last) == nodes
		})
	}
	for others := range 3 {
		if err := index.OpenGap(a.server(a.Nodes[2-others]), key(0)); err != nil {
			t.Fatal(err)
		}
		expectAhead(others)
	}
	closeGaps(t, client(a.Cluster))
	expectAhead(0)
	a.Nodes[0].Stop()
	expectAhead(2)
}
