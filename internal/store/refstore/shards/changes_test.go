package shards_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/store/refstore/shards/replica"
	"coppice.dev/coppice/internal/store/refstore/shards/shardtest"
	"coppice.dev/coppice/internal/store/refstore/storetest"
)

func checkpointOf(f storetest.Fixture, r refstore.Range) refstore.Checkpoint {
	f.Helper()
	_, at, err := f.Store.Changes(f.Context(), r, nil)
	if err != nil {
		f.Fatal(err)
	}
	return at
}

func TestKeysThatARangeLeavesOutCostItNoCallsAndNoBytes(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 1)
	f := r.NewFixture()
	listed := f.Range()
	listed.Except = &refstore.Intervals{refstore.Below("refs/heads/crowd/")}
	at := checkpointOf(f, listed)
	want := []refstore.Entry{f.Set(f.Key("before"), "x")}
	f.Fill("crowd/", 3*proto.PageEntries)
	for range replica.LogWindow + 1 { // Each is a revision, so that the log takes several reads.
		f.Set(f.Key("crowd/busy"), "x")
	}
	want = append(want, f.Set(f.Key("later"), "x"))

	var calls, bytes atomic.Int64
	r.MeddleWith(func(ctx context.Context, m rpc.Method, send shardtest.Sender) ([]byte, error) {
		reply, err := send(ctx)
		if m == proto.MethodScan.Name || m == proto.MethodChanges.Name {
			calls.Add(1)
			bytes.Add(int64(len(reply)))
		}
		return reply, err
	})
	changes, _, err := f.Store.Changes(t.Context(), listed, at)
	f.Same(changes, want, 0)
	f.Same(f.List(listed), want, 0)
	if err != nil || calls.Load() != 2 || bytes.Load() > 1024 {
		t.Errorf("the changes and the list took %d calls and %d bytes: %v", calls.Load(), bytes.Load(), err)
	}
}

func TestChangesDoNotSpanAMigrationOfSlots(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 2, 1, 1)
	f := r.NewFixture()
	at := checkpointOf(f, f.Range())
	f.Fill("b", 20)
	r.Balance(1, 2)
	if changes, _, err := f.Store.Changes(t.Context(), f.Range(), at); !errors.Is(err, refstore.ErrTooOld) {
		t.Fatalf("across a migration there are %d changes: %v", len(changes), err)
	}
	at = checkpointOf(f, f.Range())
	f.Fill("c", 20)
	if changes, _, err := f.Store.Changes(t.Context(), f.Range(), at); len(changes) != 20 || err != nil {
		t.Errorf("after it, two shards have %d changes: %v", len(changes), err)
	}
}

func TestACutOffLeaderDoesNotSayThatNothingHasChanged(t *testing.T) {
	t.Parallel()
	r := shardtest.Start(t, replica.NewServer, 1, 1, 3)
	f, leader := r.NewFixture(), r.Groups[1].Leader()
	minority := f
	minority.Store = r.Beside(1, leader)
	at := checkpointOf(minority, f.Range())
	heal := r.Isolate(1, leader)
	defer heal()
	f.Set(f.Key("x"), "new")
	if changes, _, err := minority.Store.Changes(t.Context(), f.Range(), at); !errors.Is(err, refstore.ErrUnavailable) {
		t.Errorf("the minority has the changes %v, %v", changes, err)
	}
}
