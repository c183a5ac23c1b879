package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// slowHome is a ref store in which one shard of two, while it is slow, merges one set at a time.
type slowHome struct {
	refstore.Store
	parity cluster.Slot

	mu             sync.Mutex
	each           time.Duration
	freeAt         time.Time
	waiting, peak  int
	becomesHealthy chan struct{}
}

func (s *slowHome) Merge(ctx context.Context, merges ...refstore.Merge) []refstore.Merged {
	if slices.ContainsFunc(merges, func(m refstore.Merge) bool { return m.Family.Slot()%2 == s.parity }) {
		select {
		case <-time.After(s.count(+1)):
		case <-s.becomesHealthy:
		}
		s.count(-1)
	}
	return s.Store.Merge(ctx, merges...)
}

// count returns how long the last merge in the queue must wait.
func (s *slowHome) count(merges int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting += merges
	s.peak = max(s.peak, s.waiting)
	s.freeAt = time.Now().Add(max(time.Until(s.freeAt), 0) + s.each*time.Duration(max(merges, 0)))
	return time.Until(s.freeAt)
}

func (s *slowHome) lateShards() []cluster.ShardID {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.each*time.Duration(s.waiting) > timeouts.Stall {
		return []cluster.ShardID{2}
	}
	return nil
}

// fetchByName makes the first two requests of such a fetch, and says how they went.
func (s *site) fetchByName(user, branch string) string {
	body := "0014command=ls-refs\n0001"
	for _, form := range []string{"%s", "refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD"} {
		line := "ref-prefix " + fmt.Sprintf(form, branch) + "\n"
		body += fmt.Sprintf("%04x%s", len(line)+4, line)
	}
	began := time.Now()
	if status, _ := s.do(user, s.writer, advertiseFetch, nil, "Git-Protocol", "version=2"); status == http.StatusTooManyRequests {
		return "shed"
	}
	switch _, text := s.do(user, s.writer, uploadPack, strings.NewReader(body+"0000"), "Git-Protocol", "version=2"); {
	case !strings.Contains(text, "refs/heads/"+branch):
		return "refused later"
	case time.Since(began) > 10*time.Second:
		return "too late"
	case time.Since(began) > 0:
		return "late"
	}
	return "prompt"
}

func TestASlowHomeShedsItsOwnUsersAtTheirFirstRequestAndIsSoonAsBefore(t *testing.T) {
	const rate, slowRate = 160, 40
	trunkParity := refstore.Key{Repo: 1, Name: pushtest.Trunk}.Slot() % 2
	home := &slowHome{parity: trunkParity ^ 1}
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		home.Store, home.becomesHealthy = c.Refs, make(chan struct{})
		return c.Gateway(home, c.Packs)
	}, func(t *testing.T, s *site) {
		tip := s.withUnlistedBranch()
		var branch string // It is on the healthy shard.
		for i := 0; branch == "" || (refstore.Key{Repo: 1, Name: "refs/heads/" + branch}).Slot()%2 != trunkParity; i++ {
			branch = fmt.Sprint("agents/b", i)
		}
		s.Cluster.Push("refs/heads/"+branch, tip, s.Client.Pack(tip, s.First))
		s.splitInTwo(trunkParity)
		s.LateShards, home.each = home.lateShards, time.Second/slowRate

		type outcomes struct{ slowHome, otherHome map[string]int }
		var mu sync.Mutex
		var crowd sync.WaitGroup
		users := 0
		load := func(seconds int) outcomes {
			o := outcomes{map[string]int{}, map[string]int{}}
			for range seconds * rate {
				users++
				user, counts := fmt.Sprint(users), o.otherHome
				if (owners.Namer{Repo: 1, User: user}).HomeSlots(new(cluster.Rows))[0]%2 == home.parity {
					counts = o.slowHome
				}
				crowd.Go(func() {
					outcome := s.fetchByName(user, branch)
					mu.Lock()
					defer mu.Unlock()
					counts[outcome]++
				})
				time.Sleep(time.Second / rate)
			}
			return o
		}
		onset := load(20)
		steady := load(10)
		close(home.becomesHealthy)
		load(3)
		after := load(1)
		crowd.Wait()

		t.Logf("at first %v, then %v, and afterwards %v; %d merges waited at once", onset, steady, after, home.peak)
		if len(onset.otherHome) != 1 || len(steady.otherHome) != 1 || steady.otherHome["prompt"] == 0 {
			t.Error("users of the other shard were held up")
		}
		if onset.slowHome["refused later"]+steady.slowHome["refused later"] > 0 || steady.slowHome["shed"] == 0 {
			t.Error("commands were not refused at their first request")
		}
		if steady.slowHome["late"] < 10*slowRate*9/10 || steady.slowHome["too late"] > 0 {
			t.Error("the slow shard worked for clients that would have left")
		}
		if len(after.slowHome) != 1 || after.slowHome["prompt"] == 0 {
			t.Error("the overload outlasted its cause")
		}
	})
}
