package gateway_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/test/knownbug"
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
		"50 kB a day; try again in 25h":       {BytesPerDay: 50_000},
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

// The queue writes each commit's folder again, which may have grown wide since the change forked.
func TestWhatTheMergeQueueMakesCountsAgainstAQuota(t *testing.T) {
	for commits, want := range map[int]string{2: "ok", 120: "try again"} {
		onSite(t, func(t *testing.T, s *site) {
			files := pushtest.Files{}
			for range 1500 {
				files[rand.Text()] = rand.Text()
			}
			wide, tip := s.Client.Commit(files, s.First), s.First
			s.Cluster.Push(pushtest.Trunk, wide, s.Client.Pack(wide, s.First))
			for i := range commits {
				tip = s.Client.Commit(pushtest.Files{"file": fmt.Sprint(i)}, tip)
			}
			s.limit(cluster.Quota{BytesPerDay: 100_000})
			change := bodyOf(s.Client.Pack(tip, s.First), protocol.Update{Ref: "refs/for/main", New: tip})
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

func TestAQuotaBoundsWhatInventedUserNamesStore(t *testing.T) {
	knownbug.Expect(t, "invented-names-fill-the-index", "names made [0-9]+ writes to the index")
	onSite(t, func(t *testing.T, s *site) {
		const names, quotaBytes, leastEntryBytes = 200, 1000, object.IDBytes
		s.limit(cluster.Quota{BytesPerDay: quotaBytes})
		var clone bytes.Buffer
		w := protocol.NewWriter(&clone)
		(&protocol.FetchRequest{Wants: []object.ID{s.First}, Done: true}).Write(w)
		w.Send()
		reader, before := s.Token(auth.Read), s.Cluster.Index.Counts().Puts
		for i := range names {
			s.do(fmt.Sprint("invented", i), reader, uploadPack, bytes.NewReader(clone.Bytes()), "Git-Protocol", "version=2")
		}
		time.Sleep(time.Minute)
		if writes := s.Cluster.Index.Counts().Puts - before; writes*leastEntryBytes > quotaBytes {
			t.Errorf("under a quota of %d bytes, %d names made %d writes to the index", quotaBytes, names, writes)
		}
	})
}
