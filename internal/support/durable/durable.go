// Package durable makes changes to files outlast a loss of power.
package durable

import (
	"errors"
	"os"
	"path/filepath"
)

// Sync flushes a file, or the list of a folder's names.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// WriteFile gives a file new content in one step, and only its owner can read it. Two calls for one path must not overlap.
func WriteFile(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return Replace(path, path+".new")
}

// Replace puts the file fresh in the place of another in the same folder. After a crash, path has all of one or the other.
func Replace(path, fresh string) error {
	if err := Sync(fresh); err != nil {
		return err
	}
	return errors.Join(os.Rename(fresh, path), Sync(filepath.Dir(path)))
}
