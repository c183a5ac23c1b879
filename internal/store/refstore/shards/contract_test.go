package shards_test

import (
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

func TestOneShardKeepsTheContract(t *testing.T) {
	r := shardtest.Start(t, replica.NewServer, 1, 1, 3)
	storetest.Run(t, r.NewClient(), r.IDs()...)
}

func TestSeveralShardsKeepTheContract(t *testing.T) {
	r := shardtest.Start(t, replica.NewServer, 4, 3, 1)
	storetest.Run(t, r.NewClient(), r.IDs()...)
}

func TestAnyReadTellsAClientOfTheWatermarkOfPolicy(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f, other := r.NewFixture(), r.NewClient()
	if err := f.Store.Raise(t.Context(), refstore.Fence{Policy: 70}); err != nil {
		t.Fatal(err)
	}
	other.Read(t.Context(), refstore.Query{Key: f.Key("any")})
	if other.PolicyWatermark() != 70 || other.Epoch() >= 70 {
		t.Errorf("it knows of revision %d and epoch %d", other.PolicyWatermark(), other.Epoch())
	}
}
