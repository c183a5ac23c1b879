package admit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on synctest's clock, so their times are exact and take no time.

func TestCredentialsThenUsersTakeTurns(t *testing.T) {
	var queue fairQueue
	callers := map[*waiter]string{}
	for _, who := range []Caller{{"a", "1"}, {"a", "1"}, {"a", "1"}, {"a", "2"}, {"b", "1"}, {"b", "1"}} {
		callers[queue.push(who, New)] = who.Credential + who.User
	}
	var got []string
	for queue.len > 0 {
		got = append(got, callers[queue.pop(false)])
	}
	if want := []string{"a1", "b1", "a2", "b1", "a1", "a1"}; !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	if len(queue.root.byName) > 0 {
		t.Fatal("an empty queue remembers its callers")
	}
}

func TestBegunWorkOvertakesOnlyItsOwnCredentialsNewWork(t *testing.T) {
	var queue fairQueue
	old, other := queue.push(Caller{"a", "1"}, New), queue.push(Caller{"b", "1"}, New)
	begun, later := queue.push(Caller{"a", "2"}, Begun), queue.push(Caller{"a", "3"}, Begun)
	for i, want := range []*waiter{begun, other, later, old} {
		if queue.pop(true) != want {
			t.Fatalf("turn %d went to another", i)
		}
	}
}

func TestOnlyAUserWhoHasNotBeenServedGoesFirstAsTheNewest(t *testing.T) {
	var queue fairQueue
	old := queue.push(Caller{"a", "old"}, New)
	first, second := queue.push(Caller{"a", "greedy"}, New), queue.push(Caller{"a", "greedy"}, New)
	for i, want := range []*waiter{second, old, first} {
		if queue.pop(true) != want {
			t.Fatalf("turn %d went to another", i)
		}
	}
}

func TestAFullQueueKeepsRoomForNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := NewQueues[string]("test", 1, 8)
		var refusals atomic.Int64
		var all sync.WaitGroup
		work := func(user string) error {
			leave, err := queues.Enter(t.Context(), "", Caller{User: user}, Begun)
			if err == nil {
				time.Sleep(time.Millisecond)
				leave()
			}
			return err
		}
		for range 100 {
			all.Go(func() {
				if errors.Is(work("greedy"), ErrOverloaded) {
					refusals.Add(1)
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		if err := work("modest"); err != nil || time.Since(start) > 3*time.Millisecond {
			t.Errorf("the newcomer got %v after %v", err, time.Since(start))
		}
		all.Wait()
		if refusals.Load() != 95 || len(queues.queues) > 0 {
			t.Errorf("%d refusals, and %d queues left", refusals.Load(), len(queues.queues))
		}
	})
}

func TestAQueueThatIsFullOfNewWorkHasRoomForBegunWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queues := NewQueues[string]("test", 1, 8)
		var all sync.WaitGroup
		defer time.Sleep(time.Minute)
		defer all.Wait()
		work := func(user int, stage Stage) error {
			leave, err := queues.Enter(t.Context(), "", Caller{User: strconv.Itoa(user)}, stage)
			if err == nil {
				time.Sleep(time.Millisecond)
				leave()
			}
			return err
		}
		for i := range 100 {
			all.Go(func() { _ = work(i, New) })
		}
		synctest.Wait()
		if fresh, begun := work(0, New), work(0, Begun); fresh == nil || begun != nil {
			t.Errorf("new work got %v, and begun work %v", fresh, begun)
		}
	})
}

func TestAHogKeepsNoOneElseWaiting(t *testing.T) {
	const permits = 64
	queues := NewQueues[string]("test", permits, 0) // With no queue, whoever would wait is refused.
	var leaves []func()
	fill := func(who func(i int) Caller) (entered int) {
		for ; ; entered++ {
			leave, err := queues.Enter(t.Context(), "", who(entered), New)
			if err != nil {
				return entered
			}
			leaves = append(leaves, leave)
		}
	}
	hog := fill(func(int) Caller { return Caller{"shared", "hog"} })
	aliases := fill(func(i int) Caller { return Caller{"shared", fmt.Sprint(i)} })
	others := fill(func(i int) Caller { return Caller{fmt.Sprint(i), ""} })
	if hog != permits || aliases != permits/8 || others != permits/8 {
		t.Errorf("the hog got %d permits, other users of its credential %d, and other credentials %d", hog, aliases, others)
	}
	for _, leave := range leaves {
		leave()
	}
	if len(queues.queues) > 0 {
		t.Error("an idle queue is remembered")
	}
	if crowd := fill(func(i int) Caller { return Caller{fmt.Sprint(i), ""} }); crowd != permits {
		t.Errorf("a crowd with no hog in it got %d permits", crowd)
	}
}

