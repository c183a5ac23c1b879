package auth

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"coppice.dev/coppice/internal/cluster"
)

const (
	maxSignedTokenBytes = 20 << 10
	// maxVerifiedBytes bounds the signed tokens that are remembered, by the sum of their lengths.
	maxVerifiedBytes = 64 << 20
	maxIssuers       = 256
)

// Cluster is what a node knows with no network call.
type Cluster interface {
	Keyring
	cluster.Source
	Secrets() Secrets
	Keys() Keys
}

// Checker checks the three kinds of token: those that are stored, those that were minted, and those of trusted issuers.
// The last two are signed. A signature is verified once on each node, and a later request only looks up what it proved.
type Checker struct {
	cluster Cluster
	// firstTokens is the digest of each secret's FirstToken.
	firstTokens []string
	issuers     *otter.Cache[string, *issuer]
	verified    *otter.Cache[[sha256.Size]byte, verifiedToken]
}

type verifiedToken struct {
	who   Identity
	bytes uint32
}

// NewChecker checks tokens against a cluster's credentials.
func NewChecker(of Cluster) *Checker {
	c := &Checker{
		cluster: of,
		issuers: otter.Must(&otter.Options[string, *issuer]{MaximumSize: maxIssuers}),
		verified: otter.Must(&otter.Options[[sha256.Size]byte, verifiedToken]{
			MaximumWeight: maxVerifiedBytes,
			Weigher:       func(_ [sha256.Size]byte, token verifiedToken) uint32 { return token.bytes },
		}),
	}
	for _, secret := range of.Secrets() {
		c.firstTokens = append(c.firstTokens, digest(KindToken, FirstToken(secret)))
	}
	return c
}

// Check returns the identity that a token proves.
func (c *Checker) Check(ctx context.Context, user, token string) (Identity, error) {
	token = strings.TrimSpace(token) // It may have been read from a file.
	if !isSigned(token) {
		return c.stored(token).identify(user)
	}
	who, err := c.verifyOnce(ctx, token)
	if err == nil && who.Expired() {
		err = ErrExpired
	}
	if err == nil {
		err = c.Confirm(ctx, who.Issue())
	}
	if err != nil {
		return Identity{}, err
	}
	who.User = user
	who.Refresh(c.cluster)
	return who, nil
}

// isSigned knows a JSON Web Token by its three parts.
func isSigned(token string) bool { return strings.Count(token, ".") == 2 }

// stored returns the record of a stored token, or nil. The first token's record goes by the secrets that this node
// holds now, and never by the hash that it was stored under.
func (c *Checker) stored(token string) *Credential {
	id := digest(KindToken, token)
	switch {
	case slices.Contains(c.firstTokens, id):
		return recordOfFirst(c.cluster, id)
	case id == c.cluster.State().FirstToken:
		return nil
	}
	return c.cluster.Credential(id)
}

func (c *Checker) verifyOnce(ctx context.Context, token string) (who Identity, err error) {
	if len(token) > maxSignedTokenBytes {
		return who, fmt.Errorf("the token is over %d bytes; have its issuer put fewer claims in it", maxSignedTokenBytes)
	}
	key := sha256.Sum256([]byte(token))
	// A trust that was revoked may have been added again, with other rights.
	if known, seen := c.verified.GetIfPresent(key); seen && !known.who.Issue().Revoked(c.cluster) {
		return known.who, nil
	}
	if strings.HasPrefix(token, secretPrefix) {
		who, err = verifyMinted(c.cluster, token)
	} else {
		who, err = c.verifyIssued(ctx, token)
	}
	if err == nil {
		c.verified.Set(key, verifiedToken{who, uint32(len(token))})
	}
	return who, err
}
