package checks

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Revoked reports whether the change's credential has been. A backup need not bring that along, so whoever restores one
// vouches for the changes that Rebind finds no record for.
func (c *Change) Revoked(repo *cluster.Repo, ring auth.Keyring) bool {
	if c.RestoredFrom != repo.RestoredFrom {
		return c.Credential.MintedRevoked(ring)
	}
	return c.Credential.Revoked(ring)
}

// Rebind ties each waiting change that came from a backup to this cluster's record of its credential, if there is one,
// so that the change ends with that record. It returns those that it has changed, for the caller to save.
func Rebind(changes []*Change, repo *cluster.Repo, ring auth.Keyring) (rebound []*Change) {
	for _, c := range changes {
		if c.Stage != Waiting || c.RestoredFrom == repo.RestoredFrom {
			continue
		}
		if record := ring.Credential(c.Credential.ID); record != nil {
			c.Credential.Created, c.RestoredFrom = record.Issue().Created, repo.RestoredFrom
			rebound = append(rebound, c)
		}
	}
	return rebound
}

// MayWithdraw reports whether a caller pushed the change, or minted the token that did, or is an administrator.
func (c *Change) MayWithdraw(who auth.Identity) bool {
	if who.Access == auth.Admin {
		return true
	}
	if c.Credential.Minted != "" {
		return who.MayRevoke(c.Credential.Minted)
	}
	samePerson := who.Subject == "" || who.Person() == c.User
	return who.Issue().Is(c.Credential) && samePerson
}

// RebindAll rebinds and saves the changes of a repository that is not served yet, so that no queue of it runs.
func RebindAll(ctx context.Context, db *refdb.DB, permit refdb.Permit, repo *cluster.Repo, ring auth.Keyring) error {
	// A head decodes as a change with no Stage, which Rebind passes over.
	changes, err := list(ctx, db, refstore.Range{Kind: refstore.KindQueued, Repo: repo.ID}, decodeChange)
	if err != nil {
		return err
	}
	for _, c := range Rebind(changes, repo, ring) {
		q := Queue{DB: db, Repo: repo.ID, Branch: c.Branch, Permit: permit}
		if err := q.Admit(ctx, c); err != nil {
			return err
		}
	}
	return nil
}
