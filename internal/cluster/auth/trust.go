package auth

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
)

const (
	maxSignedTokenBytes = 16 << 10
	maxIssuers          = 256
	maxVerifiedTokens   = 16 << 10
	issuerTimeout       = 5 * time.Second
	// After issuerBurst calls, an issuer gets one in each issuerInterval.
	issuerBurst, issuerInterval = 4, time.Second
)

// issuerKeysSpan is how long an issuer's keys, and then a signature that they bore out, are believed. An issuer withdraws a
// key that was stolen, and tells no one.
var issuerKeysSpan = 10 * time.Minute

// Trust accepts the short-lived tokens that an OpenID Connect issuer, such as a CI system, signs.
// The issuer and audience select the Trust, so each set of permissions has its own audience.
type Trust struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// Claims must each match the token's claim of that name.
	Claims map[string]cluster.Pattern `json:"claims"`
}

// NewTrust returns the record that lets in the holders of matching tokens.
func NewTrust(trust Trust, name string, grant Grant) (Credential, error) {
	issuer, err := url.Parse(trust.Issuer)
	switch {
	case err != nil || issuer.Scheme != "https" && !net.ParseIP(issuer.Hostname()).IsLoopback():
		return Credential{}, errors.New("the issuer must be an https:// URL")
	case trust.Audience == "":
		return Credential{}, errors.New("name the audience that tokens will be issued for")
	case len(trust.Claims) == 0:
		return Credential{}, errors.New("require at least one claim: a public issuer signs tokens for anyone")
	}
	c := newCredential(KindTrust, trust.Issuer+"\x00"+trust.Audience, name, grant)
	c.Trust = &trust
	return c, nil
}

// claims is the body of a signed token.
type claims map[string]any

// strings returns a claim that is a string, a flag or a list of strings.
func (c claims) strings(name string) (values []string) {
	list, isList := c[name].([]any)
	if !isList {
		list = []any{c[name]}
	}
	for _, value := range list {
		switch value.(type) {
		case string, bool:
			values = append(values, fmt.Sprint(value))
		}
	}
	return values
}

func (t *Trust) accepts(c claims) error {
	for name, pattern := range t.Claims {
		matched := false
		for _, value := range c.strings(name) {
			matched = matched || pattern.Match(value)
		}
		if !matched {
			return fmt.Errorf("the token's %q claim is not one that is trusted", name)
		}
	}
	return nil
}

// Checker checks both kinds of token: the cluster's own, and those of trusted issuers. It calls an
// issuer only for its keys, when it meets one that it has not seen or they have grown old.
type Checker struct {
	ring        Cluster
	firstTokens []string
	issuers     *otter.Cache[string, issuerKeys]
	// paces outlive the verifiers, since a discovery that fails leaves none.
	paces    *otter.Cache[string, *rate.Limiter]
	verified *otter.Cache[string, verifiedToken]
}

// issuerKeys verifies by keys that are no older than read.
type issuerKeys struct {
	*oidc.IDTokenVerifier
	read time.Time
}

// verifiedToken spares checking one signature for each of a job's requests.
type verifiedToken struct {
	claims           claims
	checked, expires time.Time
}

// NewChecker checks tokens against ring.
func NewChecker(ring Cluster) *Checker {
	var firstTokens []string
	for _, secret := range ring.Secrets() {
		firstTokens = append(firstTokens, digest(KindToken, FirstToken(secret)))
	}
	return &Checker{
		firstTokens: firstTokens,
		ring:        ring,
		issuers:     otter.Must(&otter.Options[string, issuerKeys]{MaximumSize: maxIssuers}),
		paces:       otter.Must(&otter.Options[string, *rate.Limiter]{MaximumSize: maxIssuers}),
		verified:    otter.Must(&otter.Options[string, verifiedToken]{MaximumSize: maxVerifiedTokens}),
	}
}

