package budget

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/test/knownbug"
)

func start(ctx context.Context, credential string, limits Limits) (context.Context, *Budget) {
	return Start(ctx, Request{Caller: admit.Caller{Credential: credential}, Limits: limits})
}

// onNode runs a test on synctest's clock, with a node to itself.
func onNode(t *testing.T, test func(t *testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		node = newResources()
		test(t)
	})
}

func TestEachPartRunsOutAndBytesFromTheClientEarnMore(t *testing.T) {
	limits := Limits{WorkBytes: 100, MemoryBytes: 100, WrittenBytes: 100, WorkRatio: 10, WrittenRatio: 10}
	for name, draw := range map[string]func(context.Context, int) error{"work": Work[int], "write": Write[int], "hold": Hold[int]} {
		ctx, b := start(t.Context(), "a", limits)
		within, beyond := draw(ctx, 100), draw(ctx, 1)
		if within != nil || !errors.Is(beyond, ErrSpent) {
			t.Errorf("%s: got %v and then %v", name, within, beyond)
		}
		Earn(ctx, 1)
		Release(ctx, 5)
		if err := draw(ctx, 5); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		b.End()
		if err := draw(ctx, 1000); err != nil {
			t.Errorf("%s: work that outlived its request got %v", name, err)
		}
	}
}

func TestLongWorkEndsWithItsClientOrItsCredential(t *testing.T) {
	onNode(t, func(t *testing.T) {
		revoked := errors.New("revoked")
		ctx, hangUp := context.WithCancel(t.Context())
		ctx, b := Start(ctx, Request{Limits: Admin, BeforeWait: func(context.Context) error { return revoked }})
		defer b.End()
		short, long := Work(ctx, longBytes), Work(ctx, sliceBytes+1)
		hangUp()
		if gone := Work(ctx, 1); short != nil || !errors.Is(long, revoked) || !errors.Is(gone, context.Canceled) {
			t.Errorf("got %v, %v and %v", short, long, gone)
		}
	})
}

func TestLongWorkWaitsAtTheGate(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var gate sync.WaitGroup
	defer gate.Wait()
	defer stop()
	gate.Go(func() { admit.Cores.RunRounds(ctx, func() error { stop(); return ctx.Err() }) })
	metered, b := start(ctx, "a", Admin)
	defer b.End()
	for Work(metered, sliceBytes) == nil {
	}
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("it never waited for a round")
	}
}

func TestMemoryIsBoundedAndOneCredentialCannotTakeItAll(t *testing.T) {
	onNode(t, func(t *testing.T) {
		var holding atomic.Int64
		var all sync.WaitGroup
		grow := func(credential string) {
			ctx, b := start(t.Context(), credential, Push)
			defer b.End()
			if err := errors.Join(Hold(ctx, largeBytes), Hold(ctx, 4*largeBytes)); err != nil {
				t.Error(err)
			}
			holding.Add(1)
			time.Sleep(time.Second)
			holding.Add(-1)
		}
		for range 30 {
			all.Go(func() { grow("hog") })
		}
		synctest.Wait()
		all.Go(func() { grow("other") })
		all.Go(func() { grow("third") })
		synctest.Wait()
		if holding.Load() != hugePermits {
			t.Errorf("%d requests hold a permit for huge memory", holding.Load())
		}
		all.Wait()
	})
}

func TestTwoGreedySubjectsLeaveMemoryForAThirdAndForOtherCredentials(t *testing.T) {
	for bytes, permits := range map[int]int{largeKeptBytes: largeKeptPermits, 2 * largeKeptBytes: hugeKeptPermits} {
		onNode(t, func(t *testing.T) {
			keep := func(credential, subject string) error {
				who := admit.Caller{Credential: credential, User: subject}
				ctx, b := Start(t.Context(), Request{Caller: who, IsSubject: subject != "", Limits: Fetch})
				t.Cleanup(b.End)
				return Keep(ctx, bytes)
			}
			for i := range 2 * permits {
				_ = keep("trust", fmt.Sprint(i/permits))
			}
			if err := keep("trust", "modest"); err != nil {
				t.Errorf("keeping %d bytes, a third subject got %v", bytes, err)
			}
			for i := range permits {
				_ = keep("trust", fmt.Sprint("another-", i))
			}
			if err := keep("token", ""); err != nil {
				t.Errorf("keeping %d bytes, another credential got %v", bytes, err)
			}
		})
	}
}

// keepBeside has some callers keep all that they can of some size, and returns what another then gets.
func keepBeside(t *testing.T, greedy []admit.Caller, bytes, permits int) (err error) {
	onNode(t, func(t *testing.T) {
		keep := func(who admit.Caller) error {
			ctx, b := Start(t.Context(), Request{Caller: who, Limits: Fetch})
			t.Cleanup(b.End)
			return Keep(ctx, bytes)
		}
		for i := range 2 * permits {
			_ = keep(greedy[i%len(greedy)])
		}
		err = keep(admit.Caller{Credential: "shared", User: "modest"})
	})
	return err
}

func TestTwoGreedyTokensLeaveMemoryForAnother(t *testing.T) {
	for bytes, permits := range map[int]int{largeKeptBytes: largeKeptPermits, 2 * largeKeptBytes: hugeKeptPermits} {
		if err := keepBeside(t, []admit.Caller{{Credential: "a"}, {Credential: "b"}}, bytes, permits); err != nil {
			t.Errorf("keeping %d bytes, another's request got %v", bytes, err)
		}
	}
}

