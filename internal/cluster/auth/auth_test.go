package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/cluster"
)

var noState cluster.State

type ring map[string]*Credential

func (r ring) Credential(id string) *Credential { return r[id] }

func (ring) State() *cluster.State { return &noState }
func (ring) Secrets() Secrets      { return nil }
func (ring) Keys() Keys            { return Keys{Tokens: make([]byte, keyBytes)} }

func (r ring) add(c Credential) *Credential {
	r[c.ID] = &c
	return &c
}

func TestTokenWorksUntilItExpiresOrIsRevoked(t *testing.T) {
	keys, secret := ring{}, NewSecret()
	record := keys.add(NewToken(secret, "ci", Grant{Access: Read, Repos: []cluster.RepoID{7}}))
	if stored, _ := json.Marshal(record); strings.Contains(string(stored), secret[len(secretPrefix):]) {
		t.Fatalf("the record holds the secret: %s", stored)
	}
	who, err := NewChecker(keys).Check(t.Context(), "agent", secret)
	if err != nil || who.String() != "agent@ci" {
		t.Fatalf("got %v, %v", who, err)
	}
	for _, wrong := range []string{"", NewSecret(), record.ID} {
		if _, err := NewChecker(keys).Check(t.Context(), "agent", wrong); !errors.Is(err, ErrUnrecognised) {
			t.Errorf("token %q: %v", wrong, err)
		}
	}
	record.Expires = time.Now().Add(-time.Second)
	if _, err := NewChecker(keys).Check(t.Context(), "agent", secret); !errors.Is(err, ErrExpired) {
		t.Errorf("expired: %v", err)
	}
	delete(keys, record.ID)
	if err := NewChecker(keys).Confirm(t.Context(), who.Issue()); !errors.Is(err, ErrUnrecognised) {
		t.Errorf("revoked: %v", err)
	}
}

func TestGrantLimitsRepositoryAndRefs(t *testing.T) {
	write := func(refs ...string) Grant {
		g := Grant{Access: Write, Repos: []cluster.RepoID{1}}
		for _, ref := range refs {
			g.Refs = append(g.Refs, RefPattern(ref))
		}
		return g
	}
	for _, c := range []struct {
		grant Grant
		repo  cluster.RepoID
		ref   string
		want  bool
	}{
		{write(), 1, "refs/tags/v1", true},
		{write(), 2, "refs/heads/x", false},
		{Grant{Access: Read, Repos: []cluster.RepoID{1}}, 1, "refs/heads/x", false},
		{Grant{Access: Admin}, 2, "refs/heads/x", true},
		{write("agents/*"), 1, "refs/heads/agents/7/task", true},
		{write("agents/*"), 1, "refs/tags/agents/7", false},
		{write("agents/*"), 1, "refs/for/main", false},
		{write("main"), 1, "refs/for/main", true},
		{write("refs/for/main"), 1, "refs/for/main", true},
		{write("refs/for/main"), 1, "refs/heads/main", false},
	} {
		if got := c.grant.MayChange(c.repo, c.ref); got != c.want {
			t.Errorf("%+v may change %s in %d: %v", c.grant, c.ref, c.repo, got)
		}
	}
}

func TestPublicKeyIsNoToken(t *testing.T) {
	public, _, _ := ed25519.GenerateKey(nil)
	key, _ := ssh.NewPublicKey(public)
	record, err := NewKey(string(ssh.MarshalAuthorizedKey(key)), "laptop", Grant{Access: Admin})
	if err != nil {
		t.Fatal(err)
	}
	keys := ring{}
	keys.add(record)
	if _, err := CheckKey(keys, "git", key); err != nil {
		t.Fatal(err)
	}
	if _, err := NewChecker(keys).Check(t.Context(), "git", string(key.Marshal())); err == nil {
		t.Fatal("knowing a public key was enough")
	}
}