// Check returns the identity that a token proves.
func (c *Checker) Check(ctx context.Context, user, token string) (Identity, error) {
	if !isSigned(token) {
		return c.stored(token).identify(user)
	}
	key := digest(KindTrust, token)
	known, seen := c.verified.GetIfPresent(key)
	if !seen || time.Since(known.checked) > issuerKeysSpan {
		seen, known.checked = false, time.Now()
		known.claims = unverifiedClaims(token)
	}
	// The record is looked up first and every time, so that a stranger cannot make us call an
	// address of their choice, and so that revoking it takes effect at once.
	record := c.trustFor(known.claims)
	who, err := record.identify(user)
	if err != nil {
		return Identity{}, err
	}
	if !seen {
		if known.expires, err = c.verify(ctx, record.Trust.Issuer, token); err != nil {
			return Identity{}, err
		}
		c.verified.Set(key, known)
	}
	if clock.Now().After(known.expires) {
		return Identity{}, ErrExpired
	}
	if err := record.Trust.accepts(known.claims); err != nil {
		return Identity{}, err
	}
	who.Subject, _ = known.claims["sub"].(string)
	who.Expires = known.expires
	return who, nil
}

// isSigned knows a signed token by its three parts, and by the encoding of `{"` that opens it.
func isSigned(token string) bool {
	return strings.HasPrefix(token, "eyJ") && strings.Count(token, ".") == 2
}

func unverifiedClaims(token string) (c claims) {
	if len(token) > maxSignedTokenBytes {
		return nil
	}
	body, err := base64.RawURLEncoding.DecodeString(strings.Split(token, ".")[1])
	if err != nil || json.Unmarshal(body, &c) != nil {
		return nil
	}
	return c
}

func (c *Checker) trustFor(token claims) *Credential {
	issuer, _ := token["iss"].(string)
	for _, audience := range token.strings("aud") {
		if record := c.ring.Credential(digest(KindTrust, issuer+"\x00"+audience)); record != nil {
			return record
		}
	}
	return nil
}

// verify checks a token's signature and times, and returns when it expires.
func (c *Checker) verify(ctx context.Context, issuer, token string) (time.Time, error) {
	if keys, ok := c.issuers.GetIfPresent(issuer); ok && time.Since(keys.read) > issuerKeysSpan {
		c.issuers.Invalidate(issuer)
	}
	verifier, err := c.issuers.Get(ctx, issuer, otter.LoaderFunc[string, issuerKeys](c.discover))
	if err != nil {
		return time.Time{}, errors.New("the token's issuer cannot be reached; try again shortly")
	}
	verified, err := verifier.Verify(ctx, token)
	if _, expired := errors.AsType[*oidc.TokenExpiredError](err); expired {
		return time.Time{}, ErrExpired
	} else if err != nil {
		return time.Time{}, errors.New("the token's signature could not be verified with its issuer's keys")
	}
	return verified.Expiry, nil
}

func (c *Checker) discover(ctx context.Context, issuer string) (issuerKeys, error) {
	pace, _ := c.paces.SetIfAbsent(issuer, rate.NewLimiter(rate.Every(issuerInterval), issuerBurst))
	paced := pacedTransport{pace}
	ctx = oidc.ClientContext(context.WithoutCancel(ctx), &http.Client{Timeout: issuerTimeout, Transport: paced})
	provider, err := oidc.NewProvider(ctx, issuer)
	if err != nil {
		// The error quotes the issuer's answer, which is not for a stranger to see.
		slog.Warn("cannot reach a trusted issuer", "issuer", issuer, "error", fmt.Sprintf("%.300v", err))
		return issuerKeys{}, err
	}
	// The audience has already selected the Trust.
	return issuerKeys{provider.Verifier(&oidc.Config{SkipClientIDCheck: true, Now: clock.Now}), time.Now()}, nil
}

// pacedTransport spaces out the calls to an issuer. Every forged token has its keys read again, so
// a stranger could otherwise get us banned there. Those who wait share one call.
type pacedTransport struct{ limiter *rate.Limiter }

func (t pacedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if err := t.limiter.Wait(r.Context()); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(r)
}

// Cluster is what a node knows with no network call.
type Cluster interface {
	Keyring
	cluster.Source
	Secrets() Secrets
	Keys() Keys
}

// stored returns the record of one of the cluster's own tokens, or nil. The first token's record goes by the secrets
// that this node holds now, and never by the hash that it was stored under.
func (c *Checker) stored(token string) *Credential {
	id, first := digest(KindToken, token), c.ring.State().FirstToken
	switch {
	case slices.Contains(c.firstTokens, id):
		return c.ring.Credential(cmp.Or(first, id))
	case id == first:
		return nil
	}
	return c.ring.Credential(id)
}
