package gateway_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/timeouts"
)

// drip sends a byte every few seconds, and returns what it was told and how long it lasted.
func drip(conn net.Conn, data []byte) (string, time.Duration) {
	defer conn.Close()
	start := time.Now()
	go func() {
		for i := range data {
			if _, err := conn.Write(data[i : i+1]); err != nil {
				return
			}
			time.Sleep(3 * time.Second)
		}
	}()
	text, _ := io.ReadAll(conn)
	return string(text), time.Since(start)
}

func TestSlowLorisIsCutOffAndHoldsUpNoOne(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		body := s.pushOf("refs/heads/topic", object.ID{}, "slow")
		var lorises sync.WaitGroup
		attack := func(name, want string, within time.Duration, open func() net.Conn, data []byte) {
			for range 600 { // more than a node has permits
				lorises.Go(func() {
					if text, took := drip(open(), data); !t.Failed() && (!strings.Contains(text, want) || took > within) {
						t.Errorf("%s lasted %v, and was told %q", name, took, text)
					}
				})
			}
		}
		attack("a slow header", "", 10*time.Second, s.dial, []byte("GET /"+strings.Repeat("x", 1000)))
		attack("a slow body without a token", "401", time.Minute, func() net.Conn {
			conn := s.dial()
			io.WriteString(conn, "POST "+receivePack+" HTTP/1.1\r\nHost: x\r\nContent-Length: 9999\r\n\r\n")
			return conn
		}, body)
		attack("a slow push", "stalled", time.Minute, func() net.Conn {
			return s.open(receivePack, "Content-Length: 1000000")
		}, body)
		chunked := s.pushOf("refs/heads/chunked", object.ID{}, "slow")
		attack("a slow chunked push", "(request ", 2*time.Minute, func() net.Conn {
			conn := s.open(receivePack, "Transfer-Encoding: chunked")
			fmt.Fprintf(conn, "%x\r\n%s\r\n40\r\n", len(chunked)-64, chunked[:len(chunked)-64])
			return conn
		}, chunked[len(chunked)-64:])

		time.Sleep(5 * time.Second)
		s.servesAtOnce("refs/heads/topic")
		lorises.Wait()
	})
}

// A push that only deletes has no pack, and takes the permits of a short request. Its body may go on all the same.
func TestADrippingDeletionKeepsNoPermitAndEndsWithItsCredential(t *testing.T) {
	for _, ref := range []func(i int) string{
		func(int) string { return pushtest.Trunk },
		func(int) string { return "refs/for/main" },
		func(i int) string { return fmt.Sprint("refs/heads/agents/", i) }, // more than a node has permits
	} {
		onSite(t, func(t *testing.T, s *site) {
			var ids []string
			var dripping atomic.Int64
			ctx, leave := context.WithCancel(t.Context())
			defer leave()
			for range 3 {
				token := s.Token(auth.Write, func(c *auth.Credential) { ids = append(ids, c.ID) })
				for range 400 {
					request := protocol.PushRequest{
						Updates:      []protocol.Update{{Ref: ref(int(dripping.Add(1))), Old: object.ID{1}}},
						Capabilities: protocol.Capabilities{"report-status", "side-band-64k", "push-options"},
					}
					if request.Updates[0].Ref == "refs/for/main" {
						request.Options = []string{"merge", "squash"} // It is refused before the queue sees it.
					}
					in, out := io.Pipe()
					go func() {
						defer out.Close()
						w := protocol.NewWriter(out)
						request.Write(w)
						for err := w.Send(); err == nil && ctx.Err() == nil; _, err = out.Write(make([]byte, 8<<10)) {
							time.Sleep(5 * time.Second)
						}
					}()
					go func() {
						s.push("dripper", token, in)
						dripping.Add(-1)
					}()
				}
			}
			time.Sleep(7 * time.Second) // Any that got no permit have been refused by now.
			s.servesAtOnce("refs/heads/topic")
			s.servesAtOnce("refs/for/main")
			next := s.pushOf(pushtest.Trunk, s.Cluster.Record(pushtest.Trunk).Tip, "bystander")
			if outcome := s.push("bystander", s.writer, bytes.NewReader(next)); outcome != "ok" || dripping.Load() != 1200 {
				t.Errorf("beside %d dripping requests, a push to trunk got %q", dripping.Load(), outcome)
			}

			for _, id := range ids {
				s.Catalog.DeleteCredential(t.Context(), id)
			}
			time.Sleep(10 * time.Second)
			if left := dripping.Load(); left > 0 {
				t.Errorf("%d requests outlived their tokens", left)
			}
		})
	}
}