func TestSignedTokensAreMappedToPermissions(t *testing.T) {
	signer, _ := rsa.GenerateKey(rand.Reader, 2048)
	forger, _ := rsa.GenerateKey(rand.Reader, 2048)
	issuer := &oidctest.Server{
		PublicKeys: []oidctest.PublicKey{{PublicKey: signer.Public(), KeyID: "k", Algorithm: oidc.RS256}},
	}
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		issuer.ServeHTTP(w, r)
	}))
	defer server.Close()
	issuer.SetIssuer(server.URL)
	sign := func(key *rsa.PrivateKey, audience, subject string, life time.Duration) string {
		body, _ := json.Marshal(claims{"iss": server.URL, "aud": audience, "sub": subject, "exp": time.Now().Add(life).Unix()})
		return oidctest.SignIDToken(key, "k", oidc.RS256, string(body))
	}

	keys := ring{}
	trust := Trust{Issuer: server.URL, Audience: "coppice", Claims: map[string]List[cluster.Pattern]{"sub": {"repo:acme/*"}}}
	record, err := NewTrust(trust, "ci", Grant{Access: Write, Repos: []cluster.RepoID{3}})
	if err != nil {
		t.Fatal(err)
	}
	checker, good := NewChecker(keys), sign(signer, "coppice", "repo:acme/app", time.Hour)
	if _, err := checker.Check(t.Context(), "job", good); err == nil || calls.Load() > 0 {
		t.Fatalf("an untrusted issuer: %v, after %d calls to it", err, calls.Load())
	}
	keys.add(record)
	if who, err := checker.Check(t.Context(), "job", good); err != nil || !who.Allows(3, Write) || who.Person() != "repo:acme/app" {
		t.Fatalf("got %+v, %v", who, err)
	}
	before := calls.Load()
	_, err = checker.Check(t.Context(), "job", sign(signer, "coppice", "repo:acme/other", time.Hour))
	if err != nil || calls.Load() != before {
		t.Errorf("a second token: %v, after %d more calls to the issuer", err, calls.Load()-before)
	}
	for name, token := range map[string]string{
		"forged":           sign(forger, "coppice", "repo:acme/app", time.Hour),
		"expired":          sign(signer, "coppice", "repo:acme/app", -time.Hour),
		"another audience": sign(signer, "else", "repo:acme/app", time.Hour),
		"another subject":  sign(signer, "coppice", "repo:evil/app", time.Hour),
		"unsigned":         "eyJhbGciOiJub25lIn0." + strings.Split(good, ".")[1] + ".",
	} {
		for range 2 { // The second try meets the cache.
			if _, err := checker.Check(t.Context(), "job", token); err == nil {
				t.Errorf("a token was accepted: %s", name)
			}
		}
	}
	forged, before, began := sign(forger, "coppice", "repo:acme/app", time.Hour), calls.Load(), time.Now()
	for range 2 * issuerBurst {
		checker.Check(t.Context(), "job", forged)
	}
	if made := calls.Load() - before; made > issuerBurst+int64(time.Since(began)/issuerInterval) {
		t.Errorf("a forger had us call the issuer %d times in %v", made, time.Since(began))
	}
	delete(keys, record.ID)
	if _, err := checker.Check(t.Context(), "job", good); err == nil {
		t.Error("a token outlived its trust")
	}
}

func FuzzCheck(f *testing.F) {
	f.Add("eyJhbGciOiJub25lIn0.eyJpc3MiOiJ4IiwiYXVkIjpbImEiLDFdfQ.")
	checker := NewChecker(ring{})
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := checker.Check(t.Context(), "", token); err == nil {
			t.Fatal("an empty keyring let someone in")
		}
	})
}

// An issuer that is already refusing us is the one that must not be called again for every forged token.
func TestForgedTokensCallAFailingIssuerSeldom(t *testing.T) {
	for _, failing := range []string{"/keys", "/.well-known/openid-configuration"} {
		var calls atomic.Int64
		issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if calls.Add(1); r.URL.Path == failing {
				http.Error(w, "slow down", http.StatusTooManyRequests)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprintf(w, `{"issuer": "http://%s", "jwks_uri": "http://%[1]s/keys"}`, r.Host)
		}))
		defer issuer.Close()
		record, err := NewTrust(Trust{Issuer: issuer.URL, Audience: "coppice", Claims: map[string]List[cluster.Pattern]{"sub": {"*"}}}, "ci", Grant{Access: Read, Repos: []cluster.RepoID{1}})
		if err != nil {
			t.Fatal(err)
		}
		keys, part := ring{}, func(text string) string { return base64.RawURLEncoding.EncodeToString([]byte(text)) }
		keys.add(record)
		forged := part(`{"alg":"RS256"}`) + "." + part(fmt.Sprintf(`{"iss":%q,"aud":"coppice","exp":9999999999}`, issuer.URL)) + "." + part("forged")

		checker, began := NewChecker(keys), time.Now()
		for time.Since(began) < 2*issuerInterval {
			if _, err := checker.Check(t.Context(), "job", forged); err == nil {
				t.Fatal("a forged token was accepted")
			}
		}
		if calls.Load() > issuerBurst+int64(time.Since(began)/issuerInterval) {
			t.Errorf("while %s failed, a forger had us call the issuer %d times in %v", failing, calls.Load(), time.Since(began))
		}
	}
}

func TestAKeyThatItsIssuerWithdrawsStopsWorking(t *testing.T) {
	defer func(usual time.Duration) { issuerKeysSpan = usual }(issuerKeysSpan)
	issuerKeysSpan = 50 * time.Millisecond
	stolen, _ := rsa.GenerateKey(rand.Reader, 2048)
	next, _ := rsa.GenerateKey(rand.Reader, 2048)
	var issuer atomic.Pointer[oidctest.Server]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { issuer.Load().ServeHTTP(w, r) }))
	defer server.Close()
	publish := func(key *rsa.PrivateKey) {
		s := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.RS256}}}
		s.SetIssuer(server.URL)
		issuer.Store(s)
	}
	sign := func(subject string) string {
		body, _ := json.Marshal(claims{"iss": server.URL, "aud": "coppice", "sub": subject, "exp": time.Now().Add(time.Hour).Unix()})
		return oidctest.SignIDToken(stolen, "k", oidc.RS256, string(body))
	}
	record, _ := NewTrust(Trust{Issuer: server.URL, Audience: "coppice", Claims: map[string]List[cluster.Pattern]{"sub": {"*"}}}, "ci", Grant{Access: Read, Repos: []cluster.RepoID{1}})
	keys := ring{}
	keys.add(record)
	checker, seen := NewChecker(keys), sign("seen")
	publish(stolen)
	if _, err := checker.Check(t.Context(), "job", seen); err != nil {
		t.Fatal(err)
	}
	publish(next)
	time.Sleep(2 * issuerKeysSpan)
	for _, token := range []string{seen, sign("new")} {
		if who, err := checker.Check(t.Context(), "job", token); err == nil {
			t.Errorf("the token %q outlived the key that signed it", who.Subject)
		}
	}
}
