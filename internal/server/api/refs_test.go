package api

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/cache"
	"coppice.dev/coppice/internal/store/refstore"
)

// refsWithALocalCopy is the ref store as a member of the shard sees it.
type refsWithALocalCopy struct{ refstore.Store }

func (s refsWithALocalCopy) ReadLocal(key refstore.Key) (refstore.Entry, bool) {
	e := s.Read(context.Background(), refstore.Query{Key: key})[0].Entry
	e.Key = key
	return e, true
}

func TestCommitsThatTheCacheNeverHeardOfAreStillInTheRepository(t *testing.T) {
	const topic = "refs/heads/topic"
	// pushTwo leaves topic at the second of two new commits.
	pushTwo := func(t *testing.T, cutOff bool) (n *node, first, second object.ID, pack []byte) {
		n = start(t, nil)
		n.Catalog.Update(t.Context(), func(s *cluster.State) error { s.Grace = time.Hour; return nil })
		n.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error { r.Listing.Limit = 1; return nil }) // as if large
		c := n.Cluster
		first = n.Client.Commit(pushtest.Files{"a": "1"}, n.First)
		second = n.Client.Commit(pushtest.Files{"a": "2"}, first)
		pack = n.Client.Pack(second, n.First)

		other := c.Gateway(refsWithALocalCopy{c.Refs}, c.Packs)
		if cutOff {
			other.Store.Cache = cache.NewMemory()
		}
		if err := other.Try(topic, second, pack); c.Record(topic).Tip != second {
			c.Push(topic, second, pack) // It is right too if the ref has not moved.
		} else if err != nil && !errors.Is(err, refstore.ErrUnknown) {
			t.Fatal(err)
		}
		return n, first, second, pack
	}
	for _, cutOff := range []bool{false, true} {
		t.Run(fmt.Sprint("RestoreTheBranch/cutOff=", cutOff), func(t *testing.T) {
			// A second `git push` is shown the new tip, says "Everything up-to-date", and sends no command.
			n, _, second, _ := pushTwo(t, cutOff)
			n.want(200, n.admin, "DELETE", "/repos/demo/"+topic+"?old="+second.String(), nil, nil)
			n.want(200, n.admin, "POST", "/repos/demo/restore", Restore{Ref: topic}, nil)
		})
		t.Run(fmt.Sprint("TagTheFirstCommit/cutOff=", cutOff), func(t *testing.T) {
			n, first, second, pack := pushTwo(t, cutOff)
			replay := n.Cluster.Request(topic, object.ID{}, second, pack)
			if err := n.Cluster.Pusher.Push(t.Context(), replay)[0].Err; err != nil {
				t.Fatal(err)
			}
			n.want(200, n.Token(auth.Write), "PUT", "/repos/demo/refs/tags/tested", Swap{New: first}, nil)
		})
	}
}

func TestARepeatedRestoreDropsNoLaterPushOnceNoPinIsLeft(t *testing.T) {
	n := start(t, nil)
	asked := Restore{Ref: topicRef, To: n.First}
	n.want(200, n.admin, "POST", "/repos/demo/restore", asked, nil)
	later := n.commit(topicRef, n.First, writing("a", "1")).Commit
	if n.want(409, n.admin, "POST", "/repos/demo/restore", asked, nil); n.Cluster.Record(topicRef).Tip != later {
		t.Error("the later push is gone")
	}
}
