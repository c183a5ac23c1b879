package forward

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/cores"
)

type steadyLeader struct{ Leaders }

func (steadyLeader) UntilReplaced(ctx context.Context, _ cluster.Slot, _ string) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func TestAFullLeaderHasItsGatewaysWaitInTurnAndHandsNothingBack(t *testing.T) {
	credentials, err := rpc.NewCredentials("a secret for this test")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		const each, rounds = 900 * time.Millisecond, 5
		server := rpc.NewServer(credentials)
		f := &Forwarder{Leaders: steadyLeader{}, Server: server, Client: rpc.NewClient(credentials, "leader", server)}
		var done atomic.Int64
		f.Serve("work", budget.Light, func(context.Context, []byte) ([]byte, error) {
			time.Sleep(each)
			done.Add(1)
			return nil, nil
		})
		entrust := func(credential string) {
			ctx, spent := budget.Start(t.Context(), budget.Request{Caller: admit.Caller{Credential: credential}})
			defer spent.End()
			if _, err := f.Entrust(ctx, "leader", Branch{}, "work", nil); err != nil && !t.Failed() {
				t.Error(err)
			}
		}
		var herd sync.WaitGroup
		size := rounds * forwardedPerCore * cores.Count
		for range size {
			herd.Go(func() { entrust("herd") })
		}
		synctest.Wait()
		began := time.Now()
		if entrust("bystander"); time.Since(began) > each {
			t.Errorf("a bystander waited %v", time.Since(began))
		}
		if herd.Wait(); done.Load() != int64(size+1) {
			t.Errorf("%d requests were done %d times", size+1, done.Load())
		}
	})
}
