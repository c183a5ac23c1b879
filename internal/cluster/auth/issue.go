package auth

import (
	"context"
	"strings"
	"time"

	"coppice.dev/coppice/internal/support/wire"
)

// Issue is a reference to a credential. It is all that a link, a change or an open request keeps of its caller, and
// Checker.Confirm resolves it against the present catalog.
//
// It names one record. A key or a trust that is revoked and added again, perhaps with fewer rights, has the same ID
// but is another issue.
type Issue struct {
	ID string
	// Created is the record's, in nanoseconds.
	Created int64
	// Minted, if set, is the ID of a token that descends from the record.
	Minted string
	// Signer, if set, is the key that the caller's token rests on. Expires is then that token's expiry, in seconds.
	Signer  Signer `json:",omitzero"`
	Expires int64  `json:",omitempty"`
}

// Issue names this very record.
func (c *Credential) Issue() Issue { return Issue{ID: c.ID, Created: c.Created.UnixNano()} }

// Issue names what gave the caller these rights.
func (who Identity) Issue() Issue {
	issue := Issue{ID: who.ID, Created: who.Created.UnixNano(), Minted: who.Minted, Signer: who.signer}
	if issue.HasSigner() {
		issue.Expires = who.Expires.Unix()
	}
	return issue
}

// HasSigner reports whether the issue rests on a key that an issuer may withdraw.
func (i Issue) HasSigner() bool { return i.Signer != Signer{} }

// Is reports whether two issues name the same record and minted token, whichever of an issuer's tokens proved them.
func (i Issue) Is(other Issue) bool {
	return i.ID == other.ID && i.Created == other.Created && i.Minted == other.Minted
}

// Lasting is the issue as it counts for work that is meant to outlive its token by days. Issuers retire their keys
// routinely, once the tokens that those signed have expired, and that is no revocation.
func (i Issue) Lasting() Issue {
	if isPast(time.Unix(i.Expires, 0)) {
		i.Signer, i.Expires = Signer{}, 0
	}
	return i
}

// Confirm resolves an issue. It fails once the credential has been revoked, or its issuer has withdrawn the key that
// signed the token. Expiry does not count, or a five-minute token could never finish a long push.
//
// ErrIssuerAway is no verdict. Nor is ErrUnrecognised, until this node has caught up or has once known the credential.
func (c *Checker) Confirm(ctx context.Context, issue Issue) error {
	if issue.Revoked(c.cluster) {
		return ErrUnrecognised
	}
	return c.ConfirmSigner(ctx, issue.Signer)
}

// Revoked is the catalog's part of Confirm. It reports whether the record is gone, or MintedRevoked.
func (i Issue) Revoked(ring Keyring) bool {
	if i.MintedRevoked(ring) {
		return true
	}
	c := ring.Credential(i.ID)
	return c == nil || c.Created.UnixNano() != i.Created
}

// MintedRevoked reports whether the minted token, or one of its minted ancestors, has been revoked.
func (i Issue) MintedRevoked(ring Keyring) bool {
	for id := i.Minted; strings.Contains(id, "."); id = id[:strings.LastIndexByte(id, '.')] {
		if ring.Credential(id) != nil {
			return true
		}
	}
	return false
}

// ReplacedSince reports whether a fresh secret has ended the token that proved the record at some time. The record itself
// stays, for the new secret's FirstToken.
func (i Issue) ReplacedSince(ring Keyring, then time.Time) bool {
	c := ring.Credential(i.ID)
	return c != nil && c.Replaced.After(then)
}

// Refresh gives a caller the repositories that their record opens now. A restore adds to those, within one issue.
func (who *Identity) Refresh(ring Keyring) {
	if !who.opensAll {
		return
	}
	if c := ring.Credential(who.ID); c != nil && c.Created.Equal(who.Created) {
		who.Repos = c.Repos
	}
}

// Signer names the published key that signed a token. It is zero if the token rests on none.
type Signer struct {
	Issuer     string `json:"iss"`
	Thumbprint string `json:"jkt"`
}

// EncodeLast ends a link's claims with the signer, if there is one.
func (s Signer) EncodeLast(w *wire.Writer) {
	if s != (Signer{}) {
		w.Text(s.Issuer)
		w.Text(s.Thumbprint)
	}
}

// DecodeSigner is the inverse of EncodeLast.
func DecodeSigner(r *wire.Reader) Signer {
	if !r.More() {
		return Signer{}
	}
	return Signer{r.Text(), r.Text()}
}