func TestStrangerWhoDoesNotReadIsCutOff(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		for _, path := range []string{"/nothing", "/-/packs/forged", advertiseFetch} {
			conn := s.dial()
			io.WriteString(conn, "GET "+path+" HTTP/1.1\r\nHost: x\r\n\r\n")
			time.Sleep(time.Minute)
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				t.Errorf("the answer to %s was still waiting", path)
			}
			conn.Close()
		}
	})
}

func TestSlowButSteadyUploadLands(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		noise := make([]byte, 2<<20)
		rand.Read(noise)
		body := bytes.NewBuffer(s.pushOf("refs/heads/big", object.ID{}, string(noise)))
		in, out := io.Pipe()
		go func() {
			for body.Len() > 0 {
				time.Sleep(10 * time.Second)
				out.Write(body.Next(20 << 10))
			}
			out.Close()
		}()
		if outcome := s.push("modem", s.writer, in); outcome != "ok" {
			t.Error(outcome)
		}
	})
}

func TestClientsThatDoNotReadHoldUpNoOne(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const listing = "0014command=ls-refs\n00010000"
		var conns []net.Conn
		for range 600 {
			conn := s.open(uploadPack, fmt.Sprint("Content-Length: ", len(listing)))
			io.WriteString(conn, listing)
			conns = append(conns, conn)
		}
		synctest.Wait()
		s.servesAtOnce("refs/heads/topic")
		time.Sleep(3 * time.Minute)
		if text, _ := io.ReadAll(conns[0]); len(text) > 0 {
			t.Errorf("the server waited for ever to say %q", text)
		}
	})
}

// fillAdvertisement makes so many listed refs, with such long names, that a push's advertisement is a long answer.
func (s *site) fillAdvertisement() {
	updates := make([]protocol.Update, 512)
	for i := range updates {
		updates[i].Ref = fmt.Sprintf("refs/heads/%0240d/%0240d", 0, i)
	}
	if outcome := s.push("busy", s.writer, bytes.NewReader(s.pushOfAll("busy", updates...))); outcome != "ok" {
		s.t.Fatal(outcome)
	}
}

func TestALongPushWaitsBehindNoDownload(t *testing.T) {
	pushLongAfter(t, (*gateway.Gateway).FillDownloads)
}

func TestTwoCallersWhoStallInLongPushesHoldUpNoOther(t *testing.T) {
	pushLongAfter(t, (*gateway.Gateway).FillLongPushes)
}

func pushLongAfter(t *testing.T, fill func(*gateway.Gateway, context.Context)) {
	onSite(t, func(t *testing.T, s *site) {
		s.fillAdvertisement()
		heavy := s.pushOf("refs/heads/heavy", object.ID{}, strings.Repeat("x", 20<<20)) // a short request, and long work
		fill(s.Gateway.Gateway, t.Context())
		start := time.Now()
		status, text := s.do("busy", s.writer, advertisePush, nil, "Accept-Encoding", "identity")
		if status != http.StatusOK || len(text) < 256<<10 || time.Since(start) > 0 {
			t.Errorf("the advertisement got %d and %d bytes, after %v", status, len(text), time.Since(start))
		}
		start = time.Now()
		if outcome := s.push("busy", s.writer, bytes.NewReader(heavy)); outcome != "ok" || time.Since(start) > 0 {
			t.Errorf("the push got %q after %v", outcome, time.Since(start))
		}
	})
}

// slowRefs takes as long over a read as delay says of its slowest key.
type slowRefs struct {
	refstore.Store
	delay *atomic.Pointer[func(refstore.Key) time.Duration]
}

