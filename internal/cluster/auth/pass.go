package auth

import (
	"context"
	"encoding/json"
	"time"

	"github.com/go-jose/go-jose/v4"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
)

// A pass stands for a caller of any kind, an SSH key included, in later requests for one repository's files in Git LFS.
// It is signed, and not stored. It has a key of its own, so it is no token, and opens nothing else.
type pass struct {
	Who    Identity
	Signer Signer `json:",omitzero"`
}

func passKey(keys Keys) []byte { return append([]byte("pass "), keys.Links...) }

// NewPass returns a pass for some access that a caller has been found to have. It dies with their credential.
func NewPass(keys Keys, who Identity, repo cluster.RepoID, access Access, ttl time.Duration) (_ string, expires time.Time, _ error) {
	if keys.Links == nil {
		return "", expires, ErrNoKeys
	}
	who.ForAdmin = who.ForAdmin || who.Access == Admin
	who.Grant, who.Expires = Grant{Access: access, Repos: []cluster.RepoID{repo}}, who.noLaterThanExpiry(clock.Now().Add(ttl))
	signing := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: passKey(keys)}, nil))
	return must(must(signing.Sign(must(json.Marshal(pass{who, who.signer})))).CompactSerialize()), who.Expires, nil
}

// CheckPass returns the identity that a pass proves.
func (c *Checker) CheckPass(ctx context.Context, text string) (Identity, error) {
	keys := c.cluster.Keys()
	signed, err := jose.ParseSignedCompact(text, []jose.SignatureAlgorithm{jose.HS256})
	if err != nil || keys.Links == nil {
		return Identity{}, ErrUnrecognised
	}
	var p pass
	if body, err := signed.Verify(passKey(keys)); err != nil || json.Unmarshal(body, &p) != nil {
		return Identity{}, ErrUnrecognised
	}
	p.Who.signer = p.Signer
	if p.Who.Expired() {
		return Identity{}, ErrExpired
	}
	if err := c.Confirm(ctx, p.Who.Issue()); err != nil {
		return Identity{}, err
	}
	return p.Who, nil
}
