package checks

import (
	"context"
	"path"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// OpenAll opens each queue that has refs, in a repository that is not served yet. A backup may have a queue's refs and none
// of its records, by which alone workers find it, and sweep those refs.
func OpenAll(ctx context.Context, db *refdb.DB, permit refdb.Permit, repo cluster.RepoID) error {
	branches := map[string]bool{}
	for _, prefix := range []string{cluster.CandidatePrefix, cluster.EnqueuedPrefix} {
		for tip, err := range db.List(ctx, refstore.Range{Repo: repo, Prefix: prefix}) {
			if err != nil {
				return err
			}
			if branch := path.Dir(strings.TrimPrefix(tip.Ref, prefix)); cluster.MadeByQueue(tip.Ref) && branch != "." {
				branches["refs/heads/"+branch] = true
			}
		}
	}
	for branch := range branches {
		q := Queue{DB: db, Repo: repo, Branch: branch, Permit: permit}
		if err := q.Open(ctx); err != nil && !IsConflict(err) { // A conflict means that it is open.
			return err
		}
	}
	return nil
}
