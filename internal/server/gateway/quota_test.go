package gateway_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/quota"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/budget"
)

// limit gives every credential a quota.
func (s *site) limit(quota cluster.Quota) {
	quota.Credentials = "*"
	s.Catalog.Update(s.t.Context(), func(state *cluster.State) error {
		state.Quotas = []cluster.Quota{quota}
		return nil
	})
}

func bodyOf(pack []byte, updates ...protocol.Update) io.Reader {
	var body bytes.Buffer
	w := protocol.NewWriter(&body)
	request := protocol.PushRequest{Updates: updates, Capabilities: protocol.Capabilities{"report-status", "side-band-64k"}}
	request.Write(w)
	w.Send()
	body.Write(pack)
	return &body
}

// A commit with no parents may name a stored file without sending it, and the file is then stored again.
func TestAQuotaBoundsWhatTinyPushesStore(t *testing.T) {
	const fileBytes, quotaBytes, pushes = 100_000, 120_000, 30
	for _, sent := range []bool{true, false} {
		onSite(t, func(t *testing.T, s *site) {
			s.limit(cluster.Quota{BytesPerDay: quotaBytes})
			noise := make([]byte, fileBytes)
			rand.Read(noise)
			tree := s.Client.Tree(pushtest.Files{"large": string(noise)})
			push := func(i int) func() string {
				tip := s.Client.CommitTree(tree)
				pack := s.Client.PackOf(tip)
				if sent || i == 0 {
					pack = s.Client.Pack(tip)
				}
				return func() string {
					return s.push("agent", s.writer, bodyOf(pack, protocol.Update{Ref: fmt.Sprint("refs/heads/", i), New: tip}))
				}
			}
			if outcome := push(0)(); outcome != "ok" {
				t.Fatalf("a push that fits, though not if it is counted twice, got %q", outcome)
			}
			var all sync.WaitGroup
			for i := 1; i < pushes; i++ {
				send := push(i)
				all.Go(func() { send() })
			}
			all.Wait()

			var stored int64
			for i := range pushes {
				if r := s.Cluster.Record(fmt.Sprint("refs/heads/", i)); r.Exists() {
					stored += line.Size(r.Line.Packs)
				}
			}
			if stored > 2*quotaBytes {
				t.Errorf("sent=%v: under a quota of %d bytes, a token stored %d", sent, quotaBytes, stored)
			}
			time.Sleep(48 * time.Hour)
			if outcome := push(pushes)(); outcome != "ok" {
				t.Errorf("sent=%v: two days later, a push got %q", sent, outcome)
			}
		})
	}
}

// A squash is a commit that names stored files and does not send them.
func TestCopiesThatOutgrowABudgetArePacedAndMustFitAQuota(t *testing.T) {
	const files, fileBytes = 10, 10_000
	was := budget.Push
	budget.Push.WrittenBytes, budget.Push.WrittenRatio = 25_000, 2
	defer func() { budget.Push = was }()
	onSite(t, func(t *testing.T, s *site) {
		assets := pushtest.Files{}
		for i := range files {
			noise := make([]byte, fileBytes)
			rand.Read(noise)
			assets[fmt.Sprint(i)] = string(noise)
		}
		tree, squashes := s.Client.Tree(assets), 0
		tip := s.Client.CommitTree(tree, s.First)
		s.Cluster.Push("refs/heads/topic", tip, s.Client.Pack(tip, s.First))
		want := func(token, outcome string) {
			t.Helper()
			squashes++
			ref, squash := fmt.Sprint("refs/heads/", squashes), s.Client.CommitTree(tree)
			got := s.push("agent", token, bodyOf(s.Client.PackOf(squash), protocol.Update{Ref: ref, New: squash}))
			if landed := s.Cluster.Record(ref).Exists(); !strings.Contains(got, outcome) || landed != (outcome == "ok") {
				t.Errorf("squash %d got %q, and landed is %v; want %q", squashes, got, landed, outcome)
			}
		}
		want(s.writer, "ok")

		// The credential has room left for one more.
		var id string
		busy := s.Token(auth.Write, func(c *auth.Credential) { id = c.ID })
		s.Quotas.CopyAccount(auth.Identity{ID: id}).Overdraw(quota.Copies, quota.CopyBytesPerHour-files*fileBytes)
		want(busy, "ok")
		want(busy, "16 GiB an hour")
		want(s.writer, "ok")
		time.Sleep(time.Minute)
		want(busy, "ok")

		s.limit(cluster.Quota{BytesPerDay: files * fileBytes / 2})
		want(s.writer, "50 kB a day")
		s.limit(cluster.Quota{BytesPerDay: files * fileBytes * 3 / 2})
		want(busy, "ok")
	})
}

