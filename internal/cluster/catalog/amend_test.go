package catalog

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"unicode"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

func TestJoinsRenewalsAndAttestationsThatWaitTogetherTakeOneChange(t *testing.T) {
	const ofEach, bucket = 20, "s3://packs"
	nodes := startCluster(t, 3)
	must(0, nodes[0].Update(t.Context(), func(s *cluster.State) error {
		s.Shards[1], s.Bucket = cluster.Shard{ID: 1}, bucket
		s.BeginRedundancyCheck()
		return nil
	}))
	before := nodes[0].State()
	var resumes []func()
	for _, n := range nodes {
		resumes = append(resumes, n.amendments.Pause())
	}
	var asking sync.WaitGroup
	for i := range ofEach {
		word := cluster.Attestation{Since: before.Redundancy.Since}
		word.Slots.Add(cluster.Slot(i))
		joiner := cluster.Node{Name: fmt.Sprint("new", i), Addr: grouptest.Listen(t).Addr().String(), Dead: true}
		for _, a := range []amendment{{Enrol: &enrolment{Self: joiner}}, {Attest: &word}, {RenewBucket: bucket}} {
			asking.Go(func() {
				if _, err := nodes[i%len(nodes)].amend(t.Context(), a); err != nil {
					t.Error(err)
				}
			})
		}
	}
	grouptest.Await(t, "all to wait", func() bool {
		return nodes[0].amendments.Backlog()+nodes[1].amendments.Backlog()+nodes[2].amendments.Backlog() >= 3*ofEach
	})
	for _, resume := range resumes {
		resume()
	}
	asking.Wait()
	must(0, nodes[0].Sync(t.Context()))
	s := nodes[0].State()
	if len(s.Nodes) != len(nodes)+ofEach || s.Redundancy.Pending.Len() != cluster.Slots-ofEach || s.BucketSerial == 0 {
		t.Errorf("there are %d nodes, %d slots pending, and the serial number is %d", len(s.Nodes), s.Redundancy.Pending.Len(), s.BucketSerial)
	}
	if changes := s.Revision - before.Revision; changes > 5 { // A renewal that is sent again, after an election, takes one more.
		t.Errorf("they took %d changes", changes)
	}
}

func TestUploadsCostTheLeaderAHundredPollsASecondOrOneForEachNode(t *testing.T) {
	for _, nodes := range []int{3, 24, 216, 1000} {
		if polls := float64(nodes) / (amendment{RenewBucket: "s3://packs"}).spacing(nodes).Seconds(); int(polls) > max(100, nodes) {
			t.Errorf("%d nodes poll %.0f times a second", nodes, polls)
		}
	}
}

func TestTheSerialNumberOfABucketThatHasMovedIsNotRaised(t *testing.T) {
	c := NewMemory(cluster.State{Settings: cluster.Settings{Bucket: "s3://new"}})
	if _, err := c.RaiseBucketSerial(t.Context(), "s3://old"); !errors.Is(err, errNotAmended) || c.State().BucketSerial != 0 {
		t.Errorf("it is %d, after %v", c.State().BucketSerial, err)
	}
}

func TestOnlyAChangeThatAsksMoreOfPacksOrTakesANodeAwayBeginsARedundancyCheck(t *testing.T) {
	// A letter is a node's zone, and a capital one is leaving.
	nodesOf := func(zones string) map[cluster.NodeID]cluster.Node {
		nodes := map[cluster.NodeID]cluster.Node{}
		for i, zone := range zones {
			id := cluster.NodeID(i + 1)
			nodes[id] = cluster.Node{ID: id, Zone: string(unicode.ToLower(zone)), Leaving: unicode.IsUpper(zone), Roles: cluster.RolePacks}
		}
		return nodes
	}
	for change, begins := range map[[2]string]bool{
		{"abc", "abcabc"}: false, {"abc", "abcd"}: false, {"aaa", "aaab"}: false, {"abcA", "abc"}: false,
		{"aaab", "aaabc"}: true, {"aa", "aaa"}: true, {"abca", "abcA"}: true, {"abcA", "abca"}: true,
		{"abca", "abc"}: true, {"abca", "abcb"}: true,
	} {
		c := NewMemory(cluster.State{Replicas: 3, Nodes: nodesOf(change[0]), Shards: map[cluster.ShardID]cluster.Shard{1: {ID: 1}}})
		must(0, c.Update(t.Context(), func(s *cluster.State) error { s.Nodes = nodesOf(change[1]); return nil }))
		if began := !c.State().Redundancy.Done(); began != begins {
			t.Errorf("that %v began a check is %v", change, began)
		}
	}
}
