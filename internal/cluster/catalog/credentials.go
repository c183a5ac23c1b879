package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/support/timeouts"
)

// PutCredential stores a credential, over any with the same ID.
func (c *Catalog) PutCredential(ctx context.Context, credential auth.Credential) error {
	_, err := c.propose(ctx, proposal{Rows: []row{credentialRow(credential)}})
	return err
}

// AddCredential stores a new credential, or fails with a Refusal if another has its ID, or with ErrExists if another has its
// name. Rules and quotas go by names. Additions do not take turns, and only rivals conflict.
func (c *Catalog) AddCredential(ctx context.Context, credential auth.Credential) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	for {
		if err := c.origin.sync(ctx); err != nil {
			return err
		}
		base := c.State().Revision
		if old := c.Credential(credential.ID); old != nil {
			return refusef("that %s is already in use as %s; revoke %s first", old.Kind, old.Name, auth.ShortID(old.ID))
		}
		if other := c.named(credential.Name); other != nil {
			return fmt.Errorf("a %s named %s %w", other.Kind, other.Name, ErrExists)
		}
		_, err := c.propose(ctx, proposal{Base: base, Rows: []row{credentialRow(credential)}, Adds: credential.Name})
		if !errors.Is(err, errConflict) {
			return err
		}
	}
}

// EditCredentials stores each credential that edit says it has changed. That must change no one's rights, since no shard is told.
func (c *Catalog) EditCredentials(ctx context.Context, edit func(auth.Credential) (_ auth.Credential, changed bool)) error {
	const rowsPerChange = 32
	due := slices.DeleteFunc(c.Credentials(), func(listed *auth.Credential) bool { _, changed := edit(*listed); return !changed })
	for some := range slices.Chunk(due, rowsPerChange) {
		err := c.serially(ctx, func(*cluster.State) (rows []row, _ error) {
			for _, listed := range some {
				if stored := c.replica.Credential(listed.ID); stored != nil {
					if edited, changed := edit(*stored); changed {
						rows = append(rows, credentialRow(edited))
					}
				}
			}
			return rows, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Revoke is DeleteCredential, but returns a Refusal if that would leave no lasting token for an administrator.
func (c *Catalog) Revoke(ctx context.Context, credential *auth.Credential) error {
	if credential.Access != auth.Admin {
		return c.DeleteCredential(ctx, credential.ID)
	}
	return c.serially(ctx, func(*cluster.State) ([]row, error) {
		if c.isNeeded(credential) {
			return nil, refusef("no lasting admin token would be left; create another first")
		}
		return c.revoking(credential.ID), nil
	})
}

// isNeeded reports whether a credential is an administrator's, and no other is a lasting token of one.
func (m *replica) isNeeded(credential *auth.Credential) bool {
	return credential.Access == auth.Admin && m.credentialsWhere(func(other *auth.Credential) bool {
		return other.ID != credential.ID && other.Kind == auth.KindToken && other.Access == auth.Admin && other.Expires.IsZero()
	}) == nil
}

// DeleteCredential revokes a credential. It is no error if there is none.
func (c *Catalog) DeleteCredential(ctx context.Context, id string) error {
	_, err := c.propose(ctx, proposal{Rows: c.revoking(id)})
	return err
}
