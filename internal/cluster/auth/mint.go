package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"

	"coppice.dev/coppice/internal/cluster/clock"
)

// A minted token is a JSON Web Token that the cluster signs, and does not store. It carries its own grant, and names
// its root: the stored credential that it descends from. Its holder counts as the root for rules, quotas and shares.
//
// Its ID is its line of descent, ROOT.CHILD.GRANDCHILD. Revoking it stores a record under that ID, and
// a check looks up each prefix, so a token dies with any of its ancestors. Each part after the root holds the token's
// expiry, a nonce and a MAC, so the ID is all that a revocation needs.

const (
	// defaultMintedTTL is the life of a token for which none is asked, if its parent lasts so long.
	defaultMintedTTL = 24 * time.Hour
	maxGenerations   = 8
	// maxMintedBytes keeps a token's header within the 8 KiB that proxies allow.
	maxMintedBytes = 5 << 10

	idNonceBytes, idMACBytes = 6, 4
)

var idEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

// ErrNoKeys means that the node has yet to reach the catalog group with its present secret.
var ErrNoKeys = errors.New("this node does not have the cluster's keys yet; try again shortly")

type mintedClaims struct {
	ID      string `json:"jti"`
	Expires int64  `json:"exp"`
	Subject string `json:"sub,omitempty"`
	Label   string `json:"label,omitempty"`
	Grant
	Root        string `json:"root"`
	RootCreated int64  `json:"root_created"`
	Signer      Signer `json:"signer,omitzero"`
}

// Mint returns a token that allows no more than its parent does, and lasts no longer. A ttl of zero asks for the default.
func Mint(c Cluster, parent Identity, label string, grant Grant, ttl time.Duration) (token string, child Identity, _ error) {
	key := c.Keys().Tokens
	if key == nil {
		return "", child, ErrNoKeys
	}
	if grant.Access == Write && len(grant.Refs) == 0 {
		grant.Refs = parent.Refs
	}
	grant.Shared = grant.Shared || parent.Shared
	if err := parent.covers(grant); err != nil {
		return "", child, err
	}
	if strings.Count(parent.Minted, ".") == maxGenerations {
		return "", child, fmt.Errorf("a token may be at most %d mintings away from a stored one", maxGenerations)
	}
	wanted := clock.Now().Add(cmp.Or(ttl, defaultMintedTTL))
	if ttl != 0 && parent.noLaterThanExpiry(wanted).Before(wanted) {
		return "", child, fmt.Errorf("a token cannot outlast the one that mints it, which expires at %s; "+
			"ask for a shorter ttl, or for none", parent.Expires.UTC().Format(time.RFC3339))
	}
	expires := parent.noLaterThanExpiry(wanted.Add(time.Second - 1)).Unix() // rounded up, but not past the parent's
	body := must(json.Marshal(mintedClaims{
		ID: mintedID(key, parent.lineage(), expires, randomBytes(idNonceBytes)), Expires: expires, Label: label, Grant: grant,
		Subject: parent.Subject, Root: parent.ID, RootCreated: parent.Created.UnixNano(), Signer: parent.signer,
	}))
	signed := must(must(jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: key}, nil)).Sign(body))
	token = secretPrefix + must(signed.CompactSerialize())
	if len(token) > maxMintedBytes {
		return "", child, fmt.Errorf("the token would be over %d bytes; give it fewer patterns or repositories", maxMintedBytes)
	}
	child, err := verifyMinted(c, token)
	return token, child, err
}

func parseMinted(token string) (*jose.JSONWebSignature, error) {
	return jose.ParseSignedCompact(strings.TrimPrefix(token, secretPrefix), []jose.SignatureAlgorithm{jose.HS256})
}

