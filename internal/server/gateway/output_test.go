package gateway_test

import (
	"context"
	"crypto/rand"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// slowListings takes three seconds to fail each listing, once it is broken.
type slowListings struct {
	refstore.Store
	broken atomic.Bool
}

func (s *slowListings) List(ctx context.Context, r refstore.Range) iter.Seq2[refstore.Entry, error] {
	if !s.broken.Load() {
		return s.Store.List(ctx, r)
	}
	time.Sleep(3 * time.Second)
	return func(yield func(refstore.Entry, error) bool) { yield(refstore.Entry{}, refstore.ErrUnavailable) }
}

func TestGitShowsWhyAFetchFailedAfterItsAnswerHadBegun(t *testing.T) {
	fallBehindAfter := func(s *site, checks int64) {
		var asked atomic.Int64
		s.PolicyWatermark = func() int64 { return s.Catalog.State().Revision + max(asked.Add(1)-checks, 0) }
	}
	for name, c := range map[string]struct {
		spoil func(*site, *slowListings)
		want  string
	}{
		"a store fails after a keep-alive": {
			func(_ *site, refs *slowListings) { refs.broken.Store(true) }, "can be tried again",
		},
		"the node falls behind after a keep-alive": {
			func(s *site, refs *slowListings) { refs.broken.Store(true); fallBehindAfter(s, 2) }, "yet to hear of a change",
		},
		"the node falls behind in the middle of the pack": {
			func(s *site, _ *slowListings) { fallBehindAfter(s, 3) }, "yet to hear of a change",
		},
	} {
		var answer string
		var sound *pushtest.Cluster
		refs := new(slowListings)
		onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
			sound, refs.Store = c, c.Refs
			return c.Gateway(refs, c.Packs)
		}, func(_ *testing.T, s *site) {
			noise := make([]byte, 1<<20)
			rand.Read(noise)
			tip := s.Client.Commit(pushtest.Files{"noise": string(noise)}, s.First)
			sound.Push("refs/heads/topic", tip, s.Client.Pack(tip, s.First))
			c.spoil(s, refs)
			answer = s.command((&protocol.FetchRequest{Wants: []object.ID{tip}, Depth: 1, IncludeTag: true, Done: true}).Write)
		})
		said := fetchFrom(t, answer)
		if !strings.Contains(answer, "packfile\n") || !strings.Contains(said, c.want) || strings.Contains(said, "protocol error") {
			t.Errorf("when %s, the answer begins %.80q, and Git says:\n%s", name, answer, said)
		}
	}
}

// fetchFrom returns what stock Git says when its fetch command is given an answer.
func fetchFrom(t *testing.T, answer string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case r.Method == http.MethodGet:
			w.Header().Set("Content-Type", "application/x-git-upload-pack-advertisement")
			io.WriteString(w, "000eversion 2\n000cls-refs\n0012fetch=shallow\n0000")
		case strings.Contains(string(body), "ls-refs"):
			io.WriteString(w, "0032"+strings.Repeat("1", 40)+" HEAD\n0000")
		default:
			io.WriteString(w, answer)
		}
	}))
	defer server.Close()
	dir := t.TempDir()
	exec.CommandContext(t.Context(), "git", "init", dir).Run()
	said, _ := exec.CommandContext(t.Context(), "git", "-C", dir, "fetch", "--depth=1", server.URL).CombinedOutput()
	return string(said)
}
