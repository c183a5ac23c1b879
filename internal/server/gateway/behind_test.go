package gateway

import (
	"errors"
	"sync"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/catalog"
)

func TestARequestIsNotRefusedForAChangeThatAShardHeardOfAMomentSooner(t *testing.T) {
	g := &Gateway{}
	g.Catalog = catalog.NewMemory(cluster.State{})
	g.PolicyWatermark = sync.OnceValue(func() int64 {
		if _, err := g.Catalog.CreateRepo(t.Context(), cluster.NewRepo("other")); err != nil {
			t.Error(err)
		}
		return g.Catalog.State().Revision
	})
	authorize := func() error {
		return g.Authorize(t.Context(), &Call{}, "absent", auth.Read)
	}
	if err := authorize(); errors.Is(err, errBehind) {
		t.Error(err)
	}
	g.PolicyWatermark = func() int64 { return g.Catalog.State().Revision + 1 }
	if err := authorize(); !errors.Is(err, errBehind) {
		t.Errorf("a node that cannot catch up answered %v", err)
	}
}
