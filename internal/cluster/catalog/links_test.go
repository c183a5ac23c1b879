package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

type firewall struct {
	net.Listener
	of *testNode
}

func (f firewall) Accept() (net.Conn, error) {
	for {
		conn, err := f.Listener.Accept()
		if err != nil || !f.of.firewalled.Load() {
			return conn, err
		}
		context.AfterFunc(f.of.t.Context(), func() { conn.Close() })
	}
}

func TestANodeThatCannotCallTheLeaderFollowsItThroughAnother(t *testing.T) {
	nodes := startCluster(t, 5)
	members, relay, cut := nodes[:3], nodes[3], nodes[4]
	must(0, relay.PutCredential(t.Context(), token("revoked")))
	cut.stop()
	for _, n := range members { // Whichever of them leads, the relay has each class of connection to it, and the other gets none.
		must(relay.cfg.Client.Call(t.Context(), n.addr, methodPing, encode(struct{}{})))
		must(relay.cfg.Client.CallBulk(t.Context(), n.addr, methodPing, encode(struct{}{})))
		must(relay.cfg.Client.CallIdle(t.Context(), n.addr, methodPing, encode(struct{}{})))
		n.firewalled.Store(true)
	}
	cut.start()
	grouptest.Await(t, "the node to follow", cut.follower.following.Load)

	must(0, relay.DeleteCredential(t.Context(), "revoked"))
	must(cut.Reach(t.Context(), relay.State().Revision))
	if cut.Credential("revoked") != nil {
		t.Error("it has missed the revocation")
	}
	must(cut.CreateRepo(t.Context(), cluster.NewRepo("relayed")))
	if _, err := cut.propose(t.Context(), proposal{Edits: true}); !errors.Is(err, errConflict) {
		t.Errorf("the leader's refusal came as %v", err)
	}
}

func TestWithNoLeaderANodeCatchesUpFromAnothersCopy(t *testing.T) {
	nodes := startCluster(t, 4)
	behind := nodes[3]
	behind.stop()
	must(0, nodes[0].PutCredential(t.Context(), token("missed")))
	stop(nodes[:3]...)
	nodes[0].start()
	behind.start()
	grouptest.Await(t, "the node to catch up", func() bool { return behind.Credential("missed") != nil })
}

func TestStatusFindsAGatewaysCutLinkBeforeTheGatewayHasUsedIt(t *testing.T) {
	nodes := startCluster(t, 4)
	grouptest.Await(t, "the gateway to follow", nodes[3].follower.following.Load) // Until then it calls every node.
	nodes = append(nodes, nodes[0].add("unused"))
	gateway, _ := nodes[3].Self()
	store, _ := nodes[4].Self()
	must(nodes[0].cfg.Client.Call(t.Context(), store.Addr, methodPing, encode(struct{}{})))
	nodes[4].firewalled.Store(true)
	must(0, nodes[3].Update(t.Context(), func(s *cluster.State) error {
		editNode(s, gateway.ID, func(n *cluster.Node) { n.Roles = cluster.RoleGateway })
		return nil
	}))
	grouptest.Await(t, "the link to be found cut", func() bool {
		each(nodes, func(n *testNode) { n.reach.trouble.Store(new("")) })
		return slices.ContainsFunc(nodes[0].Status(t.Context()).cuts, func(l link) bool { return l.from.ID == gateway.ID && l.to.ID == store.ID })
	})
}

func TestTheMarkGoesFromANodeThatOnlyOthersThanTheLeaderCanCall(t *testing.T) {
	nodes := startCluster(t, 5)
	members, relay, back := nodes[:3], nodes[3], nodes[4]
	back.stop()
	must(0, relay.Update(t.Context(), func(s *cluster.State) error {
		node, _ := nodeNamed(s, back.name)
		editNode(s, node.ID, func(n *cluster.Node) { n.Dead = true })
		return nil
	}))
	back.start()
	grouptest.Await(t, "the relay to connect", func() bool {
		_, err := relay.cfg.Client.Call(t.Context(), back.addr, methodPing, encode(struct{}{}))
		return err == nil
	})
	back.firewalled.Store(true)
	grouptest.Await(t, "the mark to go", func() bool {
		for _, member := range members {
			_ = (&controller{Agent: member.Agent, answered: map[cluster.NodeID]time.Time{}}).markDead(t.Context())
		}
		node, _ := nodeNamed(relay.State(), back.name)
		return !node.Dead
	})
}