func verifyMinted(c Cluster, token string) (Identity, error) {
	key := c.Keys().Tokens
	signed, err := parseMinted(token)
	if err != nil || key == nil {
		return Identity{}, ErrUnrecognised
	}
	var minted mintedClaims
	if body, err := signed.Verify(key); err != nil || json.Unmarshal(body, &minted) != nil {
		return Identity{}, ErrUnrecognised
	}
	who, err := c.Credential(minted.Root).identify("")
	if err != nil {
		return who, err
	}
	// Not even the key makes an administrator. The root's patterns are left out, since they may be templates.
	most := Grant{Access: who.Access, Repos: who.Repos}
	if who.Created.UnixNano() != minted.RootCreated || most.covers(minted.Grant) != nil {
		return Identity{}, ErrUnrecognised
	}
	minted.Shared = minted.Shared || who.Shared // A migration may have declared the root since.
	who.Minted, who.Label, who.Grant, who.Expires = minted.ID, minted.Label, minted.Grant, time.Unix(minted.Expires, 0).UTC()
	who.Subject, who.signer, who.opensAll = minted.Subject, minted.Signer, false
	return who, nil
}

// IDOfToken returns the ID by which a token is revoked, so that the token itself need not be sent. It checks nothing.
func IDOfToken(text string) (id string, isToken bool) {
	text = strings.TrimSpace(text)
	if !strings.HasPrefix(text, secretPrefix) || Redact(text) != Redacted {
		return "", false
	}
	var minted mintedClaims
	if signed, err := parseMinted(text); err == nil && json.Unmarshal(signed.UnsafePayloadWithoutVerification(), &minted) == nil {
		return minted.ID, true
	}
	return ShortID(digest(KindToken, text)), true
}

// lineage is how the IDs of the tokens that a caller mints begin. Each subject of a trust has its own.
func (who Identity) lineage() string {
	switch {
	case who.Minted != "":
		return who.Minted
	case who.Subject != "":
		return ShortID(who.ID) + "-" + ShortID(digest(KindTrust, who.Subject))
	}
	return ShortID(who.ID)
}

// MayRevoke reports whether a minted token is the caller's own or its descendant, or the caller is an administrator.
func (who Identity) MayRevoke(mintedID string) bool {
	return who.Access == Admin || strings.HasPrefix(mintedID+".", who.lineage()+".")
}

// Allowance is what revocations count against. Each generation of a family has its own, so no token can spend what an
// ancestor needs in order to revoke it. One for each token would bound nothing, since a token can mint any number.
type Allowance struct {
	// Family is the first part of its tokens' IDs. It names a stored credential, or one subject of a trust.
	Family string `json:"family"`
	// Generation counts the mintings from there.
	Generation int `json:"generation"`
}

// Allowance is the caller's own.
func (who Identity) Allowance() Allowance { return allowanceOf(who.lineage()) }

// ChargedTo returns a revocation's Allowance. One that names none may have been made by the revoked token itself.
func (c *Credential) ChargedTo() Allowance {
	if c.Allowance == nil {
		return allowanceOf(c.ID)
	}
	return *c.Allowance
}

func allowanceOf(lineage string) Allowance {
	family, _, _ := strings.Cut(lineage, ".")
	return Allowance{family, strings.Count(lineage, ".")}
}

func mintedID(key []byte, lineage string, expires int64, nonce []byte) string {
	part := append(binary.AppendUvarint(nil, uint64(expires)), nonce...)
	mac := hmac.New(sha256.New, key)
	fmt.Fprintf(mac, "id %s %x", lineage, part)
	return lineage + "." + idEncoding.EncodeToString(append(part, mac.Sum(nil)[:idMACBytes]...))
}

// NewRevocation returns the record that revokes a minted token, or false if the cluster minted none with that ID.
func NewRevocation(keys Keys, id string) (Credential, bool) {
	dot := strings.LastIndexByte(id, '.')
	part, _ := idEncoding.DecodeString(id[dot+1:]) // The ID is compared whole below.
	expires, size := binary.Uvarint(part)
	wellFormed := size > 0 && len(part) == size+idNonceBytes+idMACBytes
	if dot < 0 || !wellFormed {
		return Credential{}, false
	}
	genuine := mintedID(keys.Tokens, id[:dot], int64(expires), part[size:][:idNonceBytes])
	record := Credential{ID: id, Kind: KindRevocation, Name: id, Created: clock.Now().UTC(), Expires: time.Unix(int64(expires), 0).UTC()}
	return record, keys.Tokens != nil && hmac.Equal([]byte(id), []byte(genuine))
}

// Disown reports whether a token was minted under other keys, which a fresh secret has ended.
func (k Keys) Disown(mintedID string) bool {
	_, isOwn := NewRevocation(k, mintedID)
	return k.Tokens != nil && !isOwn
}
