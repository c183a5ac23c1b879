package conn_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/conn"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// strainedShard takes 10 s for each call, or a minute if it is swamped.
type strainedShard struct {
	busyLeader
	swamped bool
}

func (s *strainedShard) Queueing() time.Duration { return 60 * time.Millisecond }

func (s *strainedShard) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	if !wait.For(ctx, 10*time.Second) || s.swamped && !wait.For(ctx, 50*time.Second) {
		return nil, rpc.ErrNoReply
	}
	return s.busyLeader.Call(ctx, addr, m, req)
}

func TestAShardThatAnswersTooLateOnFullCoresIsOverloadedUnlessItIsDead(t *testing.T) {
	for _, dead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			shard := &strainedShard{swamped: true}
			shard.silent.Store(dead)
			timeouts.FollowStrain(func() timeouts.Strain { return timeouts.Strain{Queueing: shard.Queueing()} })
			defer timeouts.FollowStrain(nil)
			err := conn.NewPool(shard, shard).Shard(1).Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
			if !errors.Is(err, refstore.ErrUnavailable) || errors.Is(err, admit.ErrOverloaded) == dead {
				t.Errorf("with its members dead: %v, a call ended with %v", dead, err)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestUnderStrainASlowShardIsAwaitedAndADeadOneIsNot(t *testing.T) {
	timeouts.FollowStrain(func() timeouts.Strain { return timeouts.Strain{MachineLag: time.Second} })
	defer timeouts.FollowStrain(nil)
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		shard := new(strainedShard)
		pool := conn.NewPool(shard, shard)
		if err := pool.Shard(1).Call(t.Context(), proto.MethodPing, nil, proto.Ignored); err != nil || pool.Down(1) {
			t.Errorf("a slow shard passed for dead: %v", err)
		}
		shard.silent.Store(true)
		began := time.Now()
		err := pool.Shard(1).Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
		if took := time.Since(began); !errors.Is(err, refstore.ErrUnavailable) || took != timeouts.ShardCall || !pool.Down(1) {
			t.Errorf("a call to a dead shard ended after %v with %v", took, err)
		}
	})
}

// largeShard is prompt but for its owner tables.
type largeShard struct{ strainedShard }

func (s *largeShard) Queueing() time.Duration { return 0 }

func (s *largeShard) Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error) {
	if m == proto.MethodLabelled.Name {
		return s.strainedShard.Call(ctx, addr, m, req)
	}
	return s.busyLeader.Call(ctx, addr, m, req)
}

func TestOnlyALengthyCallIsAwaitedWithNoStrainAndOnlyWhileItsShardAnswers(t *testing.T) {
	for _, c := range []struct{ lengthy, silent, answered bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			shard, method, began := new(largeShard), proto.MethodLabelled, time.Now()
			method.Lengthy, method.Linearizable = c.lengthy, false
			time.AfterFunc(time.Second, func() { shard.silent.Store(c.silent) })
			err := conn.NewPool(shard, shard).Shard(1).Call(t.Context(), method, nil, proto.Ignored)
			if took := time.Since(began); (err == nil) != c.answered || err != nil && took != timeouts.ShardCall {
				t.Errorf("with %+v, the call ended after %v with %v", c, took, err)
			}
		})
	}
}

// quietShard has answered nothing since some time, and never will.
type quietShard struct {
	strainedShard
	since time.Time
}

func (s *quietShard) AliveWithin(_ string, patience time.Duration) bool {
	return time.Since(s.since) < patience
}

func (s *quietShard) Call(ctx context.Context, _ string, _ rpc.Method, _ []byte) ([]byte, error) {
	<-ctx.Done()
	return nil, rpc.ErrNoReply
}

func newQuietShard() *quietShard {
	s := &quietShard{since: time.Now()}
	s.silent.Store(true)
	return s
}

func TestUnderStrainMembersMayBeSilentForLongerButNotForEver(t *testing.T) {
	timeouts.FollowStrain(func() timeouts.Strain { return timeouts.Strain{MachineLag: time.Second} })
	defer timeouts.FollowStrain(nil)
	synctest.Test(t, func(t *testing.T) {
		shard := newQuietShard()
		pool := conn.NewPool(shard, shard)
		time.Sleep(4*time.Second - time.Millisecond)
		if got := pool.Shard(1).Patience(); got != 24*time.Second || pool.Down(1) {
			t.Errorf("starved members passed for silent, and got %v", got)
		}
		time.Sleep(time.Millisecond)
		if got := pool.Shard(1).Patience(); got != 4*time.Second || !pool.Down(1) {
			t.Errorf("silent members passed for starved, and got %v", got)
		}
	})
}

func expectSilentShardGivenUp(t *testing.T, after time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		shard := newQuietShard()
		err := conn.NewPool(shard, shard).Shard(1).Call(t.Context(), proto.MethodPing, nil, proto.Ignored)
		if took := time.Since(shard.since); !errors.Is(err, refstore.ErrUnavailable) || took != after {
			t.Errorf("the call ended after %v with %v", took, err)
		}
	})
}

func TestACallGivesUpOnASilentShardAfterFourSeconds(t *testing.T) {
	expectSilentShardGivenUp(t, 4*time.Second)
	t.Run("under strain", func(t *testing.T) {
		timeouts.FollowStrain(func() timeouts.Strain { return timeouts.Strain{MachineLag: time.Second} })
		defer timeouts.FollowStrain(nil)
		expectSilentShardGivenUp(t, 4*time.Second)
	})
}
