package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"regexp"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
)

// Kind says how a credential is proved.
type Kind string

// The kinds of credential.
const (
	// KindToken is proved by presenting a secret.
	KindToken Kind = "token"
	// KindKey is proved by an SSH signature.
	KindKey Kind = "key"
	// KindTrust is proved by a token that an OpenID Connect issuer signed.
	KindTrust Kind = "trust"
	// KindRevocation is proved by nothing. It ends the minted token that has its ID, or is an Epitaph.
	KindRevocation Kind = "revocation"
)

// Credential is the stored record of a token, an SSH key or a trusted issuer. It holds no secret.
// Revoking a credential is deleting its record.
type Credential struct {
	// ID is the record's key. It is a hash of what the client presents, so a check is one lookup.
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	Name string `json:"name"`
	Grant
	Created time.Time `json:"created"`
	Expires time.Time `json:"expires,omitzero"`
	// Replaced is when a fresh secret last ended the FirstToken that proved this record.
	Replaced time.Time `json:"replaced,omitzero"`

	// PublicKey is a key's line from authorized_keys.
	PublicKey string `json:"public_key,omitempty"`
	// Trust says which of an issuer's tokens are accepted.
	Trust *Trust `json:"trust,omitempty"`
	// FillsRefs means that Refs name claims in braces, which each token fills in.
	FillsRefs bool `json:"fills_refs,omitempty"`
	// SharedUsers are hashes of the user names for which the credential counts as Shared. Only a migration declares those.
	SharedUsers []string `json:"shared_users,omitempty"`
	// SharedUsersCounted says that none of those is as release 0.5 declared it.
	SharedUsersCounted bool `json:"shared_users_counted,omitempty"`
	// Allowance is the one that a revocation counts against.
	Allowance *Allowance `json:"allowance,omitempty"`
}

// Keyring is a node's copy of the cluster's credentials. Its methods make no network call.
type Keyring interface {
	// Credential returns the record with this ID, or nil. The caller must not change it.
	Credential(id string) *Credential
}

var (
	// ErrUnrecognised means that a credential never existed, or was revoked.
	ErrUnrecognised = errors.New("the credential is not recognised, and may have been revoked")
	// ErrExpired means that a credential is past its time.
	ErrExpired = errors.New("the credential has expired")
)

// secretPrefix lets scanners recognise a leaked token.
const secretPrefix = "cop_"

// NewSecret returns a token that no one can guess.
func NewSecret() string { return secretPrefix + rand.Text() }

// secretInText finds our tokens and signed ones, even if a message has cut them short.
var secretInText = regexp.MustCompile(secretPrefix + `[A-Z2-7]{8,}|(` + secretPrefix + `)?eyJ[\w-]{8,}\.[\w.-]*`)

// Redacted is what Redact leaves in place of a token.
const Redacted = "[token]"

// Redact removes from text whatever seems to be a token.
func Redact(text string) string {
	if !strings.Contains(text, secretPrefix) && !strings.Contains(text, "eyJ") {
		return text
	}
	return secretInText.ReplaceAllLiteralString(text, Redacted)
}

// NewToken returns the record that makes secret a valid token.
func NewToken(secret, name string, grant Grant) Credential {
	return newCredential(KindToken, secret, name, grant)
}

func newCredential(kind Kind, presented, name string, grant Grant) Credential {
	return Credential{ID: digest(kind, presented), Kind: kind, Name: name, Grant: grant, Created: clock.Now().UTC()}
}

// SameTerms reports whether two records let the same callers do the same for as long, in whatever repositories.
// Their ID does not show that: a trust's leaves out its claims and keys.
func (c *Credential) SameTerms(other *Credential) bool {
	terms := func(c Credential) string {
		c.Name, c.Repos, c.Created, c.Shared, c.SharedUsers, c.SharedUsersCounted = "", nil, time.Time{}, false, nil, false
		return string(must(json.Marshal(c)))
	}
	return terms(*c) == terms(*other)
}

// digest is the ID of the credential that these bytes prove. Secrets are long and random, so a fast
// hash is enough, and a lookup by hash leaks nothing through its timing. The kind is hashed too, or
// a public key would pass for a token.
func digest(kind Kind, presented string) string {
	buf := make([]byte, 0, 128) // on the stack
	sum := sha256.Sum256(append(append(append(buf, kind...), 0), presented...))
	return string(hex.AppendEncode(buf, sum[:]))
}

// ShortID returns as much of a credential's ID as is shown: enough to tell millions apart.
func ShortID(id string) string { return id[:min(len(id), 16)] }

// Expired reports whether the credential is past its time.
func (c *Credential) Expired() bool { return isPast(c.Expires) }

// Expired reports whether the caller's proof has run out.
func (who Identity) Expired() bool { return isPast(who.Expires) }

func isPast(expiry time.Time) bool { return !expiry.IsZero() && clock.Now().After(expiry) }

func (c *Credential) identify(user string) (Identity, error) {
	switch {
	case c == nil:
		return Identity{}, ErrUnrecognised
	case c.Expired():
		return Identity{}, ErrExpired
	}
	return Identity{
		ID: c.ID, Name: c.Name, User: user, Grant: c.Grant, Created: c.Created, Expires: c.Expires, opensAll: true, sharedUsers: c.SharedUsers,
	}, nil
}
