package catalog

import (
	"context"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/cluster/clock"
)

const (
	// maxRevocations bounds those of one allowance whose tokens have yet to expire (I7).
	maxRevocations = 10_000
	// maxKeptRevocations bounds all that a stored credential has made, with those of expired tokens and of all its
	// subjects. Each generation below it has half of what the one above has, down to maxRevocations (I7).
	maxKeptRevocations = 320_000
	// revocationLife is how long a revocation outlasts its token, whose changes may still wait. The extra day is for a
	// push that outlasted the token, and for cluster time that steps back.
	revocationLife = cluster.ChangeLifetime + 24*time.Hour
	maxSweptRows   = 64
	// maxEpitaphs bounds those of stored credentials that could write, and again those of the rest (I7). The oldest go first.
	maxEpitaphs = 10_000
)

// RevokeMinted stores the revocation of a minted token, and removes some that nothing needs any longer. Unless it is made
// by an administrator, it fails with a Refusal if the caller's allowance is spent.
func (c *Catalog) RevokeMinted(ctx context.Context, revocation auth.Credential, by auth.Identity) error {
	if c.Credential(revocation.ID) != nil {
		return nil
	}
	allowance := by.Allowance()
	live, kept, swept := c.revocations(allowance)
	switch {
	case by.Access == auth.Admin:
	case live >= maxRevocations:
		return refusef("%d tokens that this credential minted are revoked and have yet to expire; "+
			"ask an administrator to revoke this one, and mint shorter ones", live)
	case kept >= max(maxKeptRevocations>>allowance.Generation, maxRevocations):
		return refusef("%d tokens that this credential minted were revoked lately; "+
			"ask an administrator to revoke this one, and let those that did no harm expire", kept)
	}
	revocation.Allowance = &allowance
	_, err := c.propose(ctx, proposal{Rows: append(swept, credentialRow(revocation))})
	return err
}

// revocations counts what the two bounds of an allowance go by, and returns rows that delete some spent ones of any.
func (m *replica) revocations(of auth.Allowance) (live, kept int, swept []row) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	now := clock.Now()
	for id, c := range m.credentials {
		if c.Kind != auth.KindRevocation {
			continue
		}
		switch charged := c.ChargedTo(); {
		case clock.Since(c.Expires) > revocationLife:
			swept = append(swept, row{Key: credentialPrefix + id})
		case charged == of && c.Expires.After(now):
			live, kept = live+1, kept+1
		case charged.Generation == of.Generation && auth.ShortID(charged.Family) == auth.ShortID(of.Family):
			kept++
		}
	}
	return live, kept, swept[:min(len(swept), maxSweptRows)]
}

// revoking returns the rows that delete a stored credential, and leave an epitaph.
func (m *replica) revoking(id string) []row {
	rows, credential := []row{{Key: credentialPrefix + id}}, m.Credential(id)
	if credential == nil {
		return rows
	}
	epitaph := credential.Epitaph()
	others := m.credentialsWhere(func(c *auth.Credential) bool {
		return auth.IsEpitaph(c.ID) && c.Access == epitaph.Access && c.ID != epitaph.ID
	})
	excess := max(len(others)+1-maxEpitaphs, 0)
	for _, oldest := range others[:min(excess, maxSweptRows)] {
		rows = append(rows, row{Key: credentialPrefix + oldest.ID})
	}
	return append(rows, credentialRow(epitaph))
}
