package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
)

func TestASlowRequestIsLoggedOnceAndOneThatWaitsForItsClientIsNot(t *testing.T) {
	const traceparent = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01"
	log := captureLog(t)
	withSlowRefs(t, func(k refstore.Key) time.Duration {
		if strings.Contains(k.Name, "slow") {
			return time.Second
		}
		return 0
	}, func(t *testing.T, s *site) {
		s.servesAtOnce("refs/heads/quick")
		in, out := io.Pipe()
		body := s.pushOf("refs/heads/modem", object.ID{}, "x")
		time.AfterFunc(5*time.Second, func() { out.Write(body); out.Close() })
		if outcome := s.push("", s.writer, in); outcome != "ok" || strings.Contains(log(), "was slow") {
			t.Fatalf("a slow client got %q, and the log has %s", outcome, log())
		}
		for i, header := range []string{traceparent, s.writer} {
			s.do("", s.writer, receivePack, bytes.NewReader(s.pushOf(fmt.Sprint("refs/heads/slow", i), object.ID{}, "x")), "Traceparent", header)
		}
		lines := strings.Split(log(), `level=INFO msg="request was slow"`)
		if len(lines) != 3 || strings.Contains(log(), s.writer) {
			t.Fatalf("the log has %s", log())
		}
		for _, want := range []string{"op=push", "credential=write", "ref=refs/heads/slow0", "traceparent=" + traceparent, "precheck:1000.0ms"} {
			if !strings.Contains(lines[1], want) {
				t.Errorf("%s is not in %s", want, lines[1])
			}
		}
	})
}
