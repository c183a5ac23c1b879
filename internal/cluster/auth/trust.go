package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
)

const (
	// issuerClockLead is how far ahead of the cluster's an issuer's clock may be.
	issuerClockLead = 5 * time.Minute
	maxTrustBytes   = 64 << 10
	maxAudiences    = 64
)

// issuerAlgorithms leaves out those with a shared key, or a public key could be used to sign.
var issuerAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// Trust accepts the short-lived tokens that an OpenID Connect issuer, such as a CI system, signs.
// The issuer and audience select the Trust, so each set of permissions has its own audience.
type Trust struct {
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// Claims has, for each claim that a token needs, the patterns of which one must match it.
	Claims map[string]List[cluster.Pattern] `json:"claims"`
	// Keys, if set, is the JSON Web Key Set of an issuer that nodes cannot call.
	Keys json.RawMessage `json:"keys,omitempty"`
}

// NewTrust returns the record that lets in the holders of matching tokens.
func NewTrust(trust Trust, name string, grant Grant) (Credential, error) {
	if err := trust.validate(); err != nil {
		return Credential{}, err
	}
	c := newCredential(KindTrust, canonicalIssuer(trust.Issuer)+"\x00"+trust.Audience, name, grant)
	c.Trust = &trust
	for _, pattern := range grant.Refs {
		if err := checkTemplate(pattern); err != nil {
			return Credential{}, err
		}
		c.FillsRefs = c.FillsRefs || placeholder.MatchString(string(pattern))
	}
	return c, nil
}

// anyTenant finds the addresses at which Entra signs users of any tenant in. No token names one as its issuer.
var anyTenant = regexp.MustCompile(`(?i)\{tenant_?id\}|^https://login\.microsoftonline\.\w+/(common|organizations|consumers)\b`)

// validate refuses a trust that could let no one in, or anyone.
func (t *Trust) validate() error {
	issuer, err := url.Parse(t.Issuer)
	encoded, _ := json.Marshal(t) // Keys that are not JSON are refused below.
	switch {
	case err != nil || !isSecure(issuer):
		return errors.New("the issuer must be an https:// URL")
	case strings.ContainsAny(t.Issuer, "?#* ") || strings.Contains(t.Issuer, "/.well-known/"):
		return errors.New(`give the issuer exactly as a token's "iss" claim has it, with no pattern, query or /.well-known/ path`)
	case anyTenant.MatchString(t.Issuer):
		return errors.New("tokens name their own tenant as their issuer, so put the tenant's id in the URL")
	case t.Audience == "" || strings.Contains(t.Audience, "*"):
		return errors.New("name the exact audience that tokens will be issued for")
	case len(t.Claims) == 0:
		return errors.New("require at least one claim: a public issuer signs tokens for anyone")
	case len(encoded) > maxTrustBytes:
		return fmt.Errorf("a trust's claims and keys may take at most %d bytes", maxTrustBytes)
	}
	for name, patterns := range t.Claims {
		if name == "" || len(patterns) == 0 {
			return errors.New("each claim needs a name and a pattern")
		}
	}
	if t.Keys != nil {
		_, err = parseKeys(t.Keys)
	}
	return err
}

// canonicalIssuer gives one spelling to an issuer. Auth0's ends in a slash and most do not, and people type either.
// Google's tokens may leave out the scheme.
func canonicalIssuer(issuer string) string {
	if issuer == "accounts.google.com" {
		return "https://" + issuer
	}
	return strings.TrimSuffix(issuer, "/")
}

func (t *Trust) accepts(c claims) error {
	for _, name := range slices.Sorted(maps.Keys(t.Claims)) {
		values := c.values(name)
		if !slices.ContainsFunc(t.Claims[name], func(p cluster.Pattern) bool { return slices.ContainsFunc(values, p.Match) }) {
			return fmt.Errorf("the token's %q claim is %.200q, which is not one that is trusted", name, strings.Join(values, ", "))
		}
	}
	return nil
}

// verifyIssued returns what an issuer's token proves, by the first of its audiences whose trust accepts it.
// The trust is looked up first, so that a stranger cannot make us call an address of their choice.
func (c *Checker) verifyIssued(ctx context.Context, token string) (who Identity, err error) {
	signed, err := jose.ParseSignedCompact(token, issuerAlgorithms)
	if err != nil {
		return who, errors.New("the token is not a JSON Web Token that is signed with a public-key algorithm, such as RS256")
	}
	body, err := parseClaims(signed.UnsafePayloadWithoutVerification())
	if err != nil {
		return who, errors.New("the token's claims are not JSON")
	}
	issuer, audiences := canonicalIssuer(body.text("iss")), body.values("aud")
	err = fmt.Errorf("%w: no trust has the issuer %.200q and the audience %.200q", ErrUnrecognised, issuer, strings.Join(audiences, " or "))
	for _, audience := range audiences[:min(len(audiences), maxAudiences)] {
		for _, spelling := range []string{issuer, issuer + "/"} { // Older records are stored under the one that was typed.
			record := c.cluster.Credential(digest(KindTrust, spelling+"\x00"+audience))
			if record == nil {
				continue
			}
			switch who, err = c.verifyBy(ctx, record, signed, body); {
			case err == nil, errors.Is(err, ErrIssuerAway), errors.Is(err, errBadSignature):
				return who, err
			}
		}
	}
	return who, err
}

func (c *Checker) verifyBy(ctx context.Context, record *Credential, signed *jose.JSONWebSignature, body claims) (Identity, error) {
	who, err := record.identify("")
	if err != nil {
		return who, err
	}
	expires, now := body.time("exp"), clock.Now()
	switch {
	case expires.IsZero():
		return who, errors.New("the token has no expiry; ask its issuer for a short-lived one")
	case now.After(expires):
		return who, ErrExpired
	case body.time("nbf").After(now.Add(issuerClockLead)):
		return who, errors.New("the token is not valid yet")
	}
	if who.signer, err = c.findSigner(ctx, record.Trust, signed); err != nil {
		return who, err
	}
	if err := record.Trust.accepts(body); err != nil {
		return who, err
	}
	who.Subject, who.Expires = body.subject(), who.noLaterThanExpiry(expires)
	who.claims = body
	if record.FillsRefs {
		who.Refs, err = body.fill(record.Refs)
	}
	return who, err
}

func (c *Checker) findSigner(ctx context.Context, trust *Trust, signed *jose.JSONWebSignature) (Signer, error) {
	named := signed.Signatures[0].Header.KeyID
	verifies := func(key signingKey) bool {
		if named != "" && named != key.KeyID {
			return false
		}
		_, err := signed.Verify(key.Key)
		return err == nil
	}
	if trust.Keys != nil {
		keys, err := parseKeys(trust.Keys)
		if err == nil {
			_, err = keys.find(verifies)
		}
		return Signer{}, err
	}
	issuer := c.issuer(canonicalIssuer(trust.Issuer))
	key, err := issuer.find(ctx, verifies)
	return Signer{issuer.url, key.thumbprint}, err
}
