package auth

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/support/background"
)

// mockIssuer answers every HTTP call of its test, with no network.
type mockIssuer struct {
	ring
	t       *testing.T
	checker *Checker
	url     string
	key     atomic.Pointer[jose.JSONWebKey]
	away    atomic.Bool
}

func newMockIssuer(t *testing.T) *mockIssuer {
	i, usual := &mockIssuer{ring: ring{}, t: t, url: "https://issuer.invalid"}, http.DefaultTransport
	i.checker, http.DefaultTransport = NewChecker(i.ring), i
	t.Cleanup(func() { http.DefaultTransport = usual })
	i.replaceKey()
	return i
}

func (i *mockIssuer) replaceKey() {
	i.key.Store(&jose.JSONWebKey{Key: ed25519.NewKeyFromSeed(randomBytes(keyBytes)), KeyID: NewSecret()})
}

func (i *mockIssuer) keySet() []byte {
	fields := must(i.key.Load().Public().MarshalJSON())[1:]
	return fmt.Appendf(nil, `{"keys":[{"kty":"of the future"},{"x5c":["AAAA"],"x5t":"AA==",%s]}`, fields)
}

func (i *mockIssuer) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	switch {
	case i.away.Load():
		answer.WriteHeader(http.StatusTooManyRequests)
	case r.URL.Path == discoveryPath:
		fmt.Fprintf(answer, `{"issuer":%q,"jwks_uri":"https://keys.invalid/keys"}`, i.url)
	default:
		answer.Write(i.keySet())
	}
	return answer.Result(), nil
}

func (i *mockIssuer) wants(claim, patterns string) Trust {
	trust := Trust{Issuer: i.url, Audience: "coppice", Claims: map[string]List[cluster.Pattern]{}}
	for pattern := range strings.FieldsSeq(patterns) {
		trust.Claims[claim] = append(trust.Claims[claim], cluster.Pattern(pattern))
	}
	return trust
}

func (i *mockIssuer) trust(claim, patterns string, refs ...string) *Credential {
	return i.add(must(NewTrust(i.wants(claim, patterns), "ci", grantOf(Write, refs...))))
}

// sign returns a token that lasts an hour, with some claims added or replaced.
func (i *mockIssuer) sign(more string) string {
	body := claims{"iss": i.url, "aud": "coppice", "sub": "job", "exp": time.Now().Add(time.Hour).Unix()}
	maps.Copy(body, must(parseClaims([]byte(more))))
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: i.key.Load()}, nil))
	return must(must(signer.Sign(must(json.Marshal(body)))).CompactSerialize())
}

func (i *mockIssuer) check(token string) (Identity, error) {
	return i.checker.Check(i.t.Context(), "", token)
}

func (i *mockIssuer) require(when, token string, want error) {
	i.t.Helper()
	if _, err := i.check(token); !errors.Is(err, want) {
		i.t.Errorf("%s: got %v, want %v", when, err, want)
	}
}

func TestClaimsMatchInTheFormsThatIssuersGiveThem(t *testing.T) {
	for _, c := range []struct{ claim, patterns, accepted, refused string }{
		{"runner_id", "7", `{"runner_id":7}`, `{"runner_id":70}`},
		{"id", "9007199254740993", `{"id":9007199254740993}`, `{"id":9007199254740992}`},
		{"email_verified", "true", `{"email_verified":true}`, `{"email_verified":false}`},
		{"kubernetes.io.pod.name", "a*", `{"kubernetes.io":{"pod":{"name":"a1"}}}`, `{"kubernetes.io":{"pod":"a1"}}`},
		{"https://a.example/roles", "ci", `{"https://a.example/roles":["x","ci"]}`, `{"https://a.example/roles":[]}`},
		{"scp", "git.write", `{"scp":"openid git.write"}`, `{"scp":"openid git.writer"}`},
		{"sub", "job other", `{}`, `{"sub":"job other"}`},
		{"environment", "*", `{"environment":"live"}`, `{"environment":null}`},
		{"sub", "job", `{"aud":["https://a.example/userinfo","coppice"]}`, `{"aud":["coppice2"]}`},
		{"sub", "job", `{"exp":1e30}`, `{"exp":null}`},
		{"sub", "job", fmt.Sprintf(`{"nbf":%d}`, time.Now().Unix()+60), `{"nbf":1e11}`},
	} {
		i := newMockIssuer(t)
		i.trust(c.claim, c.patterns)
		i.require(c.accepted, i.sign(c.accepted), nil)
		if _, err := i.check(i.sign(c.refused)); err == nil {
			t.Errorf("%s=%s accepts %s", c.claim, c.patterns, c.refused)
		}
	}
}