func TestAChangeThatCopiesABranchIsChargedForItAndNotRefused(t *testing.T) {
	for _, ref := range []string{pushtest.Trunk, "refs/for/main"} {
		onSite(t, func(t *testing.T, s *site) {
			noise := make([]byte, 100_000)
			rand.Read(noise)
			tip := s.Client.Commit(pushtest.Files{"large": string(noise)}, s.First)
			s.Cluster.Push("refs/heads/topic", tip, s.Client.Pack(tip, s.First))
			s.limit(cluster.Quota{BytesPerDay: 50_000})
			update := protocol.Update{Ref: ref, New: tip}
			if ref == pushtest.Trunk {
				update.Old = s.First
			}
			if outcome := s.push("agent", s.writer, bodyOf(s.Client.PackOf(), update)); outcome != "ok" {
				t.Errorf("the push to %s got %q", ref, outcome)
			}
			next := s.pushOf("refs/heads/next", object.ID{}, "small")
			if outcome := s.push("agent", s.writer, bytes.NewReader(next)); !strings.Contains(outcome, "try again in 24h") {
				t.Errorf("after the push to %s, the next got %q", ref, outcome)
			}
			if outcome := s.push("agent", s.writer, bodyOf(nil, protocol.Update{Ref: "refs/heads/topic", Old: tip})); outcome != "ok" {
				t.Errorf("a deletion got %q", outcome)
			}
		})
	}
}

func TestEachRefOfAPushCountsAgainstAQuota(t *testing.T) {
	for want, quota := range map[string]cluster.Quota{
		"2 pushes a second; try again in 49s": {PushesPerSecond: 2},
		"102 kB a day; try again in 9m":       {BytesPerDay: 102_000},
	} {
		onSite(t, func(t *testing.T, s *site) {
			s.limit(quota)
			var updates []protocol.Update
			for i := range 100 {
				updates = append(updates, protocol.Update{Ref: fmt.Sprint("refs/heads/", i), New: s.First})
			}
			if outcome := s.push("agent", s.writer, bodyOf(s.Client.PackOf(), updates...)); outcome != "ok" {
				t.Errorf("a push of many refs got %q", outcome)
			}
			next := s.pushOf("refs/heads/next", object.ID{}, "small")
			if outcome := s.push("agent", s.writer, bytes.NewReader(next)); !strings.Contains(outcome, want) {
				t.Errorf("the next push got %q, want %q", outcome, want)
			}
		})
	}
}

func TestPushesOfManyRefsMustFitAQuota(t *testing.T) {
	const quotaRefs = 50
	for name, c := range map[string]struct{ pushes, refs, made int }{"one": {1, 100, 0}, "several at once": {10, 20, 40}} {
		withSlowRefs(t, func(refstore.Key) time.Duration { return time.Second }, func(t *testing.T, s *site) {
			s.limit(cluster.Quota{BytesPerDay: quotaRefs << 10})
			var made atomic.Int64
			var all sync.WaitGroup
			for i := range c.pushes {
				var updates []protocol.Update
				for k := range c.refs {
					updates = append(updates, protocol.Update{Ref: fmt.Sprint("refs/heads/", i, "-", k), New: s.First})
				}
				body := bodyOf(s.Client.PackOf(), updates...)
				all.Go(func() {
					if outcome := s.push("agent", s.writer, body); outcome == "ok" {
						made.Add(int64(c.refs))
					} else if !strings.Contains(outcome, "51 kB a day") {
						t.Errorf("%s: a push got %q", name, outcome)
					}
				})
			}
			all.Wait()
			if made.Load() != int64(c.made) {
				t.Errorf("%s: with room for %d refs, %d were made", name, quotaRefs, made.Load())
			}
		})
	}
}

