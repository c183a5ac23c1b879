package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/protocol"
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
