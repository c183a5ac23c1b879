package mend_test

import (
	"context"
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/maintain/mend"
	"coppice.dev/coppice/internal/store/refstore"
)

type countedReads struct {
	refstore.Store
	calls *int
}

func (c countedReads) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	*c.calls++
	return c.Store.Read(ctx, queries...)
}

func TestASearchForDamageReadsAPagesLendersTogether(t *testing.T) {
	const lenders, pages = 50, 2
	w := newWorld(t)
	for i := range lenders {
		lender := fmt.Sprint(develop, i)
		w.push(lender, w.commit(w.tips[trunk]))
		w.share(lender)
		w.tips[fmt.Sprint(topic, i)] = w.tips[lender] // so that it is not sent again
		w.push(fmt.Sprint(topic, i), w.commit(w.tips[lender]))
	}
	var calls int
	mender := mend.New(w.Gateway(countedReads{w.Refs, &calls}, w.Packs).Store, t.TempDir())
	if damaged := w.damaged(mender); len(damaged) > 0 || calls == 0 || calls > pages {
		t.Errorf("it found %d damaged refs in %d reads", len(damaged), calls)
	}
}