func (s slowRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if delay := s.delay.Load(); delay != nil {
		var longest time.Duration
		for _, query := range queries {
			longest = max(longest, (*delay)(query.Key))
		}
		time.Sleep(longest)
	}
	return s.Store.Read(ctx, queries...)
}

func withSlowRefs(t *testing.T, delay func(refstore.Key) time.Duration, test func(*testing.T, *site)) {
	var current atomic.Pointer[func(refstore.Key) time.Duration]
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		return c.Gateway(slowRefs{c.Refs, &current}, c.Packs)
	}, func(t *testing.T, s *site) {
		current.Store(&delay)
		test(t, s)
	})
}

func TestContendingClientsAreToldToFetchSlowlyAndCostNoWrites(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		stale := s.pushOf(pushtest.Trunk, object.ID{1}, "stale")
		swaps, packs := s.Cluster.Refs.Counts().Swaps, s.Cluster.Packs.Counts().Commits
		var attempts atomic.Int64
		var contenders sync.WaitGroup
		end := time.Now().Add(10 * time.Second)
		for i := range 500 {
			contenders.Go(func() {
				for time.Now().Before(end) {
					start := time.Now()
					outcome := s.push(fmt.Sprint(i), s.writer, bytes.NewReader(stale))
					if attempts.Add(1) > 4000 || outcome != "fetch first" || time.Since(start) > 2*time.Second {
						t.Errorf("attempt %d got %q after %v", attempts.Load(), outcome, time.Since(start))
						return
					}
				}
			})
		}
		time.Sleep(5 * time.Second)
		if s.Cluster.Refs.Counts().Swaps != swaps || s.Cluster.Packs.Counts().Commits != packs {
			t.Error("losers wrote something")
		}
		s.servesAtOnce("refs/heads/topic")
		start := time.Now()
		outcome := s.push("winner", s.writer, bytes.NewReader(s.pushOf(pushtest.Trunk, s.First, "fresh")))
		if outcome != "ok" || time.Since(start) > 0 {
			t.Errorf("the winner got %q after %v", outcome, time.Since(start))
		}
		contenders.Wait()
	})
}

// slowQueueRefs is slow to read for the merge queue, which works for no one caller.
type slowQueueRefs struct {
	refstore.Store
	delay time.Duration
}

func (s slowQueueRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if budget.CallerOf(ctx).Credential == "" {
		time.Sleep(s.delay)
	}
	return s.Store.Read(ctx, queries...)
}

func TestPlainPushesThatWouldWinEveryRaceGiveWayToTheMergeQueue(t *testing.T) {
	const interval, changes = 100 * time.Millisecond, 20
	var direct *pushtest.Cluster
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		direct = c
		return c.Gateway(slowQueueRefs{c.Refs, 3 * interval}, c.Packs)
	}, func(t *testing.T, s *site) {
		start := time.Now()
		var landing sync.WaitGroup
		var answered atomic.Int64
		for i := range changes {
			tip := s.Client.Commit(pushtest.Files{fmt.Sprint("change", i): "1"}, s.First)
			body := bodyOf(s.Client.Pack(tip, s.First), protocol.Update{Ref: "refs/for/main", New: tip})
			landing.Go(func() {
				defer answered.Add(1)
				if outcome := s.push(fmt.Sprint(i), s.writer, body); outcome != "ok" || time.Since(start) > 10*time.Second {
					t.Errorf("change %d got %q after %v", i, outcome, time.Since(start))
				}
			})
		}
		// Each new commit has the files of the first, so the client need not have seen its parent.
		pushPlainly := func() string {
			old := direct.Record(pushtest.Trunk).Tip
			tip := s.Client.CommitTree(s.Client.Tree(pushtest.Files{"README": "hello"}), old)
			return s.push("plain", s.writer, bodyOf(s.Client.PackOf(tip), protocol.Update{Ref: pushtest.Trunk, Old: old, New: tip}))
		}
		for ; answered.Load() < changes; time.Sleep(interval) {
			if outcome := pushPlainly(); outcome != "ok" && outcome != "fetch first" {
				t.Errorf("a plain push got %q", outcome)
			}
		}
		landing.Wait()
		if start := time.Now(); pushPlainly() != "ok" || time.Since(start) > 0 {
			t.Error("plain pushes are still held back")
		}
	})
}

