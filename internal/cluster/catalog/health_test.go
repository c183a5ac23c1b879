package catalog

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/support/background"
)

// zoned returns a State with a node for each letter, in the zone of that name. A dash is no zone.
func zoned(replicas int, zones string) *cluster.State {
	s := emptyState()
	s.Replicas = replicas
	grow(s, zones)
	converge(nil, s)
	return s
}

func grow(s *cluster.State, zones string) {
	for _, zone := range zones {
		addNode(s, 0)
		editNode(s, s.LastNode, func(n *cluster.Node) { n.Zone = strings.Trim(string(zone), "-") })
	}
}

func editNode(s *cluster.State, id cluster.NodeID, edit func(*cluster.Node)) {
	node := s.Nodes[id]
	edit(&node)
	s.Nodes[id] = node
}

// found returns the Status of a cluster whose groups are as planned, with some nodes down.
func found(s *cluster.State, down ...string) *Status {
	status := &Status{}
	state := func(node cluster.Node, up string) string {
		if slices.Contains(down, node.Name) {
			return "unreachable"
		}
		return up
	}
	for _, node := range sortedNodes(s) {
		status.Nodes = append(status.Nodes, NodeStatus{ID: node.ID, Name: node.Name, State: state(node, "ready")})
	}
	for _, g := range groupsOf(s) {
		group := GroupStatus{Name: etcdgroup.Name(g), Health: Healthy, Leader: "someone"}
		for _, node := range membersOf(s, g) {
			group.Members = append(group.Members, MemberStatus{Node: node.Name, State: state(node, "serving"), Voter: true})
		}
		status.Groups = append(status.Groups, group)
	}
	status.judge(s)
	return status
}

func TestZonesThatCannotHoldWhatIsPromisedAreNamed(t *testing.T) {
	unspread, noPacks := zoned(3, "aaa"), zoned(3, "aabc")
	grow(unspread, "bc")
	editNode(noPacks, 4, func(n *cluster.Node) { n.Roles &^= cluster.RolePacks })
	for _, c := range []struct {
		state  *cluster.State
		health Health
		advice string
	}{
		{zoned(3, "---"), Healthy, ""},
		{zoned(3, "abcabc"), Healthy, ""},
		{zoned(5, "abcab"), Healthy, ""},
		{zoned(3, "---------a"), Healthy, "No zone is given for 9 of the 10 nodes"},
		{zoned(3, "aab"), Healthy, "only two zones"},
		{zoned(3, "aaaabc"), Healthy, `Zone "b" has 1 of the nodes and zone "a" has 4`},
		{unspread, Repairing, "catalog and shard-1 are being spread"},
		{zoned(5, "aaabc"), Degraded, "cannot be spread"},
		{noPacks, Degraded, "Give each zone a node with the packs role"},
	} {
		status := found(c.state)
		advice := strings.Join(status.Advice, " ")
		if status.Health != c.health || !strings.Contains(advice, c.advice) || (advice == "") != (c.advice == "") {
			t.Errorf("want %s and %q, got %s and %q", c.health, c.advice, status.Health, advice)
		}
	}
}

func TestAClusterIsNotHealthyWhileANodeThatAnswersIsMarkedDead(t *testing.T) {
	s := zoned(3, "abcabc")
	editNode(s, 6, func(n *cluster.Node) { n.Dead = true })
	converge(t, s)
	if status := found(s); status.Health != Repairing {
		t.Errorf("it is %s: %q", status.Health, status.Advice)
	}
}

func TestStatusSaysHowToSavePushesWithOneZoneLeft(t *testing.T) {
	s := zoned(3, "abcaa")
	editNode(s, 2, func(n *cluster.Node) { n.Dead = true })
	editNode(s, 3, func(n *cluster.Node) { n.Dead = true })
	advice := strings.Join(found(s, "n2", "n3").Advice, " ")
	if !strings.Contains(advice, "No push can be saved") || !strings.Contains(advice, "coppice node remove") {
		t.Errorf("the advice is %q", advice)
	}
}

func TestStatusAdvisesNoRemovalThatWouldBeRefused(t *testing.T) {
	if advice := found(zoned(3, "abc"), "n2", "n3").AdviceOnZones(); len(advice) != 1 || strings.Contains(advice[0], "coppice node remove") {
		t.Errorf("with one node left, the advice is %q", advice)
	}
}

func TestStatusSaysHowToSavePushesBeforeTheLostZonesAreMarkedDead(t *testing.T) {
	s := zoned(3, "abcaa")
	if advice := found(s, "n2", "n3").AdviceOnZones(); len(advice) != 1 || !strings.Contains(advice[0], "coppice node remove") {
		t.Errorf("with one zone left, the advice is %q", advice)
	}
	if advice := found(s, "n2").AdviceOnZones(); len(advice) > 0 {
		t.Errorf("with two zones left, the advice is %q", advice)
	}
}

