package quota

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/test/knownbug"
)

type fixed cluster.State

func (f *fixed) State() *cluster.State { return (*cluster.State)(f) }

var agent = auth.Identity{ID: "1", Name: "agent-1", Grant: auth.Grant{Access: auth.Write}}

func gateways(count int, quota cluster.Quota) (meters []*Meter) {
	quota.Credentials = "agent-*"
	nodes := map[cluster.NodeID]cluster.Node{}
	for i := range count {
		nodes[cluster.NodeID(i)] = cluster.Node{}
		meters = append(meters, NewMeter(&fixed{Nodes: nodes, Quotas: []cluster.Quota{quota}}))
	}
	return meters
}

func TestARateHoldsOverTheWholeCluster(t *testing.T) {
	for _, c := range []struct{ gateways, offeredEach, least, most int }{
		{1, 100, 990, 1020}, {10, 100, 900, 1200}, {4, 2, 800, 800},
	} {
		synctest.Test(t, func(t *testing.T) {
			meters, admitted := gateways(c.gateways, cluster.Quota{PushesPerSecond: 10}), 0
			for range 100 {
				for range c.offeredEach {
					for _, m := range meters {
						if m.Account(agent).Take(Pushes, 1) == nil {
							admitted++
						}
					}
					time.Sleep(time.Second / time.Duration(c.offeredEach))
				}
				for _, m := range meters {
					m.exchange(meters[0].add)
				}
			}
			if admitted < c.least || admitted > c.most {
				t.Errorf("%+v: %d pushes were admitted in 100 s", c, admitted)
			}
		})
	}
}

func TestARefusalSaysWhenToTryAgainAndOutlivesTheTally(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters := gateways(3, cluster.Quota{RefsPerDay: 24})
		first, second, successor := meters[0], meters[1], meters[2]
		first.Account(agent).Take(Refs, 22)
		first.exchange(first.add)
		first.Account(agent).Take(Refs, 1)
		first.exchange(successor.add)
		second.Account(agent).Take(Refs, 1)
		second.exchange(successor.add)

		refusal, _ := errors.AsType[*Exceeded](second.Account(agent).Take(Refs, 2))
		if refusal == nil || refusal.Error() != "your credential has reached its limit of 24 new refs a day; try again in 2h0m0s" {
			t.Fatalf("got %v", refusal)
		}
		time.Sleep(refusal.RetryAfter)
		if err := second.Account(agent).Take(Refs, 2); err != nil {
			t.Error(err)
		}

		time.Sleep(2 * day)
		for range 3 {
			second.exchange(successor.add)
			time.Sleep(2 * day)
		}
		successor.exchange(successor.add)
		if len(second.own.buckets)+len(successor.tally.buckets) > 0 {
			t.Error("empty buckets are kept")
		}
	})
}

func TestWhatAnIdleCredentialHasSpentOutlivesARollingRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quota := cluster.Quota{RefsPerDay: 24}
		meters := gateways(3, quota)
		var followers [3][3]follower
		pass := func(seconds int) {
			for range seconds {
				time.Sleep(time.Second)
				for i, m := range meters {
					m.exchange(meters[0].add)
					for k, other := range meters {
						m.copyTo(&followers[i][k], func(r report) (string, error) { return other.keep(r), nil })
					}
				}
			}
		}
		// What is given back after it has been copied must not return.
		for _, refs := range []int64{24, -24, 20} {
			meters[0].Account(agent).Take(Refs, refs)
			pass(3)
		}
		for i := range meters {
			meters[i], followers[i] = gateways(1, quota)[0], [3]follower{}
			// A new tally may hear of the credential many times before it has its copy.
			for range 10 {
				meters[i].Account(agent).Take(Refs, 1)
				meters[i].exchange(meters[0].add)
				meters[i].Account(agent).Take(Refs, -1)
				meters[i].exchange(meters[0].add)
			}
			pass(3)
		}
		account := meters[1].Account(agent)
		account.Take(Refs, 1)
		pass(1)
		if account.Check(Refs, 3) != nil || account.Check(Refs, 4) == nil {
			t.Errorf("with 21 refs of 24 made, three more get %v, and four %v", account.Check(Refs, 3), account.Check(Refs, 4))
		}
	})
}

// asking has some gateways ask a tally, whose answers end in an error if that is not nil.
func asking(meters []*Meter, tally *Meter, err error) {
	ask := func(q question) (verdict, error) {
		if errors.Is(err, rpc.ErrNotSent) {
			return verdict{}, err
		}
		answer, _ := tally.decide(q)
		return answer, err
	}
	for _, m := range meters {
		m.ask.Store(&ask)
	}
}

func TestMoreGatewaysAdmitBarelyMoreOfADaysLimit(t *testing.T) {
	const limit = 10_000
	for _, amount := range []int64{10, 500, limit} {
		for _, pause := range []time.Duration{0, 5 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				meters, admitted := gateways(20, cluster.Quota{RefsPerDay: limit}), int64(0)
				asking(meters, meters[0], nil)
				for _, m := range meters {
					for m.Account(agent).Take(Refs, amount) == nil {
						admitted += amount
					}
					time.Sleep(pause)
				}
				if admitted < limit || admitted > limit*9/8 {
					t.Errorf("%d refs were admitted, %d at a time", admitted, amount)
				}
			})
		}
	}
}

