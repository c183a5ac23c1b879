package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/object"
)

// cache is a repository on this machine, through which objects pass. It decides nothing, and may be lost at any time.
type cache struct {
	*importer.Source
	// folder is locked until it is closed, or the process ends.
	folder *os.File
}

// inUse names a file that is in a cache from when it is opened until it is closed.
const inUse = "in-use"

// openCache takes a folder of its own, so that it can never be a repository of the user's, nor that of another running mirror.
func openCache(ctx context.Context, dir string) (c cache, err error) {
	c.folder, err = lockFolder(filepath.Join(dir, "coppice-mirror.git"))
	for i := 2; errors.Is(err, syscall.EWOULDBLOCK); i++ {
		c.folder, err = lockFolder(filepath.Join(dir, fmt.Sprintf("coppice-mirror-%d.git", i)))
	}
	if err != nil {
		return c, err
	}
	path := c.folder.Name()
	if _, absent := os.Stat(filepath.Join(path, inUse)); absent == nil {
		err = recoverCache(ctx, path)
	}
	if err = cmp.Or(err, os.WriteFile(filepath.Join(path, inUse), nil, 0o600)); err == nil {
		c.Source, err = importer.Create(ctx, path)
	}
	if err != nil {
		c.folder.Close()
	}
	return c, err
}

func lockFolder(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		folder.Close()
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return folder, nil
}

// recoverCache removes the locks that Git left in a crash, and empties a cache that is damaged.
func recoverCache(ctx context.Context, path string) error {
	if err := removeFiles(path, ".lock"); err != nil {
		return err
	}
	repo, damage := importer.Create(ctx, path)
	if damage == nil {
		_, damage = repo.Git(ctx, nil, "", "fsck", "--connectivity-only")
	}
	if damage == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return removeFiles(path, "")
}

func removeFiles(root, suffix string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.HasSuffix(path, suffix) && entry.Name() != inUse {
			return os.Remove(path)
		}
		return nil
	})
}

func (c cache) close() {
	os.Remove(filepath.Join(c.folder.Name(), inUse))
	c.folder.Close()
}

// fetch gets the history of some tips of one side, by their ids, so that it gets what was listed. It keeps a ref for each, by which
// the next fetch negotiates. Those have hashed names, which clash on no file system.
func (c cache) fetch(ctx context.Context, side, url string, env []string, tips map[string]object.ID) error {
	var wants, refs strings.Builder
	wanted := map[object.ID]bool{{}: true}
	for ref, id := range tips {
		if !wanted[id] {
			wanted[id] = true
			fmt.Fprintln(&wants, id)
			fmt.Fprintf(&refs, "update refs/%s/%.16x %s\n", side, sha256.Sum256([]byte(ref)), id)
		}
	}
	if wants.Len() == 0 {
		return nil
	}
	if _, err := c.Git(ctx, importer.Settings("gc.autoDetach", "false"), "", "gc", "--auto", "--quiet"); err != nil {
		return err
	}
	_, err := c.Git(ctx, env, wants.String(),
		"fetch", "--quiet", "--stdin", "--no-tags", "--no-write-fetch-head", "--no-auto-gc", "--no-recurse-submodules", url)
	if err == nil {
		_, err = c.Git(ctx, nil, refs.String(), "update-ref", "--stdin")
	}
	return err
}