func TestAShardThatIsYetToBeFoundedDoesNotMakeTheClusterDown(t *testing.T) {
	s := zoned(3, "abc")
	s.Shards[2] = cluster.Shard{ID: 2, Members: s.Shards[1].Members}
	status := found(s)
	status.Groups[2].Health, status.Groups[2].Leader = Down, ""
	if status.judge(s); status.Health != Degraded {
		t.Errorf("it is %s", status.Health)
	}
}

func TestANodeMayBeStoppedOnlyAsPartOfAMinority(t *testing.T) {
	for _, c := range []struct {
		replicas           int
		zones, down, wrong string
	}{
		{3, "abc", "", ""},
		{1, "a", "", "catalog would lose its quorum"},
		{3, "abc", "n2", "too few nodes would be left"},
		{3, "abcabc", "n4", ""}, // its own zone
		{3, "abcabc", "n5", "a pack may have no copy but on n1 and n5"},
		{3, "------", "n4", "a pack may have no copy but on n1 and n4"},
		{5, "abcde", "n2", ""},
		{5, "abcde", "n2 n3", "shard-1 would lose its quorum"},
	} {
		state := zoned(c.replicas, c.zones)
		got := strings.Join(found(state, strings.Fields(c.down)...).objections(state, state.Nodes[1]), "; ")
		if !strings.Contains(got, c.wrong) || (got == "") != (c.wrong == "") {
			t.Errorf("%+v gave %q", c, got)
		}
	}
}

func TestAVoterOnANodeThatIsGoingIsNotOneToSpare(t *testing.T) {
	state := zoned(3, "abcabc")
	for id := range cluster.NodeID(3) {
		editNode(state, id+1, func(n *cluster.Node) { n.Roles = cluster.RoleRefs })
	}
	for second, counts := range map[string]bool{"ready": true, "rebuilding": true, "stopping": false, "cut off": false} {
		status := found(state)
		status.Nodes[1].State = second
		if got := status.objections(state, state.Nodes[1]); (got == nil) != counts {
			t.Errorf("with n2 %s, the objections to stopping n1 are %q", second, got)
		}
		if got := status.objections(state, state.Nodes[2]); got != nil {
			t.Errorf("with n2 %s, the objections to stopping it are %q", second, got)
		}
	}
}

func TestARedundancyCheckIsNotFencedWhileANodeMayPlacePacksByAnOlderTopology(t *testing.T) {
	nodes := startCluster(t, 4)
	n, outdated := nodes[0], nodes[3]
	outdated.stop()
	must(0, n.Update(t.Context(), func(s *cluster.State) error {
		s.Shards[1] = cluster.Shard{ID: 1}
		editNode(s, 1, func(n *cluster.Node) { n.Zone = "new" })
		return nil
	}))
	c := &controller{Agent: n.Agent, storage: Storage{Fence: func(context.Context, cluster.Epoch) error { return nil }}}
	fenced := func() bool {
		check := n.State().Redundancy
		return c.fenceCheck(t.Context(), &check) == nil && n.State().Redundancy.Fence != 0
	}
	if n.State().Redundancy.Done() || fenced() {
		t.Fatalf("with a node yet to hear of a new zone, the redundancy check is %+v", n.State().Redundancy)
	}
	outdated.start()
	grouptest.Await(t, "the fence", fenced)
}

func TestAStartingNodeWaitsForEveryReadyPeerToFindItsNewAddress(t *testing.T) {
	nodes := startCluster(t, 3)
	self, _ := nodes[0].Self()
	watch := &reach{Agent: nodes[0].Agent}
	unable := func() []string { return watch.cannotCall(t.Context(), nodes[0].State(), self) }
	answer := func(result callBackResult) {
		rpc.HandleJSON(nodes[2].cfg.Server, methodCallBack, func(context.Context, cluster.NodeID) (callBackResult, error) {
			return result, nil
		})
	}
	answer(callBackResult{Ready: true})
	grouptest.Await(t, "one peer to object", func() bool { return slices.Equal(unable(), []string{"n2"}) })
	answer(callBackResult{Ready: true, Reached: true})
	grouptest.Await(t, "none to", func() bool { return unable() == nil && watch.peer != 0 })

	// From then on, one bad link does not take it out of the load balancer.
	answer(callBackResult{Ready: true})
	grouptest.Await(t, "another peer to call", func() bool { return unable() == nil })
}

