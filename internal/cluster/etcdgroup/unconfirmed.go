package etcdgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// Releases up to 0.4 kept no Terms, and resumed a group without a jump. So a disk of theirs may be one side of a fork that no
// leader can judge. Such a disk is marked as unconfirmed until its data has matched another member's. Until then it is never
// deleted or overwritten, but set aside with its mark, and the node's status says so. So is a disk with lost writes.

func unconfirmedMark(dir string) string { return filepath.Join(dir, "unconfirmed") }

func markUnconfirmed(dir string) error {
	if isUnconfirmed(dir) { // It may list lost writes.
		return nil
	}
	return errors.Join(os.WriteFile(unconfirmedMark(dir), nil, 0o600), syncFolders(dir))
}

func isUnconfirmed(dir string) bool {
	_, err := os.Stat(unconfirmedMark(dir))
	return !errors.Is(err, fs.ErrNotExist)
}

// spareUnconfirmed sets aside the database that a leader's copy is about to replace, if it is unconfirmed. A link will do, since
// etcd renames the copy into place.
func (e *engine) spareUnconfirmed() error {
	dir := e.Cfg.DataDir
	if !isUnconfirmed(dir) {
		return nil
	}
	to := asidePath(dir, uint64(e.MemberID()), e.lastEntry().Index)
	slog.Warn("setting this member's data aside, since an earlier release left no way to tell whether the group has all of it", "to", to)
	if err := os.MkdirAll(datadir.ToSnapDir(to), 0o700); err != nil {
		return err
	}
	if err := os.Link(datadir.ToBackendFileName(dir), datadir.ToBackendFileName(to)); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("setting the database aside: %w", err)
	}
	if err := errors.Join(syncFolders(datadir.ToSnapDir(to)), markUnconfirmed(to)); err != nil {
		return err
	}
	return os.Remove(unconfirmedMark(dir))
}

// Unconfirmed returns the folders that were set aside with that mark, relative to the Host's.
func (h *Host) Unconfirmed() (folders []string) {
	all, _ := os.ReadDir(filepath.Join(h.dir, asideDir)) // Most nodes have no such folder.
	for _, folder := range all {
		if path := filepath.Join(asideDir, folder.Name()); folder.IsDir() && isUnconfirmed(filepath.Join(h.dir, path)) {
			folders = append(folders, path)
		}
	}
	return folders
}

// LostWrites returns what the mark of each such folder lists, if it lists anything.
func (h *Host) LostWrites(folders []string) map[string]LostWrites {
	listed := map[string]LostWrites{}
	for _, folder := range folders {
		if lost, _ := readChecked[*LostWrites](unconfirmedMark(filepath.Join(h.dir, folder))); lost != nil {
			listed[folder] = *lost
		}
	}
	return listed
}
