package gateway_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/gateway"
	"coppice.dev/coppice/internal/store/refstore"
)

// trickle serves a GET of a repository with one byte a second.
func (s *site) trickle(target, token string, bytes int) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequestWithContext(s.t.Context(), http.MethodGet, target, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Sec-Fetch-Site", "cross-site") // That matters only with a password.
	s.Serve(answer, request, gateway.Endpoint{
		Op: "api", Access: auth.Read, Repo: "demo", Signable: true,
		Serve: func(w http.ResponseWriter, _ *http.Request, _ *gateway.Call) error {
			for range bytes {
				if _, err := io.WriteString(w, "x"); err != nil {
					return err
				}
				time.Sleep(time.Second)
			}
			return nil
		},
		Refuse: func(w http.ResponseWriter, _ *gateway.Call, problem *gateway.Problem) { w.WriteHeader(problem.Status) },
	})
	return answer
}

func TestADownloadFlowsOnlyWhileItsNodeIsInTouch(t *testing.T) {
	for cut, want := range map[time.Duration]int{20 * time.Second: 60, time.Hour: 10} {
		onSite(t, func(t *testing.T, s *site) {
			from := time.Now().Add(10 * time.Second)
			s.Touch = func(context.Context) error {
				if since := time.Since(from); since >= 0 && since < cut {
					return refstore.ErrUnavailable
				}
				return nil
			}
			s.Catalog.CutOff(func() bool { return s.Touch(t.Context()) != nil })
			if got := s.trickle("/", s.writer, 60).Body.Len(); got != want {
				t.Errorf("with a cut of %v, %d bytes came, and not %d", cut, got, want)
			}
		})
	}
}

func TestALinkEndsWithTheKeyThatSignedItsToken(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		issuer := s.trust()
		link := s.signedURL(issuer.sign("thief"))
		if status := s.trickle(link, "", 1).Code; status != http.StatusOK {
			t.Errorf("while the key stands: %d", status)
		}
		issuer.replaceKey()
		s.Call(issuer.sign("job"))
		if status := s.trickle(link, "", 1).Code; status != http.StatusForbidden {
			t.Errorf("once it is withdrawn: %d", status)
		}
	})
}

func (s *site) signedURL(token string) string {
	call := s.Call(token)
	call.Repo = s.Cluster.Repo
	return "/?" + s.SignURL(call, "/", url.Values{})
}

func TestALinkIsRefusedOnlyByANodeThatHasCaughtUp(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		link := s.signedURL(s.writer)
		if err := s.Catalog.DeleteCredential(t.Context(), s.Call(s.writer).Who.ID); err != nil {
			t.Fatal(err)
		}
		for cut, want := range map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusForbidden} {
			s.Catalog.CutOff(func() bool { return cut })
			if status := s.trickle(link, "", 1).Code; status != want {
				t.Errorf("got %d, and not %d", status, want)
			}
		}
	})
}

func TestATokenInUseOpensWhatARestoreAddsToItsRecord(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		token := s.trust().sign("job")
		record := *s.Catalog.Credential(s.Call(token).Who.ID)
		if _, err := s.Catalog.CreateRepo(t.Context(), cluster.NewRepo("restored")); err != nil {
			t.Fatal(err)
		}
		open := s.Call(token) // as a connection of SSH is
		if err := s.Catalog.RestoreCredential(t.Context(), record, s.Catalog.State().Repos.Get("restored").ID); err != nil {
			t.Fatal(err)
		}
		for _, call := range []*gateway.Call{open, s.Call(token)} {
			if err := s.Authorize(t.Context(), call, "restored", auth.Read); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestAnotherSiteCannotReadWithARememberedPassword(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		for from, want := range map[string]int{"": 200, "none": 200, "same-origin": 200, "same-site": 403, "cross-site": 403} {
			if status, _ := s.do("me", s.writer, advertiseFetch, nil, "Sec-Fetch-Site", from); status != want {
				t.Errorf("a request from %q got %d", from, status)
			}
		}
	})
}

func TestADownloadOutlivesAKeyThatIsRetiredAfterItsToken(t *testing.T) {
	for life, whole := range map[time.Duration]bool{time.Minute: true, time.Hour: false} {
		onSite(t, func(t *testing.T, s *site) {
			const seconds = 30 * 60
			issuer := s.trust()
			token := issuer.signUntil("job", time.Now().Add(life))
			s.Call(token)
			issuer.replaceKey() // The node learns of that two minutes later.
			if got := s.trickle("/", token, seconds).Body.Len(); (got == seconds) != whole {
				t.Errorf("with a token for %v, %d bytes came", life, got)
			}
		})
	}
}

func TestANodeThatIsCutOffAfterItAdmittedACallRefusesItInTime(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		began := time.Now()
		s.Touch = func(context.Context) error {
			isCut := time.Since(began) > 0
			time.Sleep(4 * time.Second)
			return map[bool]error{true: refstore.ErrUnavailable}[isCut]
		}
		s.Catalog.CutOff(func() bool { return true })
		if status := s.trickle("/", s.writer, 1).Code; status != http.StatusServiceUnavailable || time.Since(began) > 30*time.Second {
			t.Errorf("got %d, after %v", status, time.Since(began))
		}
	})
}
