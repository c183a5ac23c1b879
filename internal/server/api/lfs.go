package api

import (
	"cmp"
	"context"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/audit"
)

func (s *server) deleteLFSFile(ctx context.Context, r request) (none struct{}, err error) {
	file, existed := lfs.Pointer{OID: r.http.PathValue("oid")}, false
	if file.Valid() {
		if err := s.confirmFile(ctx, r, file); err != nil {
			return none, err
		}
		audit.Attempt(ctx, "delete", "lfs_file", file.OID, "repo", r.Repo.Name)
		existed, err = s.ObjectDB.RefDB.DeleteLFSFile(ctx, r.Repo.ID, file.OID, s.Gateway.Permit(r.Call))
	}
	if existed {
		audit.Record(ctx, "delete", "lfs_file", file.OID, err, "repo", r.Repo.Name)
	} else if err == nil {
		err = s.deleteAbsentFile(ctx, r, file)
	}
	return none, err
}

// confirmFile fails unless the request is meant for this upload of a file, and not for one that was deleted before.
func (s *server) confirmFile(ctx context.Context, r request, file lfs.Pointer) error {
	stored, err := s.ObjectDB.RefDB.ReadLFSFiles(ctx, r.Repo.ID, file)
	if err != nil || stored[0].Kind == refdb.Absent {
		return err
	}
	return r.meantFor(stateOf(stored[0].Version))
}

// deleteAbsentFile always fails, since the id may be mistyped. But it notes a deletion that may have been made before there were notes.
func (s *server) deleteAbsentFile(ctx context.Context, r request, file lfs.Pointer) error {
	if !r.Repo.PredatesFormat4() || !file.Valid() {
		return notFound("%s has no file %.80q in Git LFS; `git lfs ls-files --long` shows the ids", r.Repo.Name, file.OID)
	}
	err := s.ObjectDB.RefDB.NoteLFSDeletion(ctx, r.Repo.ID, file.OID, s.Gateway.Permit(r.Call))
	audit.Record(ctx, "delete", "lfs_file", file.OID, err, "repo", r.Repo.Name)
	return cmp.Or(err, notFound("%s has no file %q in Git LFS, and from now on mirrors and imports will leave it out", r.Repo.Name, file.OID))
}