func TestGreedyCallersLeaveMemoryForAnother(t *testing.T) {
	for name, greedy := range map[string][]admit.Caller{
		"three tokens":       {{Credential: "a"}, {Credential: "a"}, {Credential: "b"}, {Credential: "b"}, {Credential: "c"}},
		"users of one token": {{Credential: "shared", User: "a"}, {Credential: "shared", User: "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			if err := keepBeside(t, greedy, 2*largeKeptBytes, hugeKeptPermits); err != nil {
				t.Errorf("another's request got %v", err)
			}
		})
	}
}

func TestCallersWhoReallyFillTheAllowanceLeaveAnotherRoomToKeepMuch(t *testing.T) {
	knownbug.Expect(t, "shares-are-per-credential", "another's request got overloaded")
	Memory.Allow(1280 << 20)
	defer Memory.Allow(0)
	for _, greedy := range []string{"a", "b", "c"} {
		for Memory.Take(greedy, freeKeptBytes, admit.Small) {
			defer Memory.Give(greedy, freeKeptBytes)
		}
	}
	if err := keepBeside(t, nil, 2*largeKeptBytes, 0); err != nil {
		t.Errorf("another's request got %v", err)
	}
}

func TestRequestsThatGoOutOfTurnLeaveRoomForThoseWithPermits(t *testing.T) {
	Memory.Allow(1280 << 20)
	defer Memory.Allow(0)
	onNode(t, func(t *testing.T) {
		var served []context.Context
		for i := range 100 {
			ctx, b := Start(t.Context(), Request{Caller: admit.Caller{Credential: "fleet", User: fmt.Sprint(i)}, Limits: Fetch})
			defer b.End()
			if Keep(ctx, 2*largeKeptBytes) == nil {
				served = append(served, ctx)
			}
		}
		if err := Keep(served[0], 256<<20); err != nil || len(served) <= hugeKeptPermits {
			t.Errorf("%d were served, and the first then got %v", len(served), err)
		}
	})
}

func TestLoadPaysForAPassOverWhatItReturns(t *testing.T) {
	ctx, spent := Start(t.Context(), Request{Limits: Limits{WorkBytes: 3 << 19, MemoryBytes: 1 << 20}})
	defer spent.End()
	for _, want := range []error{nil, ErrSpent} {
		data, err := Load(ctx, 1<<20, func() ([]byte, error) { return make([]byte, 1<<20), nil })
		Release(ctx, len(data))
		if !errors.Is(err, want) || spent.held.bytes != 0 {
			t.Errorf("got %v with %d bytes still held, and want %v", err, spent.held.bytes, want)
		}
	}
}

func TestAllRequestsTogetherStayWithinTheNodesAllowance(t *testing.T) {
	const allowanceBytes = 1280 << 20
	Memory.Allow(allowanceBytes)
	defer Memory.Allow(0)
	for _, c := range []struct{ credentials, requests, bytes int }{{1, 3000, freeKeptBytes}, {3000, 3000, freeKeptBytes}, {5, 5, hugeBytes}} {
		onNode(t, func(t *testing.T) {
			var sum atomic.Int64
			var all sync.WaitGroup
			for i := range c.requests {
				all.Go(func() {
					ctx, b := start(t.Context(), fmt.Sprint(i%c.credentials), Push)
					defer b.End()
					if err := []func(context.Context, int) error{Hold[int], Keep[int], Count[int]}[i%3](ctx, c.bytes); err != nil {
						t.Errorf("%v: a request did not get its turn: %v", c, err)
					}
					sum.Add(int64(c.bytes))
					time.Sleep(time.Second / 10)
				})
			}
			synctest.Wait()
			if sum.Load() > allowanceBytes {
				t.Errorf("%v: they have %d MiB", c, sum.Load()>>20)
			}
			all.Wait()
			if left := Memory.Bytes(); left != 0 {
				t.Errorf("%v: %d bytes are still counted", c, left)
			}
		})
	}
}

func TestACrowdOfPushesLeavesItselfMemoryToFinishIn(t *testing.T) {
	Memory.Allow(1280 << 20)
	defer Memory.Allow(0)
	onNode(t, func(t *testing.T) {
		var failed atomic.Int64
		var all sync.WaitGroup
		for range 600 {
			all.Go(func() {
				ctx, b := start(t.Context(), "fleet", Push)
				defer b.End()
				received := Count(ctx, 4<<20)
				time.Sleep(time.Second)
				if errors.Join(received, Hold(ctx, 20<<20)) != nil {
					failed.Add(1)
				}
			})
		}
		all.Wait()
		if failed.Load() > 0 {
			t.Errorf("%d failed", failed.Load())
		}
	})
}

func TestAnAdministratorsSlowTransfersLeaveTheReserveToOthers(t *testing.T) {
	onNode(t, func(t *testing.T) {
		Memory.Allow(1280 << 20)
		Memory.Reserve(hugeBytes)
		defer Memory.Allow(0)
		defer Memory.Reserve(0)
		for _, greedy := range []string{"a", "b", "c"} {
			for Memory.Take(greedy, freeKeptBytes, admit.Small) {
				defer Memory.Give(greedy, freeKeptBytes)
			}
		}
		steps := 0
		for ; ; steps++ {
			ctx, b := start(t.Context(), "admin", Operator)
			defer b.End()
			if Count(ctx, 1) != nil || Count(ctx, 32<<20) != nil {
				break
			}
		}
		ctx, b := start(t.Context(), "pusher", Push)
		defer b.End()
		if err := Hold(ctx, 3*128<<20); err != nil || steps == 0 {
			t.Errorf("beside slow clients and %d steps of backups, a push of the largest delta got %v", steps, err)
		}
	})
}