// changeBesideAWideFolder makes trunk's folder wide, and returns a change that forked before that. The queue
// writes the folder again for each of its commits.
func (s *site) changeBesideAWideFolder(commits int) io.Reader {
	files := pushtest.Files{}
	for range 1500 {
		files[rand.Text()] = rand.Text()
	}
	wide, tip := s.Client.Commit(files, s.First), s.First
	s.Cluster.Push(pushtest.Trunk, wide, s.Client.Pack(wide, s.First))
	for i := range commits {
		tip = s.Client.Commit(pushtest.Files{"file": fmt.Sprint(i)}, tip)
	}
	return bodyOf(s.Client.Pack(tip, s.First), protocol.Update{Ref: "refs/for/main", New: tip})
}

func TestWhatTheMergeQueueMakesCountsAgainstAQuota(t *testing.T) {
	for commits, want := range map[int]string{2: "ok", 120: "try again"} {
		onSite(t, func(t *testing.T, s *site) {
			change := s.changeBesideAWideFolder(commits)
			s.limit(cluster.Quota{BytesPerDay: 100_000})
			if outcome := s.push("agent", s.writer, change); outcome != "ok" {
				t.Fatalf("a change of %d commits got %q", commits, outcome)
			}
			next := s.pushOf("refs/heads/next", object.ID{}, "small")
			if outcome := s.push("agent", s.writer, bytes.NewReader(next)); !strings.Contains(outcome, want) {
				t.Errorf("trunk has %d bytes, and the next push got %q", line.Size(s.Cluster.Record(pushtest.Trunk).Line.Packs), outcome)
			}
		})
	}
}

// unswappableRefs fails every swap while it is broken.
type unswappableRefs struct {
	refstore.Store
	broken *atomic.Bool
}

func (u unswappableRefs) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if u.broken.Load() {
		return 0, refstore.ErrUnavailable
	}
	return u.Store.Swap(ctx, txn)
}

// Its pack stays until a worker finds that no record names it.
func TestWhatAFailedPushHasStoredCountsAgainstAQuota(t *testing.T) {
	for name, prepare := range map[string]func(*site) io.Reader{
		"a change for the queue": func(s *site) io.Reader { return s.changeBesideAWideFolder(120) },
		"a copy into trunk": func(s *site) io.Reader {
			noise := make([]byte, 200_000)
			rand.Read(noise)
			tip := s.Client.Commit(pushtest.Files{"large": string(noise)}, s.First)
			s.Cluster.Push("refs/heads/topic", tip, s.Client.Pack(tip, s.First))
			return bodyOf(s.Client.PackOf(), protocol.Update{Ref: pushtest.Trunk, Old: s.First, New: tip})
		},
	} {
		var broken atomic.Bool
		onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
			return c.Gateway(unswappableRefs{c.Refs, &broken}, c.Packs)
		}, func(t *testing.T, s *site) {
			body := prepare(s)
			s.limit(cluster.Quota{BytesPerDay: 100_000})
			broken.Store(true)
			if outcome := s.push("agent", s.writer, body); outcome == "ok" {
				t.Fatalf("%s did not fail", name)
			}
			broken.Store(false)
			next := s.pushOf("refs/heads/next", object.ID{}, "small")
			if outcome := s.push("agent", s.writer, bytes.NewReader(next)); !strings.Contains(outcome, "100 kB a day") {
				t.Errorf("after %s, the next push got %q", name, outcome)
			}
		})
	}
}

