package index_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/store/packstore/nodes/nodestest"
	"coppice.dev/coppice/test/knownbug"
)

// witnesses returns those of a key's partition, once a quorum answers for that.
func witnesses(t *testing.T, store index.Store, key index.Key) (standing []index.Witness) {
	rpctest.Eventually(t, "a quorum answers", func() bool {
		var err error
		_, standing, err = index.GetWitnessed(t.Context(), store, key)
		return err == nil
	})
	return standing
}

// refill writes to every partition. As its callers do, it begins again if the nodes are too slow for so much.
func refill(t *testing.T, store index.Store) (witness index.Witness) {
	for range 5 {
		witness, err := index.Refill(t.Context(), store, func(context.Context) error { return nil })
		if err == nil {
			return witness
		}
		t.Log(err)
	}
	t.FailNow()
	return witness
}

func TestAWitnessIsLostOnlyWithItsPartition(t *testing.T) {
	c := start(t, "abcabc", 3)
	witness, owners := refill(t, client(c)), ranked(c, key(0))[:3]
	owners[0].Wipe()
	for i := range 50 {
		if got := witnesses(t, client(c), key(i)); !slices.Equal(got, []index.Witness{witness}) {
			t.Fatalf("after the loss of one disk, key %d has the witnesses %q", i, got)
		}
	}
	awaitSets(t, 3*4096, c.Nodes...)
	for _, n := range owners {
		n.Stop()
	}
	for _, n := range owners {
		n.Wipe()
	}
	if got := witnesses(t, client(c), key(0)); len(got) > 0 {
		t.Errorf("a lost partition has the witnesses %q", got)
	}
}

func TestANodeThatStartsWithoutTheThirdVouchesForEarlierWitnessesOnlyIfItsDiskIsTrusted(t *testing.T) {
	c := startIndex(t, "abc").Cluster
	expect := func(when string, count int) {
		t.Helper()
		if got := witnesses(t, client(c), key(0)); len(got) != count {
			t.Fatalf("%s, the witnesses are %q", when, got)
		}
	}
	restart := func() {
		c.Nodes[1].Stop()
		c.Nodes[1].Start()
	}
	refill(t, client(c))
	c.Nodes[0].Stop()
	restart()
	expect("after a restart", 0)
	refill(t, client(c))
	expect("after a refill", 1)
	restart()
	expect("after another restart", 0)

	c.Update(func(s *cluster.State) { s.TrustDisks = true })
	restart()
	expect("with a trusted disk", 2)
	c.Nodes[1].Wipe()
	expect("with an empty one", 0)
}

func TestARefillThatWasNotAskedForLeavesNoWitness(t *testing.T) {
	store := index.NewMemory()
	_, err := index.Refill(t.Context(), store, func(context.Context) error { return errors.New("a shard is down") })
	if got := witnesses(t, store, key(0)); err == nil || len(got) > 0 {
		t.Errorf("it ended in %v, and left %q", err, got)
	}
}

func TestADamagedDiskVouchesForNothingThatNoOtherHas(t *testing.T) {
	a := startIndex(t, "abc")
	refill(t, client(a.Cluster))
	dismiss(a.Cluster, a.Nodes[1:]...)
	awaitSets(t, 0, a.Nodes[1:]...)
	a.awaitDrained(a.Nodes...)
	a.server(a.Nodes[0]).Distrust()
	if got := witnesses(t, client(a.Cluster), key(0)); len(got) > 0 {
		t.Errorf("it has the witnesses %q", got)
	}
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
func TestNoWitnessOutlivesARestartOfAllItsReplicas(t *testing.T) {
	a := startIndex(t, "abc")
	writer := client(a.Cluster)
	refill(t, writer)
	writer.Flush(t.Context())
	for _, n := range a.Nodes {
		index.WithholdHandoff(writer, n.ID)
		n.Stop()
	}
	for _, n := range a.Nodes {
		n.Start()
	}
	if got := witnesses(t, client(a.Cluster), key(0)); len(got) > 0 {
		t.Errorf("disks that may all be old have the witnesses %q", got)
	}
}

func TestALoneSurvivorThatMissedAnEntryVouchesForNothing(t *testing.T) {
	knownbug.Expect(t, "stale-survivor-keeps-its-witness", "a witness stands, and an entry is lost")
	a := startIndex(t, "abc")
	refill(t, client(a.Cluster))
	awaitSets(t, 3*(4096+keys), a.Nodes...)
	survivor, lost := a.Nodes[0], a.Nodes[1:]
	survivor.Server.Handle("index.put", func(context.Context, []byte) ([]byte, error) { return nil, errors.New("cut off") })
	entry := index.Entry{Key: key(keys), Member: "m", Stamp: origin, Consistency: index.Strict}
	writer := client(a.Cluster)
	index.WithholdHandoff(writer, survivor.ID)
	put(t, writer, entry)
	for _, n := range lost {
		n.Stop()
	}
	for _, n := range lost {
		n.Wipe()
	}
	vouching := witnesses(t, client(a.Cluster), entry.Key)
	if len(vouching) > 0 && !hasItsEntry(t, client(a.Cluster), entry.Key) {
		t.Error("a witness stands, and an entry is lost")
	}
}
