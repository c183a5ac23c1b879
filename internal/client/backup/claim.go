package backup

import (
	"context"
	"fmt"
	"slices"
)

// Backups to one store may overlap, and take no lock. Each writes an empty checkpoint before it reads anything, and then looks at
// the others'. So one that begins later has a higher number, and of two repositories that find a store empty, at least one sees the other.

// claim gives the run its id, and has that show in the store.
func (b *run) claim(ctx context.Context) (err error) {
	if err := b.checkPlace(ctx); err != nil { // A stranger leaves no trace, as a rule.
		return err
	}
	if b.earlier.checkpoints, b.earlier.backups, err = listAll(ctx, b.Store); err != nil {
		return err
	}
	b.manifest.ID = nextID(slices.Concat(b.earlier.checkpoints, b.earlier.backups))
	empty := b.manifest
	if empty.Table, err = b.table(nil); err != nil {
		return err
	}
	if err := b.replaceCheckpoint(ctx, &empty, []string{empty.Table.Name}); err != nil {
		return err
	}
	if err := b.checkPlace(ctx); err != nil {
		return err
	}
	return retry(ctx, func() error { return b.announce(ctx) })
}

// listAll lists the checkpoints first, since those become backups.
func listAll(ctx context.Context, store Store) (checkpoints, backups []string, err error) {
	if checkpoints, err = listManifests(ctx, store, partialDir); err == nil {
		backups, err = listBackups(ctx, store)
	}
	return checkpoints, backups, err
}

// checkPlace refuses the store of another repository. Checkpoints count only until there is a backup, or a cluster that died
// during one would shut out its restored copy.
func (b *run) checkPlace(ctx context.Context) error {
	checkpoints, backups, err := listAll(ctx, b.Store)
	if err != nil {
		return err
	}
	if len(backups) > 0 {
		return b.checkSuccession(ctx)
	}
	for _, id := range checkpoints {
		switch m, err := readManifest(ctx, b.Store, manifestPath(partialDir, id)); {
		case isDamage(err):
		case err != nil:
			return err
		case !m.isOf(b.subject):
			return fmt.Errorf("a backup of another repository, which was called %s, has begun there; back up to a new place, "+
				"or delete %s if that backup has been given up", m.Repo, manifestPath(partialDir, id))
		}
	}
	return b.checkSuccession(ctx) // One that has just gone may have become a backup.
}

// checkSuccession refuses a store unless its latest backup is of this repository, or is the one from which it was
// restored. A name proves nothing. Restores take the latest backup and prunes keep it, so a stranger's would displace the real ones.
func (b *run) checkSuccession(ctx context.Context) error {
	ids, err := listBackups(ctx, b.Store)
	if err != nil {
		return err
	}
	for _, id := range slices.Backward(ids) {
		switch m, err := readManifest(ctx, b.Store, manifestPath(backupsDir, id)); {
		case id == b.subject.RestoredFrom:
			return nil
		case isDamage(err): // The one before it will tell.
		case err != nil, m.isOf(b.subject):
			return err
		default:
			return fmt.Errorf("the latest backup there, %s, is of another repository, which was called %s, "+
				"and this one was not restored from it; back up to a new place", id, m.Repo)
		}
	}
	return nil
}