func TestWhatIsGivenBackCanBeTakenOnAGatewayThatSawItTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters := gateways(2, cluster.Quota{RefsPerDay: 24})
		asking(meters, meters[0], nil)
		meters[0].Account(agent).Take(Refs, 24)
		during := meters[1].Account(agent).Take(Refs, 24)
		meters[0].Account(agent).Take(Refs, -24)
		meters[0].exchange(meters[0].add)
		time.Sleep(2 * freshFor)
		if after := meters[1].Account(agent).Take(Refs, 24); during == nil || after != nil {
			t.Errorf("got %v, and then %v", during, after)
		}
	})
}

func TestWhatIsGivenBackCanBeTakenElsewhereAtOnce(t *testing.T) {
	const limit = 1000
	// The first amount is taken at the tally, and the small ones after it by the gateway alone.
	for _, amounts := range [][]int64{{600, -600}, {600, -100}, {1, 3, -1, -3}, {600, 3, -600}} {
		synctest.Test(t, func(t *testing.T) {
			meters, room := gateways(3, cluster.Quota{RefsPerDay: limit}), int64(limit)
			asking(meters, meters[0], nil)
			for _, amount := range amounts {
				meters[1].Account(agent).Take(Refs, amount)
				room -= amount
			}
			atOnce := meters[2].Account(agent).Check(Refs, room)
			meters[1].exchange(meters[0].add)
			fits, over := meters[0].Account(agent).Check(Refs, room), meters[0].Account(agent).Check(Refs, room+1)
			if errors.Join(atOnce, fits) != nil || over == nil {
				t.Errorf("%v: the rest gets %v, and after a report %v; one more gets %v", amounts, atOnce, fits, over)
			}
		})
	}
}

func TestAnAmountIsGivenBackOnceThoughTheTallyDidNotAnswer(t *testing.T) {
	for _, failure := range []error{rpc.ErrNotSent, rpc.ErrNoReply} {
		synctest.Test(t, func(t *testing.T) {
			meters := gateways(2, cluster.Quota{RefsPerDay: 24})
			asking(meters, meters[0], nil)
			meters[1].Account(agent).Take(Refs, 20)
			asking(meters[1:], meters[0], failure)
			meters[1].Account(agent).Take(Refs, -6)
			meters[1].exchange(meters[0].add)
			for i, m := range meters {
				if fits, over := m.Account(agent).Check(Refs, 10), m.Account(agent).Check(Refs, 11); fits != nil || over == nil {
					t.Errorf("%v: on gateway %d ten refs get %v, and eleven %v", failure, i, fits, over)
				}
			}
		})
	}
}

func TestAnAmountCountsOnceThoughTheTallyDidNotAnswer(t *testing.T) {
	for _, failure := range []error{rpc.ErrNotSent, rpc.ErrNoReply} {
		synctest.Test(t, func(t *testing.T) {
			meters := gateways(2, cluster.Quota{RefsPerDay: 24})
			asking(meters[:1], meters[0], nil)
			asking(meters[1:], meters[0], failure)
			first, second := meters[1].Account(agent).Take(Refs, 20), meters[1].Account(agent).Take(Refs, 20)
			meters[1].exchange(meters[0].add)
			fits, over := meters[0].Account(agent).Check(Refs, 4), meters[0].Account(agent).Check(Refs, 5)
			if errors.Join(first, fits) != nil || second == nil || over == nil {
				t.Errorf("%v: got %v and %v, and elsewhere %v and %v", failure, first, second, fits, over)
			}
		})
	}
}

func TestCountsOutliveARestartOfEveryNodeAndDrainMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meters, path := gateways(2, cluster.Quota{RefsPerDay: 24}), filepath.Join(t.TempDir(), "counts")
		before, after := meters[0], meters[1]
		before.Account(agent).Take(Refs, 24)
		before.exchange(before.add)
		stopped, stop := context.WithCancel(t.Context())
		stop()
		before.Save(stopped, path)
		time.Sleep(150 * time.Minute)
		after.Load(path)
		asking(meters, after, nil)
		if fits, over := after.Account(agent).Check(Refs, 2), after.Account(agent).Check(Refs, 3); fits != nil || over == nil {
			t.Errorf("two refs get %v, and three %v", fits, over)
		}
	})
}

func TestCountsOutliveACrash(t *testing.T) {
	knownbug.Expect(t, "quota-lost-with-one-node", "the spent quota has come back")
	synctest.Test(t, func(t *testing.T) {
		meters, path := gateways(2, cluster.Quota{RefsPerDay: 24}), filepath.Join(t.TempDir(), "counts")
		before, after := meters[0], meters[1]
		go before.Save(t.Context(), path)
		before.Account(agent).Take(Refs, 24)
		before.exchange(before.add)
		synctest.Wait()
		after.Load(path)
		asking(meters, after, nil)
		if after.Account(agent).Check(Refs, 24) == nil {
			t.Error("the spent quota has come back")
		}
		t.Cleanup(synctest.Wait)
	})
}
