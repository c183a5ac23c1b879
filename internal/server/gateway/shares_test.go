package gateway_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/wait"
)

func TestFewUnfinishedRequestsAreReadFarAndAnotherCredentialsStillIs(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const clients = 6
		var request bytes.Buffer
		w := protocol.NewWriter(&request)
		(&protocol.LsRefsRequest{Prefixes: strings.Fields(strings.Repeat(strings.Repeat("x", 1000)+" ", 3500))}).Write(w, nil)
		w.Send()

		var read atomic.Int64
		var sending sync.WaitGroup
		var conns []net.Conn
		for range clients {
			conn := s.open(uploadPack, "Content-Length: 9999999")
			conns = append(conns, conn)
			sending.Go(func() {
				if _, err := io.Copy(conn, bytes.NewReader(request.Bytes()[:request.Len()-4])); err == nil {
					read.Add(1)
				}
			})
		}
		synctest.Wait()
		if read.Load() > 2 {
			t.Errorf("%d of %d were read into memory", read.Load(), clients)
		}
		prefixes := bytes.NewReader(request.Bytes())
		if _, text := s.do("", s.Token(auth.Read), uploadPack, prefixes, "Git-Protocol", "version=2"); text != "0000" {
			t.Errorf("another's got %q", text)
		}
		if outcome := s.push("", s.writer, bytes.NewReader(s.pushOf("refs/heads/x", object.ID{}, "x"))); outcome != "ok" {
			t.Errorf("a short request got %q", outcome)
		}
		for _, conn := range conns {
			conn.Close()
		}
		sending.Wait()
	})
}

func TestOneCredentialHasABoundedNumberOfStreamedRequestsOpen(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const clients, bound = 900, 768
		wants := "0012command=fetch\n0001" + strings.Repeat("0032want "+s.First.String()+"\n", 200)
		var read atomic.Int64
		var sending sync.WaitGroup
		var conns []net.Conn
		for range clients {
			conn := s.open(uploadPack, "Content-Length: 9999999")
			conns = append(conns, conn)
			sending.Go(func() {
				if _, err := io.WriteString(conn, wants); err == nil {
					read.Add(1)
				}
			})
		}
		synctest.Wait()
		if read.Load() != bound {
			t.Errorf("%d of %d were read into memory", read.Load(), clients)
		}
		s.servesAtOnce("refs/heads/short")
		streamed := io.MultiReader(bytes.NewReader(s.pushOf("refs/heads/x", object.ID{}, "x")))
		if outcome := s.push("", s.Token(auth.Write), streamed); outcome != "ok" {
			t.Errorf("another credential's streamed push got %q", outcome)
		}
		for _, conn := range conns {
			conn.Close()
		}
		sending.Wait()
	})
}

func TestOneCredentialHasABoundedNumberOfShortRequestsOpen(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const bound, bodyBytes = 10, 64 << 10
		s.ShareOpenRequests(bound * (bodyBytes + 32<<10))
		status := func(token string) int {
			synctest.Wait()
			defer synctest.Wait() // A request counts until just after its answer.
			status, _ := s.do("", token, advertiseFetch, nil)
			return status
		}
		var conns []net.Conn
		for range bound {
			if got := status(s.writer); got != http.StatusOK {
				t.Errorf("beside %d open requests, another got %d", len(conns), got)
			}
			conns = append(conns, s.open(uploadPack, fmt.Sprint("Content-Length: ", bodyBytes)))
		}
		if own, others := status(s.writer), status(s.Token(auth.Read)); own != http.StatusTooManyRequests || others != http.StatusOK {
			t.Errorf("past the bound, the credential got %d, and another %d", own, others)
		}
		for _, conn := range conns {
			conn.Close()
		}
		if got := status(s.writer); got != http.StatusOK {
			t.Errorf("once they had ended, it got %d", got)
		}
	})
}

func TestTheOpenRequestsOfAllCredentialsHaveOneBound(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		const fit, bodyBytes = 10, 64 << 10
		budget.Memory.Allow(budget.Memory.Bytes() + fit*bodyBytes)
		defer budget.Memory.Allow(0)
		var refused atomic.Int64
		for range 3 * fit {
			s.writer = s.Token(auth.Write)
			conn := s.open(uploadPack, fmt.Sprint("Content-Length: ", bodyBytes))
			defer conn.Close()
			go func() {
				if n, _ := conn.Read(make([]byte, 4096)); n > 0 {
					refused.Add(1)
				}
			}()
			synctest.Wait()
		}
		if open := 3*fit - refused.Load(); open == 0 || open > fit {
			t.Errorf("%d requests are open, and %d fit", open, fit)
		}
	})
}

func TestANodeThatIsShortOfMemoryEndsOnlyTheReadsOfItsHeaviestCredential(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		var calls sync.WaitGroup
		call := func(token, method string, heldBytes int64, want int) {
			asked, answer := httptest.NewRequest(method, "/", nil), httptest.NewRecorder()
			asked.SetBasicAuth("", token)
			s.Serve(answer, asked, gateway.Endpoint{
				Op: "api", Access: auth.Read,
				Serve: func(_ http.ResponseWriter, r *http.Request, c *gateway.Call) error {
					c.Hold(heldBytes)
					wait.For(r.Context(), time.Second)
					return r.Context().Err()
				},
				Refuse: func(w http.ResponseWriter, _ *gateway.Call, problem *gateway.Problem) { w.WriteHeader(problem.Status) },
			})
			if answer.Code != want {
				t.Errorf("a %s with %d bytes got %d, want %d", method, heldBytes, answer.Code, want)
			}
		}
		calls.Go(func() { call(s.writer, http.MethodGet, 0, http.StatusServiceUnavailable) })
		calls.Go(func() { call(s.writer, http.MethodPost, 400<<20, http.StatusOK) })
		calls.Go(func() { call(s.Token(auth.Read), http.MethodGet, 1<<20, http.StatusOK) })
		synctest.Wait()
		budget.Memory.SetScarce(true)
		defer budget.Memory.SetScarce(false)
		calls.Wait()
	})
}
