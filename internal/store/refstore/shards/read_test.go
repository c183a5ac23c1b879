package shards

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/store/refstore/shards/proto"
)

func TestOnlyAStreamOfReadsRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const usual = 10 * time.Millisecond
		var bucket leakyBucket
		for _, c := range []struct {
			reads, rested int
			gap           time.Duration
		}{{quietReads, 0, 0}, {100, 0, usual}, {100, 100 - quietReads, 0}, {quietReads, 0, 0}} {
			rested := 0
			for range c.reads {
				rested += int(bucket.restOf(usual) / usual)
				time.Sleep(c.gap)
			}
			if rested != c.rested {
				t.Errorf("of %d reads that were %v apart, %d rested", c.reads, c.gap, rested)
			}
			time.Sleep(2 * quietReads * usual)
		}
	})
}

// So the pushes of a whole fleet, which all read one user's rows and names, cost their shard one read in each trip.
func TestABatchAsksOnceForWhatManyCallersWant(t *testing.T) {
	var queries []refstore.Query
	for tier := range 2 * refstore.Tiers {
		queries = append(queries, refstore.Query{Key: refstore.Set{}.Tier(tier), Below: 256, Partial: true, WithWatermark: true})
	}
	if asked, _ := combine(slices.Repeat([]*readPart{{queries: queries}}, 1000)); len(asked) != len(queries) {
		t.Errorf("it asks for %d keys", len(asked))
	}
}

func TestWhoCollectsACallsTermsDependsOnItsReaders(t *testing.T) {
	inFleet(t, 3, func(t *testing.T, f *fleet) {
		s := f.gateways[0].shardOf(f.key().Slot())
		hurried, unhurried := []refstore.Query{{Key: f.key()}}, []refstore.Query{{Key: f.key(), Unhurried: true}}
		hot := []*readPart{{queries: []refstore.Query{{Key: f.key(), Hot: true, Unhurried: true}}}}
		for i, c := range []struct {
			parts []*readPart
			want  proto.Method
		}{
			{[]*readPart{{queries: unhurried}}, proto.MethodRead}, // The node is not yet busy.
			{[]*readPart{{queries: unhurried}, {queries: unhurried}}, proto.MethodSharedRead},
			{[]*readPart{{queries: unhurried}, {queries: hurried}}, proto.MethodRead},
			{hot, proto.MethodRead},
			{slices.Repeat(hot, manyReaders), proto.MethodHotRead},
		} {
			if queries, _ := combine(c.parts); len(queries) != 1 || s.methodFor(queries, len(c.parts)) != c.want {
				t.Errorf("batch %d is not one query, by %s", i, c.want.Name)
			}
		}
	})
}

type crowdedLink struct{ fleetLink }

func (crowdedLink) Queueing() time.Duration { return 10 * time.Millisecond }

func TestMergesRestLongerWhileRepliesQueue(t *testing.T) {
	inFleet(t, 24, func(t *testing.T, f *fleet) {
		const call = 2 * time.Millisecond
		quiet, crowded := f.gateways[0], NewClient(crowdedLink{fleetLink{f, "gateway0"}}, f)
		if quiet.mergeRest(call) != call || crowded.mergeRest(call) != 2*call {
			t.Errorf("they rest for %v, and then for %v", quiet.mergeRest(call), crowded.mergeRest(call))
		}
	})
}
