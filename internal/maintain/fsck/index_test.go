package fsck

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// careless claims to have read every root, and visits none.
type careless struct{ refstore.RootReader }

func (r careless) ReadRoots(_ context.Context, e refstore.Entry, _ uint32, _ func(refstore.Root) error) (uint32, error) {
	_, last, _ := r.LineOf(e)
	return last, nil
}

func TestACommitThatOnlyTheCacheNamesIsReportedAndItsTableBuiltAgain(t *testing.T) {
	c := sample(t)
	tip := c.Record(topic).Tip
	c.Refs.Roots = careless{c.Refs.Roots}
	if err := c.Refs.RebuildTables(t.Context(), 0); err != nil || c.LinesWith(tip) != 0 {
		t.Fatalf("the table is not spoilt (%v)", err)
	}
	c.RunIndexer()
	if report := run(t, c); !report.OK || len(report.Warnings) == 0 || !strings.Contains(report.Warnings[0].Message, "missing from its shard's table") {
		t.Errorf("with no commit in the table, the report is %+v", report)
	}
	if report := run(t, c); len(report.Warnings) > 0 || c.LinesWith(tip) != 1 {
		t.Errorf("the second report is %+v", report)
	}
}

// farTables counts its queries, each of which takes a trip.
type farTables struct {
	refstore.Store
	queries atomic.Int64
}

func (f *farTables) FindRoots(ctx context.Context, q refstore.RootQuery) iter.Seq2[refstore.FoundRoots, error] {
	f.queries.Add(1)
	time.Sleep(trip)
	return f.Store.FindRoots(ctx, q)
}

func TestNoVerificationWaitsForTheTableOfCommits(t *testing.T) {
	defer func(usual line.Position) { stretchPositions = usual }(stretchPositions)
	stretchPositions = 1
	synctest.Test(t, func(t *testing.T) {
		const branches, commits = 8, 3
		c, client := pushtest.NewCluster(t), pushtest.NewClient()
		for i := range branches {
			ref, root := fmt.Sprint("refs/heads/topic", i), client.Commit(pushtest.Files{"file": fmt.Sprint(i)})
			c.Push(ref, root, client.Pack(root))
			grow(c, client, ref, root, commits-1)
		}
		far, began := &farTables{Store: c.Refs}, time.Now()
		k := New(c.Gateway(far, c.Packs).Store, nil, c).begin(c.Repo)
		k.verifying = make(chan struct{}, 1)
		err := k.run(t.Context())
		if queries, trips := far.queries.Load(), time.Since(began)/trip; err != nil || queries != branches || trips != 1 {
			t.Errorf("%d queries, %d in a row: %v", queries, trips, err)
		}
	})
}