func TestAGroupWithNoVoterToSpareAndNoneAbsentIsDescribedInFull(t *testing.T) {
	state := zoned(3, "abc")
	status := found(state, "n3")
	for _, group := range status.Groups {
		i := slices.IndexFunc(group.Members, func(m MemberStatus) bool { return m.Node == "n3" })
		group.Members[i].Voter = false // as after a recovery
	}
	status.Advice = nil
	status.judge(state)
	if advice := strings.Join(status.Advice, " "); !strings.Contains(advice, "replacement of n3.") || strings.Contains(advice, "spread") {
		t.Errorf("the advice is %q", advice)
	}
}

func TestANodeThatMissesItsOwnRemovalIsNotReady(t *testing.T) {
	nodes := startCluster(t, 4)
	removed := nodes[3]
	self, _ := removed.Self()
	for _, n := range nodes[:3] {
		n.cfg.Server.Handle(methodCopy, func(context.Context, []byte) ([]byte, error) { return nil, ErrUnavailable })
		rpc.HandleJSON(n.cfg.Server, methodFollow, func(ctx context.Context, q question) (answer, error) {
			got, err := n.leader.follow(ctx, q)
			if q.Addr != removed.addr {
				return got, err
			}
			return answer{}, ErrUnavailable
		})
	}
	remove := func(s *cluster.State) error {
		forget(s, self)
		return nil
	}
	must(0, nodes[0].PutCredential(t.Context(), token("ends the polls under way")))
	// A poll that the first handler answers late would bring the removal too.
	grouptest.Await(t, "it to be refused", func() bool { return !removed.follower.following.Load() })
	must(0, nodes[0].Update(t.Context(), remove))
	watch := &reach{Agent: removed.Agent}
	grouptest.Await(t, "it to notice", func() bool { return strings.Contains(watch.check(t.Context()), "catalog group") })
}

func TestANodeMayNotBeStoppedIfThoseLeftCannotCallEachOther(t *testing.T) {
	nodes := startCluster(t, 3)
	unreached, _ := nodes[2].Self()
	canStop := func(name string) error {
		each(nodes, func(n *testNode) { n.reach.trouble.Store(new("")) }) // With no shard, none would stay ready.
		return nodes[0].CanStop(t.Context(), name)
	}
	rpc.HandleJSON(nodes[1].cfg.Server, methodCallBack, func(_ context.Context, id cluster.NodeID) (callBackResult, error) {
		return callBackResult{Ready: true, Reached: id != unreached.ID}, nil
	})
	grouptest.Await(t, "an objection", func() bool {
		err := canStop("n0")
		return err != nil && strings.Contains(err.Error(), "n1 cannot call n2")
	})
	grouptest.Await(t, "leave to stop one end of the link", func() bool { return canStop("n2") == nil })
}

