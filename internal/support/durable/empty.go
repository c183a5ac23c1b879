package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// Empty deletes all that a folder holds, if it exists. The folder stays, and so does a file system's lost+found, since it
// may be a mount point.
func Empty(folder string) error {
	entries, err := os.ReadDir(folder)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folder, entry.Name())))
		}
	}
	return err
}