func TestAQuotaBoundsWhatInventedUserNamesStore(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const names, quotaBytes, leastEntryBytes = 200, 1000, object.SHA1Bytes
		s.limit(cluster.Quota{BytesPerDay: quotaBytes})
		var clone bytes.Buffer
		w := protocol.NewWriter(&clone)
		(&protocol.FetchRequest{Wants: []object.ID{s.First}, Done: true}).Write(w)
		w.Send()
		reader, before := s.Token(auth.Read), s.Cluster.Cache.Counts().Puts
		for i := range names {
			s.do(fmt.Sprint("invented", i), reader, uploadPack, bytes.NewReader(clone.Bytes()), "Git-Protocol", "version=2")
		}
		time.Sleep(time.Minute)
		if writes := s.Cluster.Cache.Counts().Puts - before; writes*leastEntryBytes > quotaBytes {
			t.Errorf("under a quota of %d bytes, %d names made %d writes to the cache", quotaBytes, names, writes)
		}
	})
}

func TestWhatInventedUserNamesStoreIsBoundedThoughNoQuotaIsSet(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const names = 100
		reader := s.Token(auth.Read)
		invent := func(prefix string) (sets int) {
			before := s.callersSets()
			for i := range names {
				clone := "0012command=fetch\n00010032want " + s.First.String() + "\n0009done\n0000"
				if _, text := s.do(fmt.Sprint(prefix, i), reader, uploadPack, strings.NewReader(clone), "Git-Protocol", "version=2"); !strings.Contains(text, "PACK") {
					t.Fatalf("a clone got %.80q", text)
				}
			}
			time.Sleep(time.Minute)
			return int(s.callersSets() - before)
		}
		if made := invent("first"); made < names {
			t.Errorf("at first, %d names made %d sets", names, made)
		}
		s.Quotas.Account(s.Call(reader).Who).Overdraw(quota.Notes, quota.ReaderBytesPerDay) // as a day of such names would
		if made := invent("later"); made > 0 {
			t.Errorf("past a day's bytes, %d names made %d sets", names, made)
		}
	})
}

const agentsBranch = "refs/heads/agents/1"

// withUnlistedBranch has the site make agentsBranch, and returns its tip.
func (s *site) withUnlistedBranch() object.ID {
	tip := s.Client.Commit(pushtest.Files{"file": "agent"}, s.First)
	s.Cluster.Push(agentsBranch, tip, s.Client.Pack(tip, s.First))
	s.Catalog.UpdateRepo(s.t.Context(), "demo", func(repo *cluster.Repo) error {
		repo.Listing.Unlist(cluster.Unlisted{Prefix: "refs/heads/agents/"})
		return nil
	})
	return tip
}

// commandAs returns the answer to a command in version 2.
func (s *site) commandAs(user string, write func(*protocol.Writer), header ...string) string {
	var body bytes.Buffer
	w := protocol.NewWriter(&body)
	write(w)
	w.Send()
	_, text := s.do(user, s.writer, uploadPack, &body, append(header, "Git-Protocol", "version=2")...)
	return text
}

// listAs returns the listing for a fetch of a folder, or of one ref by name.
func (s *site) listAs(user, name string) string {
	request := protocol.LsRefsRequest{Prefixes: []string{name}}
	if !strings.HasSuffix(name, "/") {
		for _, form := range []string{"refs/%s", "refs/tags/%s", "refs/heads/%s", "refs/remotes/%s", "refs/remotes/%s/HEAD"} {
			request.Prefixes = append(request.Prefixes, fmt.Sprintf(form, name))
		}
	}
	return s.commandAs(user, func(w *protocol.Writer) { request.Write(w, nil) })
}

