package migrate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// uncutOwners gives their refs back to the credentials whose names have a colon. Where there is none it reads no record.
func uncutOwners(ctx context.Context, stores Stores) error {
	names := NamesWithColons(stores.Catalog.Credentials())
	if len(names) == 0 {
		return nil
	}
	db := stores.ObjectDB.RefDB
	for repo := range stores.Catalog.State().Repos.All() {
		for r, err := range db.Scan(ctx, repo.ID) {
			if err != nil {
				return err
			}
			if err := Uncut(ctx, db, r, names); err != nil {
				return fmt.Errorf("%s in %s: %w", r.Ref(), repo.Name, err)
			}
		}
	}
	return nil
}

// NamesWithColons leaves out a name that begins with a trust's. Subjects have colons too, so that pusher may be the trust's.
func NamesWithColons(all []*auth.Credential) (names []string) {
	for _, c := range all {
		isTrustBefore := func(other *auth.Credential) bool {
			return other.Kind == auth.KindTrust && strings.HasPrefix(c.Name, other.Name+":")
		}
		hasColon := c.Kind != auth.KindRevocation && strings.Contains(c.Name, ":")
		if hasColon && !slices.ContainsFunc(all, isTrustBefore) {
			names = append(names, c.Name)
		}
	}
	return names
}

// Uncut mends a record's owners. It reads a ref again if a push gets there first, so that one busy ref does not restart the whole scan.
func Uncut(ctx context.Context, db *refdb.DB, r *refdb.Record, names []string) error {
	for {
		list, changed := owners.Uncut(r, names)
		if !changed {
			return nil
		}
		err := db.SetOwners(ctx, r, list)
		if _, raced := errors.AsType[*refstore.ConflictError](err); !raced || r.Key.Kind != refstore.KindRef {
			return err
		}
		if r, err = db.Read(ctx, r.Key.Repo, r.Ref()); err != nil {
			return err
		}
	}
}
