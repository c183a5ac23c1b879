package catalog

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
)

const (
	// maxRevocations bounds the records that the holders of one credential can add to the catalog (I7).
	maxRevocations = 10_000
	// revocationSlack is how long a revocation outlasts its token, in case cluster time steps back.
	revocationSlack = time.Hour
	maxSweptRows    = 64
)

// RevokeMinted stores the revocation of a minted token, and removes some whose tokens have expired. Unless it is made by an
// administrator, it fails with a Refusal if the token's root has too many.
func (c *Catalog) RevokeMinted(ctx context.Context, revocation auth.Credential, byAdmin bool) error {
	if c.Credential(revocation.ID) != nil {
		return nil
	}
	kept, swept := c.revocations(auth.ShortID(revocation.ID))
	if kept >= maxRevocations && !byAdmin {
		return refusef("%d tokens that this credential minted are revoked and have yet to expire; "+
			"ask an administrator to revoke this one, and mint shorter ones", kept)
	}
	_, err := c.propose(ctx, proposal{Rows: append(swept, credentialRow(revocation))})
	return err
}

// revocations counts those of one root that are needed, and returns rows that delete some of any root that are not.
func (m *replica) revocations(root string) (kept int, swept []row) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	spent := clock.Now().Add(-revocationSlack)
	for id, c := range m.credentials {
		switch {
		case c.Kind != auth.KindRevocation:
		case c.Expires.Before(spent):
			swept = append(swept, row{Key: credentialPrefix + id})
		case auth.ShortID(id) == root:
			kept++
		}
	}
	return kept, swept[:min(len(swept), maxSweptRows)]
}
