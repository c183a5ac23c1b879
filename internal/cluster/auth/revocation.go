package auth

import (
	"strings"

	"coppice.dev/coppice/internal/cluster/clock"
)

// A backup may bring back a waiting change long after its credential has gone. A missing record proves no revocation then: it may
// have been another cluster's, or purged with its repository. So a revocation leaves an epitaph, in the form of a minted token's.
// That also lets a node which returns after a recovery tell a revoked credential from one that it has never heard of.

const (
	epitaphPrefix = "revoked."
	epitaphYears  = 10
)

func epitaphID(id string) string { return epitaphPrefix + digest(KindRevocation, id) }

// Epitaph returns the record which says that the credential was revoked now.
func (c *Credential) Epitaph() Credential {
	id, now := epitaphID(c.ID), clock.Now().UTC()
	if now.Before(c.Created) {
		now = c.Created
	}
	epitaph := Credential{ID: id, Kind: KindRevocation, Name: id, Created: now, Expires: now.AddDate(epitaphYears, 0, 0)}
	if c.Access < Write { // Readers' epitaphs are counted apart.
		epitaph.Access = Read
	}
	return epitaph
}

// IsEpitaph reports whether an ID is that of an Epitaph.
func IsEpitaph(id string) bool { return strings.HasPrefix(id, epitaphPrefix) }

// HasEpitaph reports whether a record with the issue's ID is known to have been revoked since the issue was made.
func (i Issue) HasEpitaph(ring Keyring) bool {
	epitaph := ring.Credential(epitaphID(i.ID))
	return epitaph != nil && epitaph.Created.UnixNano() >= i.Created
}
