package api

import (
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/cluster/rpc"
	"coppice.dev/coppice/internal/cluster/rpc/rpctest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/knownbug"
)

// deleteTwice deletes a branch while a clock is far ahead, and again, at another commit, once that is mended.
func deleteTwice(t *testing.T) (n *node, last object.ID) {
	n = start(t, nil)
	n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = time.Hour; return nil })
	for _, ahead := range []time.Duration{24 * time.Hour, 0} {
		n.want(200, n.admin, "PUT", "/repos/demo/"+topicRef, Swap{New: n.First}, nil)
		last = n.commit(topicRef, n.First, writing("a", ahead.String())).Commit
		clock.Suppose(0, ahead, func() { n.want(200, n.admin, "DELETE", "/repos/demo/"+topicRef+"?old="+last.String(), nil, nil) })
	}
	return n, last
}

func TestARestoreDoesNotGoByAStampThatIsYetToCome(t *testing.T) {
	n, last := deleteTwice(t)
	n.want(409, n.admin, "POST", "/repos/demo/restore", Restore{Ref: topicRef}, nil)
	if n.want(200, n.admin, "POST", "/repos/demo/restore", Restore{Ref: topicRef, To: last}, nil); n.Cluster.Record(topicRef).Tip != last {
		t.Error("the commit that was named is not restored")
	}
}

func TestARestoreUndoesTheLastDeletionOnceAWrongStampHasCome(t *testing.T) {
	knownbug.Expect(t, "wrong-clock-disorders-a-refs-history", "an earlier deletion was undone")
	n, last := deleteTwice(t)
	n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = 48 * time.Hour; return nil })
	clock.Suppose(25*time.Hour, 25*time.Hour, func() { n.want(200, n.admin, "POST", "/repos/demo/restore", Restore{Ref: topicRef}, nil) })
	if n.Cluster.Record(topicRef).Tip != last {
		t.Error("an earlier deletion was undone")
	}
}

type unheardCluster struct{}

func (unheardCluster) State() *cluster.State { return &cluster.State{Replicas: 3, Epoch: 1} }

func TestARepositoryIsNotDeletedByAClockThatNoOneHasChecked(t *testing.T) {
	n, creds := start(t, nil), rpctest.Credentials(t)
	server := rpc.NewServer(creds)
	calls := rpc.NewClient(creds, "self", server)
	defer calls.Close()
	clock.Suppose(0, 0, func() { // That puts the usual clock back afterwards.
		clock.Start("self", unheardCluster{}, calls, server)
		n.want(503, n.admin, "DELETE", "/repos/demo", nil, nil)
	})
	n.want(200, n.admin, "DELETE", "/repos/demo", nil, nil)
}
