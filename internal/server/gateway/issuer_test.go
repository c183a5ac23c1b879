package gateway_test

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/object"
)

const issuerURL = "https://issuer.example.com"

// issuer signs tokens, and answers the gateway's calls with no network.
type issuer struct {
	key  *rsa.PrivateKey
	away bool
}

// trust returns an issuer whose tokens may write.
func (s *site) trust() *issuer {
	i, usual := new(issuer), http.DefaultTransport
	i.replaceKey()
	http.DefaultTransport = i
	s.t.Cleanup(func() { http.DefaultTransport = usual })
	trust := auth.Trust{Issuer: issuerURL, Audience: "coppice", Claims: map[string]auth.List[cluster.Pattern]{"sub": {"*"}}}
	record, _ := auth.NewTrust(trust, "ci", auth.Grant{Access: auth.Write, Repos: []cluster.RepoID{s.Cluster.Repo.ID}})
	if err := s.Catalog.PutCredential(s.t.Context(), record); err != nil {
		s.t.Fatal(err)
	}
	return i
}

func (i *issuer) replaceKey() { i.key, _ = rsa.GenerateKey(rand.Reader, 2048) }

func (i *issuer) RoundTrip(r *http.Request) (*http.Response, error) {
	if i.away {
		return nil, io.ErrUnexpectedEOF
	}
	server := oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: i.key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
	server.SetIssuer(issuerURL)
	answer := httptest.NewRecorder()
	server.ServeHTTP(answer, r)
	return answer.Result(), nil
}

func (i *issuer) sign(subject string) string {
	return i.signUntil(subject, time.Now().AddDate(1, 0, 0))
}

func (i *issuer) signUntil(subject string, expiry time.Time) string {
	claims := fmt.Sprintf(`{"iss":%q,"aud":"coppice","sub":%q,"exp":%d}`, issuerURL, subject, expiry.Unix())
	return oidctest.SignIDToken(i.key, "k", oidc.RS256, claims)
}

// A stream of events and a push both go by Recheck. Whoever has stolen a key chooses when their token expires.
func TestAnOpenRequestDoesNotOutliveTheKeyThatSignedItsToken(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		issuer := s.trust()
		call := s.Call(issuer.sign("thief"))
		time.Sleep(time.Hour)
		if err := call.Recheck(); err != nil {
			t.Errorf("while the key stands: %v", err)
		}
		issuer.replaceKey()
		time.Sleep(21 * time.Minute)
		if call.Recheck() == nil {
			t.Error("the request outlived the key")
		}
	})
}

func TestOneOfAnIssuersTokensCannotShutTheOthersOut(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		issuer := s.trust()
		greedy := issuer.sign("greedy")
		var requests sync.WaitGroup
		defer requests.Wait()
		for i := range 900 {
			never, end := io.Pipe()
			defer end.Close()
			requests.Go(func() { s.do(fmt.Sprint("invented", i), greedy, uploadPack, never, "Git-Protocol", "version=2") })
		}
		synctest.Wait()
		began, streamed := time.Now(), io.MultiReader(bytes.NewReader(s.pushOf("refs/heads/x", object.ID{}, "x")))
		if outcome := s.push("job", issuer.sign("modest"), streamed); outcome != "ok" || time.Since(began) > 0 {
			t.Errorf("another's streamed push got %q, after %v", outcome, time.Since(began))
		}
	})
}

func TestTwoOfAnIssuersTokensCannotShutTheOthersOut(t *testing.T) {
	for name, c := range map[string]struct{ requests, openBytes int }{
		"with streamed requests": {requests: 900, openBytes: 512 << 20},
		"with open requests":     {requests: 200, openBytes: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				s.ShareOpenRequests(int64(c.openBytes))
				issuer := s.trust()
				greedy := []string{issuer.sign("one"), issuer.sign("two")}
				var requests sync.WaitGroup
				defer requests.Wait()
				for i := range c.requests {
					never, end := io.Pipe()
					defer end.Close()
					requests.Go(func() { s.do("job", greedy[i%2], uploadPack, never, "Git-Protocol", "version=2") })
					synctest.Wait()
				}
				began, streamed := time.Now(), io.MultiReader(bytes.NewReader(s.pushOf("refs/heads/x", object.ID{}, "x")))
				if outcome := s.push("job", issuer.sign("modest"), streamed); outcome != "ok" || time.Since(began) > 0 {
					t.Errorf("another's streamed push got %q, after %v", outcome, time.Since(began))
				}
			})
		})
	}
}