func TestAnIssuerMayBeSpeltEitherWay(t *testing.T) {
	for _, c := range []struct{ typed, published, signed string }{
		{"https://a.invalid/", "https://a.invalid", "https://a.invalid"},
		{"https://a.invalid", "https://a.invalid/", "https://a.invalid/"},
		{"https://accounts.google.com", "https://accounts.google.com", "accounts.google.com"},
	} {
		i := newMockIssuer(t)
		i.url = c.typed
		i.trust("sub", "job")
		i.url = c.published
		i.require(c.typed, i.sign(fmt.Sprintf(`{"iss":%q}`, c.signed)), nil)
	}
}

func TestATrustAsItWasFirstStoredStillWorks(t *testing.T) {
	i := newMockIssuer(t)
	i.url += "/"
	var record Credential
	must(0, json.Unmarshal(fmt.Appendf(nil, `{"id":%q,"kind":"trust","name":"ci","access":"write","repo":3,"refs":["refs/heads/{x}"],
		"created":"2026-01-01T00:00:00Z","trust":{"issuer":%q,"audience":"coppice","claims":{"sub":"j*"}}}`,
		digest(KindTrust, i.url+"\x00coppice"), i.url), &record))
	i.add(record)
	if who, err := i.check(i.sign(`{}`)); !who.MayChange(3, "refs/heads/{x}") {
		t.Errorf("got %+v, %v", who, err)
	}
}

func TestATrustThatCouldNotMeanWhatItSaysIsRefused(t *testing.T) {
	for _, c := range []struct{ issuer, refs string }{
		{"http://a.invalid", "x"},
		{"https://a.invalid" + discoveryPath, "x"},
		{"https://login.microsoftonline.com/common/v2.0", "x"},
		{"https://a.invalid/{tenantid}/v2.0", "x"},
		{"https://a.invalid", "agents/{sub}*"},
		{"https://a.invalid", "agents/{sub}-*"},
		{"https://a.invalid", "agents/*-{sub}"},
		{"https://a.invalid", "agents/{org}-{sub}/*"},
		{"https://a.invalid", "agents/{sub/*"},
	} {
		if _, err := NewTrust((&mockIssuer{url: c.issuer}).wants("sub", "*"), "ci", grantOf(Write, c.refs)); err == nil {
			t.Errorf("%v is accepted", c)
		}
	}
}

func TestAClaimIsOneLiteralPartOfAName(t *testing.T) {
	i := newMockIssuer(t)
	i.trust("aud", "*", "agents/{sub}/*")
	for subject, part := range map[string]string{
		`"bob"`: "bob", `"bob@a.example"`: "bob@a.example", `7`: "7", `"*"`: "%2A", `"bob/x"`: "bob%2Fx", `"bob%2Fx"`: "bob%252Fx",
		`"system:serviceaccount:ci:bot"`: "system%3Aserviceaccount%3Aci%3Abot", `".."`: "%2E%2E", `"{aud}"`: "%7Baud%7D",
		`""`: "", `null`: "", `["bob","eve"]`: "",
	} {
		who, err := i.check(i.sign(`{"sub":` + subject + `}`))
		if part == "" && err != nil {
			continue
		}
		if fmt.Sprint(who.Refs) != "[refs/heads/agents/"+part+"/*]" || part == "" {
			t.Errorf("%s gives %v, %v", subject, who.Refs, err)
		}
	}
}

func FuzzEscapePart(f *testing.F) {
	for _, seed := range []string{"a.lock", "a..lock", ".lock", "a@{b", "\xff é~", "a."} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value string) {
		part := escapePart(value)
		if back, _ := url.PathUnescape(part); back != value || strings.ContainsAny(part, "/*") {
			t.Errorf("%q gives %q", value, part)
		}
		if err := protocol.CheckRefName("refs/heads/" + part); err != nil && value != "" && len(part) < 200 {
			t.Errorf("%q gives %q: %v", value, part, err)
		}
	})
}

