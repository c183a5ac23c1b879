package api

import (
	"context"

	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/support/audit"
)

func (s *server) deleteLFSFile(ctx context.Context, r request) (none struct{}, err error) {
	file, existed := lfs.Pointer{OID: r.http.PathValue("oid")}, false
	if file.Valid() {
		audit.Attempt(ctx, "delete", "lfs_file", file.OID, "repo", r.Repo.Name)
		existed, err = s.ObjectDB.RefDB.DeleteLFSFile(ctx, r.Repo.ID, file.OID, s.Gateway.Permit(r.Call))
	}
	if existed {
		audit.Record(ctx, "delete", "lfs_file", file.OID, err, "repo", r.Repo.Name)
	} else if err == nil {
		err = notFound("%s has no file %.80q in Git LFS; `git lfs ls-files --long` shows the ids", r.Repo.Name, file.OID)
	}
	return none, err
}