func TestTwoCallersWhoStallInDownloadsHoldUpNoOther(t *testing.T) {
	for name, credential := range map[string]func(*site, *issuer, string) string{
		"subjects": func(_ *site, i *issuer, subject string) string { return i.sign(subject) },
		"tokens":   func(s *site, _ *issuer, _ string) string { return s.Token(auth.Read) },
	} {
		t.Run(name, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				issuer, wants := s.trust(), "0032want "+s.First.String()+"\n0000"
				greedy := []string{credential(s, issuer, "one"), credential(s, issuer, "two")}
				var requests sync.WaitGroup
				defer requests.Wait()
				for i := range 600 {
					never, end := io.Pipe()
					defer end.Close()
					requests.Go(func() { s.do("job", greedy[i%2], uploadPack, io.MultiReader(strings.NewReader(wants), never)) })
					synctest.Wait()
				}
				began, streamed := time.Now(), io.MultiReader(strings.NewReader(wants+"0009done\n"))
				if _, text := s.do("job", credential(s, issuer, "modest"), uploadPack, streamed); !strings.Contains(text, "PACK") || time.Since(began) > 0 {
					t.Errorf("another's download got %.80q, after %v", text, time.Since(began))
				}
			})
		})
	}
}

// A push's commands fix all that it can do, so only they must come while the token lasts.
func TestAPushOutlastsItsTokenOnlyIfItsCommandsCameInTime(t *testing.T) {
	for stallsAt, accepted := range map[string]bool{"PACK": true, "refs/heads/x": false} {
		onSite(t, func(t *testing.T, s *site) {
			token := s.Token(auth.Write, func(c *auth.Credential) { c.Expires = time.Now().Add(time.Second) })
			request := s.pushOf("refs/heads/x", object.ID{}, "x")
			body, sender := io.Pipe()
			defer body.Close()
			go func() {
				defer sender.Close()
				at := bytes.Index(request, []byte(stallsAt))
				sender.Write(request[:at])
				time.Sleep(5 * time.Second)
				sender.Write(request[at:])
			}()
			if _, text := s.do("job", token, receivePack, body); strings.Contains(text, "ok refs/heads/x") != accepted {
				t.Errorf("a push that stalled at %s got %q", stallsAt, text)
			}
		})
	}
}

func TestAShortPushOutlastsItsTokenOnlyIfItsCommandsCameInTime(t *testing.T) {
	for stallsAt, accepted := range map[string]bool{"PACK": true, "0PACK": false} {
		onSite(t, func(t *testing.T, s *site) {
			s.writer = s.Token(auth.Write, func(c *auth.Credential) { c.Expires = time.Now().Add(time.Second) })
			request := s.pushOf("refs/heads/x", object.ID{}, "x")
			conn, at := s.open(receivePack, fmt.Sprint("Content-Length: ", len(request))), bytes.Index(request, []byte(stallsAt))
			defer conn.Close()
			conn.Write(request[:at])
			time.Sleep(5 * time.Second)
			conn.Write(request[at:])
			if text, _ := io.ReadAll(conn); bytes.Contains(text, []byte("ok refs/heads/x")) != accepted {
				t.Errorf("a push that stalled at %s got %q", stallsAt, text)
			}
		})
	}
}

func TestATokenIsNotCalledUnauthorizedWhileItsIssuerIsAway(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		issuer := s.trust()
		issuer.away = true
		if status, text := s.do("job", issuer.sign("job"), uploadPack, strings.NewReader("0000")); status != http.StatusServiceUnavailable {
			t.Errorf("got %d: %s", status, text)
		}
	})
}
