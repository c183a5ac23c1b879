package index_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/store/index"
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

func refill(t *testing.T, store index.Store) index.Witness {
	witness, err := index.Refill(t.Context(), store, func(context.Context) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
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