func TestLongSubjectsStayDistinct(t *testing.T) {
	long := strings.Repeat("é", maxSubjectBytes)
	if a, b := (claims{"sub": long + "a"}).subject(), (claims{"sub": long + "b"}).subject(); a == b || len(a) > maxSubjectBytes {
		t.Errorf("got %q and %q", a, b)
	}
}

func TestAnIssuerThatIsAwayCostsNoTokenItsGoodName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := newMockIssuer(t)
		i.trust("sub", "*")
		token := i.sign(`{}`)
		i.away.Store(true)
		i.require("before any key was read", token, ErrIssuerAway)
		i.away.Store(false)
		i.require("once it is back", token, nil)
		i.away.Store(true)
		time.Sleep(issuerKeysSpan - time.Minute)
		i.require("a known token, by keys that are still believed", token, nil)
		i.require("a new token, by the same keys", i.sign(`{"sub":"new"}`), nil)
		i.replaceKey()
		i.require("by a key that cannot be read", i.sign(`{}`), ErrIssuerAway)
		time.Sleep(2 * time.Minute)
		i.require("by keys that are too old", token, ErrIssuerAway)
		i.away.Store(false)
		i.require("by the new key", i.sign(`{}`), nil)
	})
}

func TestAnIssuerThatKeepsFailingIsNamedWhileItsKeysAreStillBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := newMockIssuer(t)
		i.trust("sub", "*")
		token := i.sign(`{}`)
		for _, away := range []bool{false, true, false} {
			i.away.Store(away)
			for range 6 {
				i.require("a sound token", token, nil)
				time.Sleep(time.Minute)
			}
			failing := background.Failing()
			if slices.ContainsFunc(failing, func(f background.Failure) bool { return f.Subject == i.url }) != away {
				t.Errorf("away: %v; failing: %v", away, failing)
			}
		}
	})
}

func TestWhatAnIssuersTokenMintsEndsWithTheKeyThatSignedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := newMockIssuer(t)
		i.trust("sub", "*", "agents/{sub}/*")
		token, child := i.mint(t, must(i.check(i.sign(`{}`))))
		if child.Subject != "job" || fmt.Sprint(child.Refs) != "[refs/heads/agents/job/*]" {
			t.Errorf("the child is %+v", child)
		}
		if must(i.check(i.sign(`{"sub":"other"}`))).MayRevoke(child.Minted) {
			t.Error("another subject may revoke it")
		}
		i.require("at first", token, nil)
		i.replaceKey()
		time.Sleep(issuerKeysSpan)
		i.require("once the key is withdrawn", token, errBadSignature)
	})
}

func TestATokenEndsWithATrustThatExpiresFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i := newMockIssuer(t)
		i.trust("sub", "*").Expires = time.Now().Add(time.Minute)
		token := i.sign(`{}`)
		i.require("at first", token, nil)
		time.Sleep(61 * time.Second)
		i.require("later", token, ErrExpired)
	})
}

func TestEachOfATokensAudiencesIsTried(t *testing.T) {
	i := newMockIssuer(t)
	i.trust("sub", "job")
	other := i.wants("sub", "someone-else")
	other.Audience = "first"
	i.add(must(NewTrust(other, "other", grantOf(Read))))
	i.require("with two trusts", i.sign(`{"aud":["first","coppice"]}`), nil)
}

func TestATrustWithItsOwnKeysNeedsNoIssuer(t *testing.T) {
	i := newMockIssuer(t)
	trust := i.wants("sub", "job")
	trust.Keys = i.keySet()
	i.add(must(NewTrust(trust, "pods", grantOf(Read))))
	i.away.Store(true)
	i.require("by its key", i.sign(`{}`), nil)
	i.replaceKey()
	i.require("by another", i.sign(`{}`), errBadSignature)
	trust.Keys = fmt.Appendf(nil, `{"keys":[%s]}`, must(i.key.Load().MarshalJSON()))
	if _, err := NewTrust(trust, "pods", grantOf(Read)); err == nil {
		t.Error("a private key would have been stored")
	}
}