// Promise 5, by count: however many push to a hot ref, only a few of them work at once, and the rest hold no permit.
func TestAHotRefTakesOnlyAFewPermitsHoweverItIsPushedTo(t *testing.T) {
	const hot = "refs/heads/hot"
	for name, form := range map[string]struct {
		refs      func(own string) []protocol.Update
		mostAhead int64
	}{
		"alone": {func(string) []protocol.Update { return []protocol.Update{{Ref: hot}} }, 4},
		// The first of these cannot know which of its refs will be hot.
		"after a ref of one's own": {func(own string) []protocol.Update { return []protocol.Update{{Ref: own}, {Ref: hot}} }, 5},
		"after one that is named many times": {func(own string) []protocol.Update {
			return append(slices.Repeat([]protocol.Update{{Ref: own}}, 8), protocol.Update{Ref: hot})
		}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			var ahead atomic.Int64
			withSlowRefs(t, func(key refstore.Key) time.Duration {
				if key.Name != hot {
					return 0
				}
				ahead.Add(1)
				return time.Second
			}, func(t *testing.T, s *site) {
				tokens := []string{s.Token(auth.Write), s.Token(auth.Write), s.Token(auth.Write)}
				var contenders sync.WaitGroup
				for i := range 1500 { // more than a node has permits
					body := s.pushOfAll("contender", form.refs(fmt.Sprint("refs/heads/", i))...)
					contenders.Go(func() { s.push(fmt.Sprint(i), tokens[i%len(tokens)], bytes.NewReader(body)) })
				}
				synctest.Wait()
				if n := ahead.Load(); n == 0 || n > form.mostAhead {
					t.Errorf("%d pushes to the hot ref are ahead of a bystander's", n)
				}
				s.servesAtOnce("refs/heads/topic")
				two := s.pushOfAll("bystander", protocol.Update{Ref: "refs/heads/a"}, protocol.Update{Ref: "refs/heads/b"})
				if start := time.Now(); s.push("bystander", s.writer, bytes.NewReader(two)) != "ok" || time.Since(start) > 0 {
					t.Error("a push of two other refs was kept waiting")
				}
				contenders.Wait()
			})
		})
	}
}

// splitInTwo puts the slots of one parity on shard 1, and the rest on shard 2.
func (s *site) splitInTwo(parity cluster.Slot) {
	s.Catalog.Update(s.t.Context(), func(state *cluster.State) error {
		state.Shards = map[cluster.ShardID]cluster.Shard{1: {ID: 1}, 2: {ID: 2}}
		for slot := range state.Owners {
			state.Owners[slot] = 1 + cluster.ShardID(cluster.Slot(slot)%2^parity)
		}
		return nil
	})
}

func TestDeadShardTakesOnlyItsShareOfTheNode(t *testing.T) {
	// Every other slot is on shard 2, which is as good as dead. Trunk is on shard 1.
	key := func(ref string) refstore.Key { return refstore.Key{Repo: 1, Name: ref} }
	alive := key(pushtest.Trunk).Slot() % 2
	withSlowRefs(t, func(k refstore.Key) time.Duration { return time.Duration(k.Slot()%2^alive) * 4 * time.Second },
		func(t *testing.T, s *site) {
			s.splitInTwo(alive)
			var stuck sync.WaitGroup
			var bystander string
			for i := range 1500 {
				ref := fmt.Sprint("refs/heads/", i)
				if key(ref).Slot()%2 == alive {
					bystander = ref
					continue
				}
				body := s.pushOf(ref, object.ID{}, "stuck")
				stuck.Go(func() { s.push(ref, s.writer, bytes.NewReader(body)) })
			}
			synctest.Wait()
			s.servesAtOnce(bystander)
			stuck.Wait()
		})
}

