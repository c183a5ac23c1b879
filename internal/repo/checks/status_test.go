package checks

import (
	"context"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

// payerOf notes that of the last swap.
type payerOf struct {
	*refstore.Memory
	last string
}

func (p *payerOf) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	p.last = txn.Payer
	return p.Memory.Swap(ctx, txn)
}

func TestAStatusIsWrittenAtItsReportersExpense(t *testing.T) {
	store := &payerOf{Memory: refstore.NewMemory()}
	status := Status{Commit: object.ID{1}, Name: "build", State: Pending, Reporter: "ci"}
	if _, err := Report(t.Context(), refdb.New(store, cache.NewMemory(), catalog.NewMemory(cluster.State{})), &cluster.Repo{ID: 1}, status, nil); err != nil || store.last != "ci" {
		t.Errorf("%q pays: %v", store.last, err)
	}
}