func TestEachCallerWhoHasNoPermitGetsOneSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const permits, spares = 64, 8
		queues := NewQueues[string]("test", permits, 1000).WithSpares()
		var entered atomic.Int64
		// stall keeps a permit until its context ends.
		stall := func(ctx context.Context, who Caller) {
			if leave, err := queues.Enter(ctx, "", who, Bulk); err == nil {
				entered.Add(1)
				context.AfterFunc(ctx, leave)
			}
		}
		try := func(ctx context.Context, requests int, who func(i int) Caller) int64 {
			for i := range requests {
				go stall(ctx, who(i))
				synctest.Wait()
			}
			return entered.Swap(0)
		}
		ctx, leaveAll := context.WithCancel(t.Context())
		first, leaveFirst := context.WithCancel(ctx)
		greedy := try(ctx, 200, func(i int) Caller { return Caller{fmt.Sprint("greedy", i%2), ""} })
		aliases := try(ctx, 20, func(i int) Caller { return Caller{"greedy0", fmt.Sprint(i)} })
		modest := try(first, 1, func(int) Caller { return Caller{"modest", ""} }) + try(ctx, 5, func(int) Caller { return Caller{"modest", ""} })
		others := try(ctx, 20, func(i int) Caller { return Caller{fmt.Sprint(i), ""} })
		if greedy != permits || aliases != spares/2 || modest != 1 || others != spares/2-1 {
			t.Errorf("two credentials got %d permits, their other users %d, a third %d, and the rest %d", greedy, aliases, modest, others)
		}
		leaveFirst()
		synctest.Wait()
		if next := entered.Load(); next != 1 {
			t.Errorf("a spare that was returned went to %d waiters", next)
		}
		leaveAll()
		synctest.Wait()
		if len(queues.queues) > 0 {
			t.Error("an idle queue is remembered")
		}
	})
}

func TestPacerSlowsOnlyACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := NewPacer(1, 10*time.Millisecond, 5, time.Second)
		var got []time.Duration
		for range 200 {
			got = append(got, max(0, pacer.reserve(0)))
		}
		if got[4] != 0 || got[5] != 10*time.Millisecond || got[199] != time.Second {
			t.Errorf("delays were %v", got)
		}
		time.Sleep(2 * time.Second)
		if delay := pacer.reserve(0); delay > 0 {
			t.Errorf("still delayed by %v after the crowd left", delay)
		}
	})
}

func TestPacerChargesOnlyForWhatItAllows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer, allowed := NewPacer(2, time.Millisecond, 1, 0), 0
		for range 100 {
			if pacer.Allow(0, 10) {
				allowed++
			}
			time.Sleep(time.Millisecond)
		}
		if allowed != 10 || !pacer.Allow(1, 10) || pacer.Allow(1, 10) {
			t.Errorf("allowed %d, or keys are not apart", allowed)
		}
	})
}