// Each decoy is made to look hotter than the hot ref, by pushes that name all the decoys and wait in one queue.
func TestDecoysSpreadNoPushesToAHotRefOverOtherQueues(t *testing.T) {
	const hot, decoys = "refs/heads/hot", 20
	var ahead atomic.Int64
	withSlowRefs(t, func(key refstore.Key) time.Duration {
		if key.Name == hot {
			ahead.Add(1)
		} else if key.Name != "refs/heads/a" {
			return 0
		}
		return time.Second
	}, func(t *testing.T, s *site) {
		var contenders sync.WaitGroup
		contend := func(updates ...protocol.Update) {
			body := s.pushOfAll("contender", updates...)
			contenders.Go(func() { s.push("", s.writer, bytes.NewReader(body)) })
		}
		all := []protocol.Update{{Ref: "refs/heads/a"}}
		for i := range decoys {
			all = append(all, protocol.Update{Ref: fmt.Sprint("refs/heads/decoy", i)})
		}
		for range 2 * decoys {
			contend(all...)
		}
		synctest.Wait()
		for _, decoy := range all[1:] {
			contend(decoy, protocol.Update{Ref: hot})
		}
		synctest.Wait()
		if n := ahead.Load(); n > 5 {
			t.Errorf("%d pushes to the hot ref are ahead of a bystander's", n)
		}
		s.servesAtOnce("refs/heads/topic")
		contenders.Wait()
	})
}

func TestPushesThatNeedADeadShardForTheirSecondRefLeaveTheFirstRefsShardFree(t *testing.T) {
	trunkParity := refstore.Key{Repo: 1, Name: pushtest.Trunk}.Slot() % 2
	parity := func(ref string) cluster.Slot { return refstore.Key{Repo: 1, Name: ref}.Slot()%2 ^ trunkParity }
	withSlowRefs(t, func(k refstore.Key) time.Duration { return time.Duration(parity(k.Name)) * 4 * time.Second },
		func(t *testing.T, s *site) {
			s.splitInTwo(trunkParity)
			var refs [2][]string // on the live shard, and on the dead one
			for i := range 3000 {
				ref := fmt.Sprint("refs/heads/", i)
				refs[parity(ref)] = append(refs[parity(ref)], ref)
			}
			tokens := []string{s.Token(auth.Write), s.Token(auth.Write), s.Token(auth.Write)}
			var stuck sync.WaitGroup
			for i := range 1200 {
				body := s.pushOfAll("stuck", protocol.Update{Ref: refs[0][i]}, protocol.Update{Ref: refs[1][i]})
				stuck.Go(func() { s.push(fmt.Sprint(i), tokens[i%len(tokens)], bytes.NewReader(body)) })
			}
			synctest.Wait()
			s.servesAtOnce(refs[0][1200])
			stuck.Wait()
		})
}

// deadRefs fails the reads of some keys, after as long as a call waits for a shard.
type deadRefs struct {
	refstore.Store
	isDead func(refstore.Key) bool
}

func (d deadRefs) Read(ctx context.Context, queries ...refstore.Query) []refstore.Result {
	if slices.ContainsFunc(queries, func(q refstore.Query) bool { return d.isDead(q.Key) }) {
		time.Sleep(timeouts.ShardCall)
	}
	results := d.Store.Read(ctx, queries...)
	for i, q := range queries {
		if d.isDead(q.Key) {
			results[i] = refstore.Result{Err: refstore.ErrUnavailable}
		}
	}
	return results
}

