package timeouts

import (
	"testing"
	"time"
)

func TestTimeoutsStayInOrderAtEveryRoundTrip(t *testing.T) {
	defer SetRoundTrip(DefaultRoundTrip)
	for trip := 500 * time.Microsecond; trip <= MaxRoundTrip; trip += 500 * time.Microsecond {
		SetRoundTrip(trip)
		for rule, rising := range map[string][]time.Duration{
			"a live peer answers a ping before it counts as down":     {trip, Ping, Ping + trip, Silence, Disconnect},
			"a live peer shakes hands and answers in time":            {3 * trip, Silence, Probe},
			"a hedge can wait for a call of two trips":                {2 * trip, MaxHedge, Quorum},
			"the bounds of a hedge are apart":                         {MinHedge, MaxHedge},
			"a heartbeat is answered before the next":                 {trip, Tick},
			"the detector outlasts a heartbeat, and acts before Raft": {Tick, 4 * LeaderCheck, 8 * LeaderCheck, Election},
			"a pre-vote and a vote end before the next election":      {2 * trip, Election},
			"reads outlast an election":                               {2*Election + trip, Listing, Quorum, ShardDown},
			"a split vote does not make a shard down":                 {4*Election + 2*trip, ShardDown},
			"each caller outlasts the one that it waits for":          {ShardDown, Commit + trip, ShardCall, Resolve},
			"a change to the catalog has time for a second try":       {Probe + 4*trip, CatalogCall, 2 * CatalogCall, CatalogChange},
			"a hand-over has time for a second try":                   {2 * Election, HandOver},
			"a member is not left behind by a split vote":             {4 * Election, LeftBehind},
			"a search outlasts a member's wait for a quorum":          {Quorum + 3*trip, Search, ShardCall},
			"a distant member has time to answer":                     {trip, LeaderGrace, Liveness, Partial},
			"a swap of two trips is no stall":                         {2 * trip, Stall, Failover, Quorum},
			"an owner has time for a push of four trips":              {4 * trip, Forward, ShardCall},
			"a silent owner is given up sooner":                       {trip, ForwardToSilent, Forward},
			"a queue outlasts an election":                            {Silence, SilentQueue, Quorum, Queue},
			"optional work has time for two trips":                    {2 * trip, Optional, Forward},
		} {
			for i := 1; i < len(rising); i++ {
				if rising[i-1] >= rising[i] {
					t.Fatalf("at a round trip of %v, it is not so that %s: %v", trip, rule, rising)
				}
			}
		}
	}
}

func TestAShortRoundTripShortensNothing(t *testing.T) {
	defer SetRoundTrip(DefaultRoundTrip)
	SetRoundTrip(time.Microsecond)
	if Tick != 50*time.Millisecond || ShardCall != 4*time.Second {
		t.Errorf("the tick is %v, and a call waits for %v", Tick, ShardCall)
	}
}