func TestARemovalHearsFromAShardsLeaderThatOnlyOthersCanCall(t *testing.T) {
	nodes := startCluster(t, 6)
	relay, cut, leader, leaving := nodes[0], nodes[3], nodes[4], nodes[5]
	leaving.stop()
	leader.condemn(leaving.name, func(s *cluster.State) {
		self, _ := nodeNamed(s, leader.name)
		s.Shards[1] = cluster.Shard{ID: 1, Members: []cluster.NodeID{self.ID}}
	})
	var hosting sync.WaitGroup
	hosting.Go(func() { leader.HostShards(t.Context(), nil) })
	t.Cleanup(hosting.Wait)
	relayHears := func() bool {
		return etcdgroup.FindLeader(t.Context(), relay.cfg.Client, 1, []string{leader.addr}) != ""
	}
	var forgotten bool
	for !forgotten { // The cut is made afresh if a busy machine costs the relay its connection.
		cut.stop()
		leader.firewalled.Store(false)
		grouptest.Await(t, "the relay to hear from the shard's leader", relayHears)
		leader.firewalled.Store(true)
		cut.start()
		grouptest.Await(t, "the node to be forgotten", func() bool {
			forgotten = len(cut.State().Shards) == 1 && cut.releases(leaving.name)
			return forgotten || !relay.cfg.Client.Alive(leader.addr)
		})
	}
}

// awaitAcrossCut waits for a condition while one node cannot call another, which the relays can.
func awaitAcrossCut(t *testing.T, what string, cut, callee *testNode, relays []*testNode, holds func() bool) {
	for held := false; !held; { // The cut is made afresh if a busy machine costs a relay its connection.
		cut.stop()
		callee.firewalled.Store(false)
		for _, relay := range relays {
			grouptest.Await(t, "a relay to connect", func() bool {
				_, err := relay.cfg.Client.Call(t.Context(), callee.addr, methodPing, encode(struct{}{}))
				return err == nil
			})
		}
		callee.firewalled.Store(true)
		cut.start()
		grouptest.Await(t, what, func() bool {
			held = cut.Sync(t.Context()) == nil && holds()
			return held || slices.ContainsFunc(relays, func(n *testNode) bool { return !n.cfg.Client.Alive(callee.addr) })
		})
	}
}

func TestStatusHearsFromAShardsLeaderThatOnlyOthersCanCall(t *testing.T) {
	nodes := startCluster(t, 5)
	relays, cut, leader := nodes[:3], nodes[3], nodes[4]
	must(0, leader.Update(t.Context(), func(s *cluster.State) error {
		self, _ := nodeNamed(s, leader.name)
		s.Shards[1] = cluster.Shard{ID: 1, Members: []cluster.NodeID{self.ID}}
		return nil
	}))
	var hosting sync.WaitGroup
	hosting.Go(func() { leader.HostShards(t.Context(), nil) })
	t.Cleanup(hosting.Wait)
	awaitAcrossCut(t, "the leader and the cut link to be named", cut, leader, relays, func() bool {
		status := cut.Status(t.Context())
		return status.Groups[1].Leader == leader.name && status.Nodes[4].State != "unreachable" &&
			slices.ContainsFunc(status.cuts, func(l link) bool { return l.String() == "n3 cannot call n4" })
	})
}

func TestCommandsHearFromANodeThatOnlyOthersCanCall(t *testing.T) {
	nodes := startCluster(t, 5)
	relays, cut, worker := nodes[:3], nodes[3], nodes[4]
	must(0, cut.Update(t.Context(), func(s *cluster.State) error {
		node, _ := nodeNamed(s, worker.name)
		editNode(s, node.ID, func(n *cluster.Node) { n.Roles |= cluster.RoleWorker })
		return nil
	}))
	awaitAcrossCut(t, "the removal of the last worker to be refused", cut, worker, relays, func() bool {
		return cut.Keep(t.Context(), worker.name) == nil && strings.Contains(fmt.Sprint(cut.Remove(t.Context(), worker.name)), "worker role")
	})
	awaitAcrossCut(t, "an upgrade to find no node silent", cut, worker, relays, func() bool {
		return cut.pollUpgrade(t.Context(), cut.State()).silent == nil
	})
	awaitAcrossCut(t, "every node to be known not to trust its disk", cut, worker, relays, func() bool {
		return len(cut.trustingNodes(t.Context())) == 0
	})
}

func TestAStopLeavesEachGatewayEnoughPackNodesThatItCanCall(t *testing.T) {
	gateway := cluster.Node{ID: 1, Name: "door", Roles: cluster.RoleGateway}
	state := &cluster.State{Replicas: 3, Nodes: map[cluster.NodeID]cluster.Node{1: gateway}}
	var status Status
	for i, zone := range []string{"a", "a", "b", "c"} {
		id := cluster.NodeID(i + 2)
		state.Nodes[id] = cluster.Node{ID: id, Name: fmt.Sprint("n", id), Zone: zone, Roles: cluster.RolePacks}
		status.Nodes = append(status.Nodes, NodeStatus{ID: id, State: "ready"})
	}
	for cut, isRefused := range map[cluster.NodeID]bool{2: false, 4: true, 5: false} {
		status.cuts = []link{{gateway, state.Nodes[cut]}}
		if reasons := status.packObjections(state, state.Nodes[5]); (len(reasons) > 0) != isRefused {
			t.Errorf("while %v, the objections to stopping n5 are %q", status.cuts[0], reasons)
		}
	}
}
