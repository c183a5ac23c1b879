package checks

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Catalog judges the credentials of changes.
type Catalog interface {
	auth.Keyring
	cluster.Source
}

// wasMintedHere reports whether this cluster's keys decide on the change's token, whatever has become of the record that minted it.
func (c *Change) wasMintedHere(ring Catalog) bool {
	return c.Credential.Minted != "" && c.Cluster != "" && c.Cluster == ring.State().ID
}

// Revoked reports whether the change's credential has been. A backup need not bring that along, so whoever restores
// one vouches for the changes that Rebind finds no record for, unless this cluster knows of a revocation.
func (c *Change) Revoked(repo *cluster.Repo, ring Catalog, keys func() auth.Keys) bool {
	issue := c.Credential
	if c.wasMintedHere(ring) && keys().Disown(issue.Minted) {
		return true
	}
	if issue.Revoked(ring) {
		isBound := c.RestoredFrom == repo.RestoredFrom
		return isBound || issue.MintedRevoked(ring) || issue.HasEpitaph(ring)
	}
	if issue.Minted != "" {
		return keys().Disown(issue.Minted)
	}
	return issue.ReplacedSince(ring, c.Queued)
}

// Rebind ties each waiting change that came from a backup to this cluster's record of its credential, so that the change
// ends with that record. It returns those that it has changed, for the caller to save.
func Rebind(changes []*Change, repo *cluster.Repo, ring Catalog) (rebound []*Change) {
	for _, c := range changes {
		changed := c.bind(repo, ring)
		for i := range c.Seconders {
			s := &c.Seconders[i]
			if theirs := c.under(*s); theirs.bind(repo, ring) {
				s.Credential, s.RestoredFrom, changed = theirs.Credential, theirs.RestoredFrom, true
			}
		}
		if changed {
			rebound = append(rebound, c)
		}
	}
	return rebound
}

// bind reports whether it has changed anything.
func (c *Change) bind(repo *cluster.Repo, ring Catalog) bool {
	isLoose := c.Stage == Waiting && c.RestoredFrom != repo.RestoredFrom
	if !isLoose || !c.rebind(repo, ring) {
		return false
	}
	c.RestoredFrom = repo.RestoredFrom
	return true
}

func (c *Change) rebind(repo *cluster.Repo, ring Catalog) bool {
	record := ring.Credential(c.Credential.ID)
	wasBoundHere := slices.ContainsFunc(repo.CopyOf, func(o cluster.Original) bool { return o.RestoredFrom == c.RestoredFrom })
	// A record that names only other repositories may be purged with them.
	isOthers := record != nil && len(record.Repos) > 0 && !slices.Contains(record.Repos, repo.ID)
	if record == nil || isOthers {
		return wasBoundHere // If its own record is gone, it was revoked.
	}
	if created := record.Issue().Created; created != c.Credential.Created {
		c.Credential.Created = created
		if !c.Credential.MintedRevoked(ring) && !c.wasMintedHere(ring) {
			c.Credential.Minted = "" // The new issue has minted nothing, so the change rests on the record alone.
		}
	}
	return true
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
func RebindAll(ctx context.Context, db *refdb.DB, permit refdb.Permit, repo *cluster.Repo, ring Catalog) error {
	changes, err := AllWaiting(ctx, db, repo.ID)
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
