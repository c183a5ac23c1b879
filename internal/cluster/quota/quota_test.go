package quota

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
)

type fixed cluster.State

func (f *fixed) State() *cluster.State { return (*cluster.State)(f) }

var agent = auth.Identity{ID: "1", Name: "agent-1", Grant: auth.Grant{Access: auth.Write}}

func gateways(count int, quota cluster.Quota) (meters []*Meter) {
	quota.Credentials = "agent-*"
	for range count {
		meters = append(meters, NewMeter(&fixed{Quotas: []cluster.Quota{quota}}))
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
