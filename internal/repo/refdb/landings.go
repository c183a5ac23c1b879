package refdb

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/store/refstore"
)

// A Landing record lists the pushed commits that an unsigned commit of the merge queue stands for. The queue signs all that it
// makes, so only a migration or a restore writes such a record.

func landingKey(repo cluster.RepoID, made object.ID) refstore.Key {
	return refstore.Key{Kind: refstore.KindLanding, Repo: repo, Name: made.String()}
}

// ReadLandings returns the Landing record of each commit, which may be Absent.
func (db *DB) ReadLandings(ctx context.Context, repo cluster.RepoID, made []object.ID) ([]*Record, error) {
	keys := make([]refstore.Key, len(made))
	for i, id := range made {
		keys[i] = landingKey(repo, id)
	}
	records, errs := db.read(ctx, keys...)
	return records, cmp.Or(errs...)
}

// Landings yields a repository's Landing records. The name of each one's key is its commit's id.
func (db *DB) Landings(ctx context.Context, repo cluster.RepoID) iter.Seq2[*Record, error] {
	return db.decoded(ctx, refstore.Range{Kind: refstore.KindLanding, Repo: repo})
}

// PutLanding adds to the pushed commits that a commit stands for. It is safe to repeat.
func (db *DB) PutLanding(ctx context.Context, repo cluster.RepoID, made object.ID, pushed []object.ID) (err error) {
	r := &Record{Key: landingKey(repo, made)}
	for range maxAttempts {
		all := slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(r.Landed, pushed)), object.ID.Compare))
		if len(all) == len(r.Landed) {
			return nil
		}
		next := Record{Key: r.Key, Version: r.Version, Kind: Landing, Landed: all}
		var found []*Record
		if _, found, err = db.swap(ctx, refstore.Txn{Steps: []refstore.Step{next.put()}}); !retryable(err) {
			break
		}
		if found != nil {
			r = found[0]
		}
	}
	return err
}
