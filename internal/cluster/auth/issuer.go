package auth

import (
	"context"
	"crypto"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/panics"
)

const (
	issuerTimeout = 5 * time.Second
	// After issuerBurst calls, an issuer gets one in each issuerInterval.
	issuerBurst, issuerInterval = 4, time.Second
	// Keys that are in use are read again in the background once they are keysRefreshAge old, and if that fails, every
	// keysRetryInterval.
	keysRefreshAge, keysRetryInterval = 2 * time.Minute, 30 * time.Second
	maxIssuerAnswerBytes              = 1 << 20
	discoveryPath                     = "/.well-known/openid-configuration"
)

// issuerKeysSpan is how long an issuer's keys are believed. An issuer withdraws a key that was stolen, and tells no one.
var issuerKeysSpan = 20 * time.Minute

var (
	// ErrIssuerAway means that a token could not be judged. It is no refusal, and the token may be sound.
	ErrIssuerAway = errors.New("the token's issuer does not give this node its keys; nothing was changed, so try again shortly")

	errBadSignature = errors.New("the token's signature could not be verified with its issuer's keys")
)

type signingKey struct {
	jose.JSONWebKey
	thumbprint string
}

type keySet []signingKey

// parseKeys reads a JSON Web Key Set. Issuers also publish keys for other uses and of other types, which it passes over.
func parseKeys(text []byte) (keys keySet, _ error) {
	var set struct{ Keys []map[string]json.RawMessage }
	if err := json.Unmarshal(text, &set); err != nil {
		return nil, errors.New("the keys are not a JSON Web Key Set")
	}
	for _, fields := range set.Keys {
		// Nothing rests on a key's certificate, and the library would refuse the key for any flaw in that.
		maps.DeleteFunc(fields, func(name string, _ json.RawMessage) bool { return strings.HasPrefix(name, "x5") })
		var key jose.JSONWebKey
		if key.UnmarshalJSON(must(json.Marshal(fields))) != nil {
			continue
		}
		if !key.IsPublic() {
			return nil, errors.New("the key set has a private key in it")
		}
		if sum, err := key.Thumbprint(crypto.SHA256); err == nil && key.Use != "enc" {
			keys = append(keys, signingKey{key, base64.RawURLEncoding.EncodeToString(sum)})
		}
	}
	if len(keys) == 0 {
		return nil, errors.New("the key set has no key for signatures")
	}
	return keys, nil
}

func (keys keySet) find(wanted func(signingKey) bool) (signingKey, error) {
	if i := slices.IndexFunc(keys, wanted); i >= 0 {
		return keys[i], nil
	}
	return signingKey{}, errBadSignature
}

// issuer is a node's cache of the keys that one issuer publishes.
type issuer struct {
	url    string
	client http.Client
	last   atomic.Pointer[reading]
	flight singleflight.Group
	early  rate.Sometimes
}

// reading is what an issuer published at some moment after began.
type reading struct {
	keys  keySet
	began time.Time
}

func (c *Checker) issuer(url string) *issuer {
	found, _ := c.issuers.ComputeIfAbsent(url, func() (_ *issuer, cancel bool) {
		transport := issuerTransport{rate.NewLimiter(rate.Every(issuerInterval), issuerBurst)}
		return &issuer{
			url: url, client: http.Client{Timeout: issuerTimeout, Transport: transport},
			early: rate.Sometimes{Interval: keysRetryInterval},
		}, false
	})
	return found
}

// ConfirmSigner is the issuer's part of Confirm. It fails once a key has been withdrawn.
func (c *Checker) ConfirmSigner(ctx context.Context, s Signer) error {
	if s == (Signer{}) {
		return nil
	}
	_, err := c.issuer(s.Issuer).find(ctx, func(key signingKey) bool { return key.thumbprint == s.Thumbprint })
	return err
}

// find returns a key of the issuer's. A key may be new, so only a reading that began after the call shows that there is none.
func (i *issuer) find(ctx context.Context, wanted func(signingKey) bool) (signingKey, error) {
	asked := time.Now()
	if last := i.last.Load(); last != nil && asked.Sub(last.began) < issuerKeysSpan {
		if asked.Sub(last.began) > keysRefreshAge {
			i.early.Do(func() { i.refresh() })
		}
		if key, err := last.keys.find(wanted); err == nil {
			return key, nil
		}
	}
	for {
		select {
		case result := <-i.refresh():
			if result.Err != nil {
				return signingKey{}, ErrIssuerAway
			}
		case <-ctx.Done():
			return signingKey{}, ErrIssuerAway
		}
		if last := i.last.Load(); !last.began.Before(asked) {
			return last.keys.find(wanted)
		}
	}
}

// refresh starts a reading, or joins the one that is under way.
func (i *issuer) refresh() <-chan singleflight.Result {
	return i.flight.DoChan("", func() (any, error) {
		err := panics.Guard(i.read)
		// The error may quote the issuer's answer, which is for an operator to see, and not for a stranger.
		background.NoteOf(context.Background(), "read_issuer_keys", i.url, err)
		return nil, err
	})
}

func (i *issuer) read() error {
	began := time.Now()
	var discovered struct {
		Issuer  string `json:"issuer"`
		KeysURL string `json:"jwks_uri"`
	}
	if err := i.get(i.url+discoveryPath, &discovered); err != nil {
		return err
	}
	if canonicalIssuer(discovered.Issuer) != i.url {
		return fmt.Errorf("it calls itself %q, so the trust must name that", discovered.Issuer)
	}
	var published json.RawMessage
	if err := i.get(discovered.KeysURL, &published); err != nil {
		return err
	}
	keys, err := parseKeys(published)
	if err == nil {
		i.last.Store(&reading{keys, began})
	}
	return err
}

func (i *issuer) get(url string, into any) error {
	answer, err := i.client.Get(url)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", url, answer.Status)
	}
	return json.NewDecoder(io.LimitReader(answer.Body, maxIssuerAnswerBytes)).Decode(into)
}

// issuerTransport refuses plain HTTP, even after a redirect, and spaces out the calls. Every forged token has the
// keys read again, so a stranger could otherwise get us banned there.
type issuerTransport struct{ pace *rate.Limiter }

func (t issuerTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if !isSecure(r.URL) {
		return nil, errors.New("keys must come over HTTPS")
	}
	if err := t.pace.Wait(r.Context()); err != nil {
		return nil, err
	}
	return http.DefaultTransport.RoundTrip(r)
}

func isSecure(u *url.URL) bool {
	if u.Scheme == "http" {
		return net.ParseIP(u.Hostname()).IsLoopback()
	}
	return u.Scheme == "https" && u.Host != ""
}
