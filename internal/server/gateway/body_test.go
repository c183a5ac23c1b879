package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/store/refstore"
)

// Git sends commands that fill its buffer before it begins to prepare their pack.
func TestAPackMayBeAsLateAsItsCommandsAreLong(t *testing.T) {
	for _, c := range []struct {
		refs  int
		delay time.Duration
		want  string
	}{
		{1000, 100 * time.Second, "ok"},
		{1000, 200 * time.Second, "stalled"},
		{1, 40 * time.Second, "stalled"},
	} {
		onSite(t, func(t *testing.T, s *site) {
			updates := make([]protocol.Update, c.refs)
			for i := range updates {
				updates[i].Ref = fmt.Sprint("refs/tags/build-", i)
			}
			body := s.pushOfAll("late", updates...)
			pack := bytes.Index(body, []byte("PACK"))
			in, out := io.Pipe()
			go func() {
				defer out.Close()
				out.Write(body[:pack])
				time.Sleep(c.delay)
				out.Write(body[pack:])
			}()
			if got := s.push("mover", s.writer, in); !strings.Contains(got, c.want) {
				t.Errorf("a pack that came %v after %d commands got %q", c.delay, c.refs, got)
			}
		})
	}
}

// The shipped proxies give up on a push whose node is silent for much over a minute.
func TestAPushIsKeptAliveFromTheEndOfItsRequest(t *testing.T) {
	deletion := protocol.PushRequest{Capabilities: protocol.Capabilities{"report-status", "side-band-64k"}}
	for _, isStreamed := range []bool{false, true} {
		refs := new(lateWrites)
		var sound *pushtest.Cluster
		onSiteOf(t, func(c *pushtest.Cluster) *pushtest.Cluster {
			sound, refs.Store = c, c.Refs
			return c.Gateway(refs, c.Packs)
		}, func(t *testing.T, s *site) {
			sound.Push("refs/heads/doomed", s.First, s.Client.Pack(s.First, s.First))
			deletion.Updates = []protocol.Update{{Ref: "refs/heads/doomed", Old: s.First}}
			var body bytes.Buffer
			w := protocol.NewWriter(&body)
			deletion.Write(w)
			w.Send()
			request := io.Reader(&body)
			if isStreamed {
				request = io.MultiReader(request)
			}
			refs.isLate.Store(true)
			_, answer := s.do("ann", s.writer, receivePack, request)
			if !strings.HasPrefix(answer, "0005\x01") || !strings.Contains(answer, "ok refs/heads/doomed") {
				t.Errorf("a slow deletion, streamed: %v, got %q", isStreamed, answer)
			}
		})
	}
}

// lateWrites holds each write up for longer than a push is left silent.
type lateWrites struct {
	refstore.Store
	isLate atomic.Bool
}

func (l *lateWrites) Swap(ctx context.Context, txn refstore.Txn) (refstore.Version, error) {
	if l.isLate.Load() {
		time.Sleep(6 * time.Second)
	}
	return l.Store.Swap(ctx, txn)
}
