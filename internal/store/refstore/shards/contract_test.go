package shards

import (
	"testing"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

func TestOneShardKeepsTheContract(t *testing.T) {
	r := newRig(t, 1, 1, 3)
	storetest.Run(t, r.client(), r.ids()...)
}

func TestSeveralShardsKeepTheContract(t *testing.T) {
	r := newRig(t, 4, 3, 1)
	storetest.Run(t, r.client(), r.ids()...)
}

func TestAnyReadTellsAClientOfTheWatermarkOfPolicy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, 1)
	f, other := r.fixture(), r.client()
	if err := f.Store.Raise(t.Context(), refstore.Fence{Policy: 70}); err != nil {
		t.Fatal(err)
	}
	other.Read(t.Context(), refstore.Query{Key: f.Key("any")})
	if other.PolicyWatermark() != 70 || other.Epoch() >= 70 {
		t.Errorf("it knows of revision %d and epoch %d", other.PolicyWatermark(), other.Epoch())
	}
}