func TestAQuotaBoundsEveryKindOfEntryWhoseKeyAClientCanInvent(t *testing.T) {
	const tries, quotaBytes, leastEntryBytes = 100, 2000, 64
	for kind, try := range map[string]func(s *site, tip object.ID, i int){
		"addresses": func(s *site, _ object.ID, i int) {
			s.commandAs("one", (&protocol.FetchRequest{Wants: []object.ID{s.First}, Done: true}).Write, "X-Forwarded-For", fmt.Sprint("10.0.0.", i))
		},
		"clones": func(s *site, _ object.ID, i int) {
			s.commandAs(fmt.Sprint(i), (&protocol.FetchRequest{Wants: []object.ID{s.First}, Done: true}).Write)
		},
		"fetches by name": func(s *site, _ object.ID, i int) { s.listAs(fmt.Sprint(i), agentsBranch) },
		"refused pushes": func(s *site, _ object.ID, i int) {
			s.push(fmt.Sprint(i), s.writer, bodyOf(s.Client.PackOf(), protocol.Update{Ref: agentsBranch, New: s.First}))
		},
		"pushes that change nothing": func(s *site, tip object.ID, i int) {
			s.push(fmt.Sprint(i), s.writer, bodyOf(s.Client.PackOf(), protocol.Update{Ref: agentsBranch, New: tip}))
		},
	} {
		t.Run(kind, func(t *testing.T) {
			for _, limited := range []bool{false, true} {
				onSite(t, func(t *testing.T, s *site) {
					tip := s.withUnlistedBranch()
					if limited {
						s.limit(cluster.Quota{BytesPerDay: quotaBytes})
					}
					before := s.callersSets()
					for i := range tries {
						try(s, tip, i)
					}
					time.Sleep(time.Minute)
					if made := s.callersSets() - before; limited && made*leastEntryBytes > quotaBytes || !limited && made < tries {
						t.Errorf("limited=%v: %d %s made %d sets", limited, tries, kind, made)
					}
				})
			}
		})
	}
}

func TestAFleetPaysOnlyForWhatIsNewAndAFetchThatCannotBeRememberedFails(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const fleet = 30
		s.withUnlistedBranch()
		s.limit(cluster.Quota{BytesPerDay: 20_000})
		shows := func(user any, prefix string) bool {
			return strings.Contains(s.listAs(fmt.Sprint(user), prefix), agentsBranch)
		}
		for i := range 100 {
			s.commandAs(fmt.Sprint("job", i), (&protocol.FetchRequest{Wants: []object.ID{s.First}, Done: true}).Write)
		}
		for i := range 10 * fleet {
			if !shows(i%fleet, agentsBranch) {
				t.Fatalf("fetch %d of a fleet was refused", i)
			}
		}
		last := fleet
		for ; shows(last, agentsBranch) && shows(last, "refs/heads/"); last++ {
			if last > 100 {
				t.Fatal("every new name is remembered")
			}
		}
		if text := s.listAs("late", agentsBranch); !strings.Contains(text, "reached its limit") || shows("late", "refs/heads/") {
			t.Errorf("once the quota is spent, a new name's fetch got %q", text)
		}
		for i := range last {
			if !shows(i, "refs/heads/") || !shows(i, agentsBranch) {
				t.Errorf("once the quota was spent, user %d lost the branch", i)
			}
		}
		s.servesAtOnce("refs/heads/listed")
		if text := s.listAs("late", "refs/heads/listed"); !strings.Contains(text, "refs/heads/listed") {
			t.Errorf("a new name's fetch of a listed branch got %q", text)
		}
		time.Sleep(time.Hour)
		if !shows("late", agentsBranch) || !shows("late", "refs/heads/") {
			t.Error("an hour later, a new name still is not remembered")
		}
	})
}

// callersSets counts those in the cache, and the callers that have names.
func (s *site) callersSets() int {
	sets := s.Cluster.Cache.Sets()
	for e := range s.Cluster.Refs.List(s.t.Context(), refstore.Range{Kind: refstore.KindNames, Repo: s.Cluster.Repo.ID}) {
		if strings.Contains(e.Key.Name, "\x000") { // It is a first tier.
			sets++
		}
	}
	return sets
}
