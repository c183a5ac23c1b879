package etcdgroup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"coppice.dev/coppice/internal/cluster/etcdgroup"
	"coppice.dev/coppice/internal/cluster/etcdgroup/grouptest"
)

// link pauses or resumes one member's traffic with another. etcd's CutPeer panics if a member that once
// joined is stopped while it is cut.
func link(from, to etcdgroup.Internals, do func(rafthttp.Pausable)) {
	if peer, ok := from.Transport.Get(to.MemberID()).(rafthttp.Pausable); ok {
		do(peer)
	}
}

// The largest minority is cut off, and one of it is replaced without knowing. Then B loses its disk, is
// admitted, and hears only from that minority. With B's vote they would be a quorum of the old membership.
// Of five, the candidate may be a member still, so it would not do for B to ignore former members.
func TestAWipedMemberDoesNotElectThoseWhoMissedAReplacement(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			s := begin(t, size)
			leader := s.Leader()
			b := (leader + 1) % size
			var stale, current []etcdgroup.Internals
			for i := range size {
				s.AwaitServing(i)
				n := s.Nodes[(b+1+i)%size]
				if i < size/2 {
					stale = append(stale, n.Member.Server().InternalsForTest())
					n.Client.Close()
				} else {
					current = append(current, n.Member.Server().InternalsForTest())
				}
			}
			for _, outside := range stale {
				for _, inside := range current {
					link(inside, outside, rafthttp.Pausable.Pause)
					outside.Transport.RemovePeer(inside.MemberID())
				}
			}
			d := s.Replace((b + 1) % size)
			s.AwaitServing(d)
			current = append(current, s.etcd(d))
			for _, outside := range stale {
				link(current[len(current)-1], outside, rafthttp.Pausable.Pause)
			}
			grouptest.Await(t, "the replacement", func() bool {
				return !slices.ContainsFunc(current, func(server etcdgroup.Internals) bool {
					return server.Cluster().Member(stale[0].MemberID()) != nil
				})
			})
			s.write(3)

			wiped := s.etcd(b)
			s.Stop(b)
			s.wipe(b)
			current = slices.DeleteFunc(current, func(server etcdgroup.Internals) bool { return server == wiped })
			for _, inside := range current {
				link(inside, wiped, rafthttp.Pausable.Pause)
			}
			s.Launch(b)
			grouptest.Await(t, "the admission", func() bool {
				return s.reports(b)[s.Nodes[b].Addr].Phase == etcdgroup.CatchingUp
			})
			if known := s.reports(b)[s.Nodes[b].Addr].Membership; known.Applied == 0 {
				t.Errorf("the others would prefer any former member's membership to B's, %+v", known)
			}
			for _, outside := range stale {
				outside.Transport.AddPeer(wiped.MemberID(), []string{"https://" + s.Nodes[b].Addr})
			}
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				for _, outside := range stale {
					if outside.Leader() == outside.MemberID() {
						t.Fatal("a member that lacks acknowledged writes was elected")
					}
				}
			}
			for _, inside := range current {
				link(inside, wiped, rafthttp.Pausable.Resume)
			}
			s.check(b)
		})
	}
}
