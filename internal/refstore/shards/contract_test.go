package shards

import (
	"testing"

	"coppice.dev/coppice/internal/refstore/storetest"
)

func TestOneShardKeepsTheContract(t *testing.T) {
	r := newRig(t, 1, 1, 3)
	storetest.Run(t, r.client(), r.ids()...)
}

func TestSeveralShardsKeepTheContract(t *testing.T) {
	r := newRig(t, 4, 3, 1)
	storetest.Run(t, r.client(), r.ids()...)
}