func TestANodeMayNotBeStoppedIfAGatewayCannotCallOneThatIsLeft(t *testing.T) {
	nodes := startCluster(t, 4)
	gateway, _ := nodes[3].Self()
	unreached, _ := nodes[2].Self()
	if err := nodes[0].Update(t.Context(), func(s *cluster.State) error {
		editNode(s, gateway.ID, func(n *cluster.Node) { n.Roles = cluster.RoleGateway })
		var members []cluster.NodeID
		for _, n := range membersOf(s, etcdgroup.Catalog) {
			members = append(members, n.ID)
		}
		s.Shards[1] = cluster.Shard{ID: 1, Members: members}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	for _, n := range nodes[:3] {
		grouptest.Await(t, "the shard to be planned", func() bool { return len(n.State().Shards) > 0 })
		n.cfg.Host.Run(1)
	}
	rpc.HandleJSON(nodes[3].cfg.Server, methodCallBack, func(_ context.Context, id cluster.NodeID) (callBackResult, error) {
		return callBackResult{Ready: true, Reached: id != unreached.ID}, nil
	})
	canStop := func(name string) error {
		each(nodes, func(n *testNode) { n.reach.trouble.Store(new("")) })
		return nodes[0].CanStop(t.Context(), name)
	}
	grouptest.Await(t, "leave to stop the end of the link", func() bool { return canStop("n2") == nil })
	grouptest.Await(t, "an objection", func() bool {
		err := canStop("n1")
		return err != nil && strings.Contains(err.Error(), "n3 cannot call n2")
	})
}

func TestStatusTriesTheLinksThatAGatewayHasFoundCut(t *testing.T) {
	nodes := startCluster(t, 4)
	gateway, _ := nodes[3].Self()
	unreached, _ := nodes[2].Self()
	var cut atomic.Bool
	rpc.HandleJSON(nodes[3].cfg.Server, methodPing, func(context.Context, struct{}) (pong, error) {
		return pong{Ready: true, Unreached: []cluster.NodeID{unreached.ID}}, nil
	})
	rpc.HandleJSON(nodes[3].cfg.Server, methodCallBack, func(context.Context, cluster.NodeID) (callBackResult, error) {
		return callBackResult{Ready: true, Reached: !cut.Load()}, nil
	})
	for _, want := range []bool{true, false} {
		cut.Store(want)
		grouptest.Await(t, "the link to be judged", func() bool {
			each(nodes, func(n *testNode) { n.reach.trouble.Store(new("")) })
			status := nodes[0].Status(t.Context())
			found := slices.ContainsFunc(status.cuts, func(l link) bool { return l.from.ID == gateway.ID && l.to.ID == unreached.ID })
			return status.Nodes[2].serves() && status.Nodes[3].serves() && found == want
		})
	}
}

func TestAGatewayNamesTheNodesThatItHasFailedToCall(t *testing.T) {
	nodes := startCluster(t, 4)
	gone, _ := nodes[3].Self()
	must(0, nodes[0].Update(t.Context(), func(s *cluster.State) error {
		self, _ := nodeNamed(s, "n0")
		editNode(s, self.ID, func(n *cluster.Node) { n.Roles |= cluster.RoleGateway })
		return nil
	}))
	nodes[3].stop()
	grouptest.Await(t, "the node to be named", func() bool {
		nodes[0].ping(t.Context(), gone)
		reply, _ := nodes[0].pong(t.Context(), struct{}{})
		return slices.Equal(reply.Unreached, []cluster.NodeID{gone.ID})
	})
}

func TestAClusterWithACutLinkIsNotHealthy(t *testing.T) {
	state := zoned(3, "abc")
	status := found(state)
	if status.Health != Healthy {
		t.Fatalf("at first it is %s: %q", status.Health, status.Advice)
	}
	status.cuts = []link{{state.Nodes[2], state.Nodes[3]}}
	if status.judge(state); status.Health != Degraded {
		t.Errorf("it is %s: %q", status.Health, status.Advice)
	}
}

func TestTheEssentialsNameNoRepositoryRefOrBucket(t *testing.T) {
	s := zoned(3, "abc")
	s.Bucket, s.Clashes = "s3://private", []cluster.Clash{{Repo: "private", Ref: "refs/heads/private"}}
	status := found(s, "n3")
	var answer pong
	answer.Store.BucketProblem = "s3://private refuses"
	answer.Store.Failing = []background.Failure{{Task: "compact", Subject: "refs/heads/private"}}
	status.addStores(s, sortedNodes(s), []*pong{&answer})
	if whole := strings.Join(status.Advice, "\n"); strings.Count(whole, "private") < 4 {
		t.Errorf("the whole advice is %s", whole)
	}
	if told := string(must(json.Marshal(status.Essentials()))); strings.Contains(told, "private") || !strings.Contains(told, "Do not stop") {
		t.Errorf("the essentials are %s", told)
	}
}

func TestANodeThatRefusesLargePacksIsNotCountedOn(t *testing.T) {
	state := zoned(3, "abc")
	for room, counts := range map[int64]bool{1 << 30: true, 1 << 20: false} {
		status, disk := found(state), cluster.DiskUsage{DiskBytes: 1 << 40}
		disk.FreeBytes = room - disk.Room()
		status.Nodes[2].Disk, status.Health = &disk, Healthy
		status.checkNodes(state)
		if got := status.objections(state, state.Nodes[1]); (got == nil) != counts || (status.Health == Healthy) != counts {
			t.Errorf("with %d bytes of room on n3, the cluster is %v, and the objections to stopping n1 are %q", room, status.Health, got)
		}
	}
}

func TestTheLastWorkerThatIsUpMayNotBeStopped(t *testing.T) {
	state := zoned(3, "abc")
	grow(state, "ab")
	for _, id := range []cluster.NodeID{1, 2, 3} {
		editNode(state, id, func(n *cluster.Node) { n.Roles &^= cluster.RoleWorker })
	}
	for _, id := range []cluster.NodeID{4, 5} {
		editNode(state, id, func(n *cluster.Node) { n.Roles = cluster.RoleWorker })
	}
	for down, want := range map[string]string{"": "", "n5": "no other worker is ready"} {
		if got := strings.Join(found(state, down).objections(state, state.Nodes[4]), "; "); got != want {
			t.Errorf("with %q down, the objections are %q", down, got)
		}
	}
}

func TestAClusterIsRepairingWhileATableIsBuilt(t *testing.T) {
	s := zoned(3, "abc")
	status := found(s)
	status.addStores(s, sortedNodes(s), []*pong{{Store: StoreReport{Reindexing: 1}}, {}, {}})
	if status.Health != Repairing {
		t.Errorf("it is %s: %q", status.Health, status.Advice)
	}
}