func TestAPushThatWaitsForADeadShardKeepsNoOneFromItsOtherRefs(t *testing.T) {
	const strangers = 20
	trunkParity := refstore.Key{Repo: 1, Name: pushtest.Trunk}.Slot() % 2
	var live, dead []string
	for i := 0; len(live) < 2+strangers || len(dead) < strangers+1; i++ {
		if ref := fmt.Sprint("refs/heads/", i); (refstore.Key{Repo: 1, Name: ref}).Slot()%2 == trunkParity {
			live = append(live, ref)
		} else {
			dead = append(dead, ref)
		}
	}
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		return c.Gateway(deadRefs{c.Refs, func(k refstore.Key) bool { return slices.Contains(dead[:strangers], k.Name) }}, c.Packs)
	}, func(t *testing.T, s *site) {
		s.splitInTwo(trunkParity)
		s.ShardDown = func(shard cluster.ShardID) bool { return shard == 2 }
		pushOf := func(refs ...string) io.Reader {
			var updates []protocol.Update
			for _, ref := range refs {
				updates = append(updates, protocol.Update{Ref: ref, New: s.First})
			}
			return bodyOf(s.Client.PackOf(), updates...)
		}
		var stuck sync.WaitGroup
		for i := range strangers {
			body := pushOf(dead[i], live[0], live[1], live[2+i])
			stuck.Go(func() {
				if outcome := s.push("stranger", s.writer, body); outcome == "ok" {
					t.Errorf("%s was made on a dead shard", dead[i])
				}
			})
		}
		synctest.Wait()
		start := time.Now()
		if outcome := s.push("bystander", s.Token(auth.Write), pushOf(live[0], live[1])); outcome != "ok" || time.Since(start) > 0 {
			t.Errorf("a bystander got %q after %v", outcome, time.Since(start))
		}
		stuck.Wait()
		if i := slices.IndexFunc(live[:2+strangers], func(ref string) bool { return !s.Cluster.Record(ref).Exists() }); i >= 0 {
			t.Errorf("%s was not made, though its shard is alive", live[i])
		}
		if outcome := s.push("stranger", s.writer, pushOf(dead[strangers], live[0])); outcome != "ok" {
			t.Errorf("a ref whose shard answered after all got %q", outcome)
		}
	})
}

func TestARefThatCannotBeReadFailsNoOtherOfAShardThatIsBack(t *testing.T) {
	trunkParity := refstore.Key{Repo: 1, Name: pushtest.Trunk}.Slot() % 2
	var refs [2][]string // on the shard that is up, and on the one that still seems down
	for i := 0; len(refs[0]) < 1 || len(refs[1]) < 2; i++ {
		ref := fmt.Sprint("refs/heads/", i)
		shard := refstore.Key{Repo: 1, Name: ref}.Slot()%2 ^ trunkParity
		refs[shard] = append(refs[shard], ref)
	}
	unreadable, sound := refs[1][0], refs[1][1]
	onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
		return c.Gateway(deadRefs{c.Refs, func(k refstore.Key) bool { return k.Name == unreadable }}, c.Packs)
	}, func(t *testing.T, s *site) {
		s.splitInTwo(trunkParity)
		s.ShardDown = func(shard cluster.ShardID) bool { return shard == 2 }
		body := s.pushOfAll("three", protocol.Update{Ref: unreadable}, protocol.Update{Ref: sound}, protocol.Update{Ref: refs[0][0]})
		if outcome := s.push("alice", s.writer, bytes.NewReader(body)); outcome == "ok" || !s.Cluster.Record(sound).Exists() {
			t.Errorf("the first ref got %q, and the second has %v", outcome, s.Cluster.Record(sound).Tip)
		}
	})
}

func TestOverloadIsRefusedAtTheAdvertisementAndSparesTheModest(t *testing.T) {
	withSlowRefs(t, func(refstore.Key) time.Duration { return time.Second }, func(t *testing.T, s *site) {
		s.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error { r.Listing.Limit = 0; return nil })
		var refused atomic.Int64
		var flood sync.WaitGroup
		for range 4000 {
			time.Sleep(time.Millisecond)
			flood.Go(func() {
				status, text := s.do("greedy", s.writer, advertisePush, nil)
				if status == http.StatusTooManyRequests && strings.Contains(text, "overloaded") {
					refused.Add(1)
				} else if status != http.StatusOK {
					t.Errorf("%d %s", status, text)
				}
			})
		}
		synctest.Wait()
		if status, text := s.do("modest", s.writer, advertisePush, nil); status != http.StatusOK {
			t.Errorf("the modest user got %d %s", status, text)
		}
		flood.Wait()
		if refused.Load() == 0 {
			t.Error("no one was refused")
		}
		if status, text := s.do("greedy", s.writer, advertisePush, nil); status != http.StatusOK {
			t.Errorf("afterwards: %d %s", status, text)
		}
	})
}

