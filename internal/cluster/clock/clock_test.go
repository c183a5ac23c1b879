package clock

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
)

const wrong = 15 * 24 * time.Hour

func TestOneWrongClockNeverMovesTheBoundsOffTheTrueTime(t *testing.T) {
	fresh := func(offset time.Duration) vote { return vote{offset, offset, offset} }
	for name, c := range map[string]struct {
		votes       []vote
		early, late time.Duration
	}{
		"another's is fast":         {[]vote{fresh(0), fresh(wrong), fresh(0)}, 0, 0},
		"another's is slow":         {[]vote{fresh(0), fresh(-wrong), fresh(0)}, 0, 0},
		"its own is fast":           {[]vote{fresh(0), fresh(-wrong), fresh(-wrong)}, -wrong, -wrong},
		"two disagree":              {[]vote{fresh(0), fresh(wrong)}, 0, wrong},
		"two that had been decided": {[]vote{fresh(0), {wall: wrong}}, 0, 0},
		"one of two was suspended":  {[]vote{fresh(0), fresh(-wrong)}, -wrong, 0},
	} {
		if early, late := decide(c.votes); early != c.early || late != c.late {
			t.Errorf("%s: the bounds are %v and %v", name, early, late)
		}
	}
}

type fixed cluster.State

func (f *fixed) State() *cluster.State { return (*cluster.State)(f) }

func TestANodeAgesAndStampsNothingOnItsOwnWord(t *testing.T) {
	creds := rpctest.Credentials(t)
	server := rpc.NewServer(creds)
	calls := rpc.NewClient(creds, "self", server)
	defer calls.Close()
	defer synchronizer.Get().Store(nil)
	state := &fixed{Replicas: 3, Epoch: 4, CatalogMembers: []string{"self"}}
	Start("self", state, calls, server)
	if _, _, err := Stamp(context.Background(), 0); !errors.Is(err, ErrAlone) || Since(time.Now().Add(-wrong)) > 0 {
		t.Fatalf("alone, stamping gave %v, and an old stamp is %v old", err, Since(time.Now().Add(-wrong)))
	}

	state.Replicas = 1 // A lone node has no one to ask.
	for watermark, want := range []cluster.Epoch{4, 4, 4, 4, 4, 5} {
		if _, epoch, err := Stamp(context.Background(), cluster.Epoch(watermark)); epoch != want || err != nil {
			t.Errorf("above watermark %d a stamp relies on epoch %d: %v", watermark, epoch, err)
		}
	}
}

func TestALeapOfTheMonotonicClockAgesNothingButItsSteadyRunDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &agreement{at: time.Now(), epoch: 1}
		for range time.Hour / time.Second {
			time.Sleep(time.Second)
			a.step()
		}
		before, _ := a.bounds()
		if !before.Equal(time.Now()) {
			t.Errorf("after a steady hour it is %v behind", time.Since(before))
		}
		time.Sleep(wrong)
		for range 3 {
			if earliest, latest := a.bounds(); earliest.Sub(before) > maxStep || latest.Before(time.Now()) || a.step() {
				t.Errorf("the leap has aged things by %v", earliest.Sub(before))
			}
			time.Sleep(time.Second)
		}
	})
}

// This node and its neighbour share a clock, which is fast. The neighbour is the only member of the catalog that answers.
func TestTwoNodesOfOneZoneDoNotOutvoteTheOtherZones(t *testing.T) {
	creds := rpctest.Credentials(t)
	state := &fixed{Replicas: 3, Epoch: 1, Nodes: map[cluster.NodeID]cluster.Node{9: {Addr: "self", Zone: "a", Roles: cluster.AllRoles}}}
	for i, peer := range []struct {
		zone   string
		offset time.Duration
	}{{"a", 0}, {"b", -wrong}, {"c", -wrong}} {
		port, server := rpctest.NewPort(t), rpc.NewServer(creds)
		rpc.HandleJSON(server, methodRead, func(context.Context, struct{}) (reading, error) {
			wall := time.Now().Add(peer.offset)
			return reading{wall, wall, wall}, nil
		})
		go server.Serve(port.Listen())
		defer server.Close()
		state.Nodes[cluster.NodeID(i)] = cluster.Node{Addr: port.Addr, Zone: peer.zone, Roles: cluster.AllRoles}
	}
	state.CatalogMembers = []string{state.Nodes[0].Addr}
	server := rpc.NewServer(creds)
	calls := rpc.NewClient(creds, "self", server)
	defer calls.Close()
	defer synchronizer.Get().Store(nil)
	Start("self", state, calls, server)

	rpctest.Eventually(t, "a comparison", func() bool { _, _, err := Stamp(t.Context(), 0); return err == nil })
	if age := Since(time.Now().Add(-wrong)); age > time.Hour {
		t.Errorf("a stamp that the other zones have just made is %v old", age)
	}
}

func TestATieOfTwoZonesIsBrokenOnlyByANodeThatSidesWithTheOther(t *testing.T) {
	state := stateOf(map[string]cluster.Roles{"a1": cluster.AllRoles, "a2": cluster.AllRoles, "b": cluster.AllRoles, "c": cluster.AllRoles})
	for _, neighbour := range []time.Duration{0, wrong} {
		for _, order := range [][]string{{"a1", "a2", "b"}, {"a1", "b", "a2"}, {"b", "a1", "a2"}} {
			b, offsets := newBallot(state), map[string]time.Duration{"a1": wrong, "a2": neighbour}
			for _, addr := range order {
				b.cast(addr, vote{offsets[addr], offsets[addr], offsets[addr]})
			}
			if early, late := decide(b.votes); early != 0 || late != neighbour {
				t.Errorf("in the order %v, with a neighbour that is %v fast, the bounds are %v and %v", order, neighbour, early, late)
			}
		}
	}
}

// stateOf has nodes whose zones are the first letters of their addresses.
func stateOf(nodes map[string]cluster.Roles) *cluster.State {
	state := &cluster.State{Nodes: map[cluster.NodeID]cluster.Node{}}
	for addr, roles := range nodes {
		state.Nodes[cluster.NodeID(len(state.Nodes))] = cluster.Node{Addr: addr, Zone: addr[:1], Roles: roles}
	}
	return state
}

func TestReplicasOfOneZoneTellTheTimeWithoutGatewaysElsewhere(t *testing.T) {
	b := newBallot(stateOf(map[string]cluster.Roles{"a1": cluster.AllRoles, "a2": cluster.AllRoles, "b": cluster.RoleGateway, "c": cluster.RoleGateway}))
	b.cast("a1", vote{})
	if b.cast("a2", vote{}); !decisive(b.votes) {
		t.Errorf("two replicas have %d votes", len(b.votes))
	}
}