// crowd sends requests at a rate for 10 s, each of which holds its permit for a time, and counts the refused.
func crowd(t *testing.T, queues *Queues[int], stage Stage, perSecond int, hold time.Duration) (refused int64) {
	var refusals atomic.Int64
	var all sync.WaitGroup
	for i := range 10 * perSecond {
		all.Go(func() {
			if leave, err := queues.Enter(t.Context(), 0, Caller{Credential: fmt.Sprint(stage, i)}, stage); err != nil {
				refusals.Add(1)
			} else {
				time.Sleep(hold)
				leave()
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	all.Wait()
	return refusals.Load()
}

func TestAQueueWidensForASlowNetworkAlone(t *testing.T) {
	for _, c := range []struct {
		name      string
		perSecond int
		hold      time.Duration
		refuses   bool
	}{
		{"a slow network", 250, 100 * time.Millisecond, false},
		{"a queue at another node", 30, time.Second, true},
		{"more than the widest", 500, 100 * time.Millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			refused := crowd(t, NewWideningQueues[int]("test", 8, 32, 64), Begun, c.perSecond, c.hold)
			if (refused > 0) != c.refuses {
				t.Errorf("with %s, %d were refused", c.name, refused)
			}
		})
	}
}

func TestAQueueDoesNotWidenForOneUser(t *testing.T) {
	for users, want := range map[int]int{1: minWidePermits, 100: 4 * minWidePermits} {
		queues, admitted := NewWideningQueues[int]("test", minWidePermits, 4*minWidePermits, 0), 0
		for i := range 1000 {
			if _, err := queues.Enter(t.Context(), 0, Caller{"shared", fmt.Sprint(i % users)}, New); err == nil {
				admitted++
			}
		}
		if admitted != want {
			t.Errorf("%d users got %d permits, not %d", users, admitted, want)
		}
		if _, err := queues.Enter(t.Context(), 0, Caller{"another", "user"}, New); err != nil {
			t.Errorf("beside %d users, another credential got no permit: %v", users, err)
		}
	}
}

func TestInventedUserNamesCannotFillAQueueAgainstAnotherCredential(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxWaiting = 8
		queues := NewQueues[string]("test", 1, maxWaiting)
		var all sync.WaitGroup
		ask := func(count int, who func(i int) Caller) (admitted *atomic.Int64) {
			admitted = new(atomic.Int64)
			for i := range count {
				all.Go(func() {
					if leave, err := queues.Enter(t.Context(), "", who(i), Begun); err == nil {
						admitted.Add(1)
						time.Sleep(time.Millisecond)
						leave()
					}
				})
			}
			synctest.Wait()
			return admitted
		}
		greedy := ask(100, func(i int) Caller { return Caller{"greedy", strconv.Itoa(i)} })
		modest := ask(3, func(int) Caller { return Caller{"modest", "git"} })
		crowd := ask(100, func(i int) Caller { return Caller{Credential: strconv.Itoa(i)} })
		all.Wait()
		if greedy.Load() != 1+maxWaiting || modest.Load() != 3 || crowd.Load() != maxWaiting-3 {
			t.Errorf("%d, %d and %d were admitted", greedy.Load(), modest.Load(), crowd.Load())
		}
	})
}

// However light the overload, and however little of its backlog has reached the last queue.
func TestNewWorkIsShedForABacklogInSubqueues(t *testing.T) {
	const permits, hold = 256, time.Second
	for _, perSecond := range []int{permits * 3 / 4, permits * 3 / 2, permits * 4} {
		synctest.Test(t, func(t *testing.T) {
			node := NewQueues[struct{}]("test", permits, 8192)
			shards := NewSubqueues[int]("test", node, 9)
			var refused, wasted atomic.Int64
			var all sync.WaitGroup
			for i := range 10 * perSecond {
				who := Caller{User: strconv.Itoa(i)}
				all.Go(func() {
					leave, err := node.Enter(t.Context(), struct{}{}, who, New)
					if err != nil {
						refused.Add(1)
						return
					}
					leave()
					if leave, err = shards.Enter(t.Context(), i%2, who, Begun); err == nil {
						defer leave()
						leave, err = node.Enter(t.Context(), struct{}{}, who, Begun)
					}
					if err != nil {
						wasted.Add(1)
						return
					}
					time.Sleep(hold)
					leave()
				})
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			all.Wait()
			if (refused.Load() > 0) != (perSecond > permits) || wasted.Load() > 0 {
				t.Errorf("at %d a second, %d were refused at once, and %d later", perSecond, refused.Load(), wasted.Load())
			}
			time.Sleep(time.Minute) // The backlog is no longer watched.
		})
	}
}

func TestOnlyACrowdWaitsOutItsRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, rest = time.Millisecond, time.Second
		queue := NewCappedQueue("test", New, 1, 1, 100)
		use := func(credential string) time.Duration {
			began := time.Now()
			leave, err := queue.EnterToRest(t.Context(), Caller{Credential: credential})
			if err != nil {
				t.Error(err)
				return 0
			}
			time.Sleep(work)
			leave(rest)
			return time.Since(began)
		}
		var crowd sync.WaitGroup
		began := time.Now()
		for range restingCrowd + 3 {
			crowd.Go(func() { use("crowd") })
		}
		time.Sleep(rest / 2)
		if first, second := use("alone"), use("alone"); first+second > 2*work {
			t.Errorf("one who is alone took %v and %v", first, second)
		}
		if crowd.Wait(); time.Since(began) < 3*rest {
			t.Errorf("the crowd took only %v", time.Since(began))
		}
	})
}