func TestOverloadSparesThoseWhoLandChanges(t *testing.T) {
	var delay atomic.Int64
	withSlowRefs(t, func(refstore.Key) time.Duration { return time.Duration(delay.Load()) }, func(t *testing.T, s *site) {
		s.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error { r.Listing.Limit = 0; return nil })
		if outcome := s.push("lander", s.writer, bytes.NewReader(s.pushOf("refs/for/main", object.ID{}, "1"))); outcome != "ok" {
			t.Fatal(outcome)
		}
		delay.Store(int64(time.Second))
		var crowd sync.WaitGroup
		defer crowd.Wait()
		for i := range 6000 {
			crowd.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				s.do(fmt.Sprint(i), s.writer, advertisePush, nil)
			})
		}
		time.Sleep(5 * time.Second)
		var landers, latecomers atomic.Int64 // who were refused
		for i := range 20 {
			for user, refused := range map[string]*atomic.Int64{"lander": &landers, fmt.Sprint("latecomer", i): &latecomers} {
				crowd.Go(func() {
					if status, _ := s.do(user, s.writer, advertisePush, nil); status != http.StatusOK {
						refused.Add(1)
					}
				})
			}
			time.Sleep(25 * time.Millisecond)
		}
		if crowd.Wait(); landers.Load() > 0 || latecomers.Load() == 0 {
			t.Errorf("the lander was refused %d times, and latecomers %d", landers.Load(), latecomers.Load())
		}
	})
}

func TestOverloadOfSeveralShardsRefusesNoPushThatWasAdvertisedTo(t *testing.T) {
	// A node's permits serve 128 of these pushes a second, and 500 come.
	withSlowRefs(t, func(k refstore.Key) time.Duration {
		if strings.Contains(k.Name, "topic") {
			return 2 * time.Second
		}
		return 0
	}, func(t *testing.T, s *site) {
		s.Catalog.UpdateRepo(t.Context(), "demo", func(r *cluster.Repo) error { r.Listing.Limit = 0; return nil })
		s.splitInTwo(0)
		var turnedAway, wasted atomic.Int64
		var crowd sync.WaitGroup
		for i := range 4000 {
			user := fmt.Sprint(i)
			body := s.pushOf("refs/heads/topic-"+user, object.ID{}, "same")
			crowd.Go(func() {
				if status, _ := s.do(user, s.writer, advertisePush, nil); status != http.StatusOK {
					turnedAway.Add(1)
				} else if s.push(user, s.writer, bytes.NewReader(body)) != "ok" {
					wasted.Add(1)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		crowd.Wait()
		if turnedAway.Load() == 0 || wasted.Load() > 0 {
			t.Errorf("%d were refused at the advertisement, and %d after sending a pack", turnedAway.Load(), wasted.Load())
		}
	})
}

func TestContendingClientsWhoNeverSendAPushArePacedToo(t *testing.T) {
	const listing = "0014command=ls-refs\n00010000"
	for _, fetches := range []bool{true, false} {
		onSite(t, func(t *testing.T, s *site) {
			list := func(user string) {
				s.do(user, s.writer, uploadPack, strings.NewReader(listing), "Git-Protocol", "version=2")
			}
			var attempts atomic.Int64
			var contenders sync.WaitGroup
			end := time.Now().Add(10 * time.Second)
			for i := range 100 {
				contenders.Go(func() {
					for time.Now().Before(end) && attempts.Add(1) <= 4000 {
						s.do(fmt.Sprint(i), s.writer, advertisePush, nil)
						if fetches {
							list(fmt.Sprint(i))
						}
					}
				})
			}
			time.Sleep(5 * time.Second)
			start := time.Now()
			for i := range 10 {
				s.do("bystander", s.writer, advertisePush, nil)
				s.servesAtOnce(fmt.Sprint("refs/heads/topic-", i))
				list("bystander")
			}
			if took := time.Since(start); took > 0 {
				t.Errorf("a bystander waited %v", took)
			}
			contenders.Wait()
			if attempts.Load() > 4000 {
				t.Errorf("contenders went round %d times in 10 s", attempts.Load())
			}
		})
	}
}
