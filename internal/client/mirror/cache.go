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
	"slices"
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
func openCache(ctx context.Context, dir string, f object.Format) (c cache, err error) {
	name := "coppice-mirror"
	if f != object.SHA1 {
		name += "-" + f.String()
	}
	c.folder, err = lockFolder(filepath.Join(dir, name+".git"))
	for i := 2; errors.Is(err, syscall.EWOULDBLOCK); i++ {
		c.folder, err = lockFolder(filepath.Join(dir, fmt.Sprintf("%s-%d.git", name, i)))
	}
	if err != nil {
		return c, err
	}
	path := c.folder.Name()
	if _, absent := os.Stat(filepath.Join(path, inUse)); absent == nil {
		err = recoverCache(ctx, path, f)
	}
	if err = cmp.Or(err, os.WriteFile(filepath.Join(path, inUse), nil, 0o600)); err == nil {
		c.Source, err = importer.Create(ctx, path, f)
	}
	if err != nil {
		c.folder.Close()
		return cache{}, err
	}
	return c, nil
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
func recoverCache(ctx context.Context, path string, f object.Format) error {
	if err := removeFiles(path, ".lock"); err != nil {
		return err
	}
	repo, damage := importer.Create(ctx, path, f)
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

// isInPlace reports whether Git still takes the folder for a repository. Otherwise it would look in the folders above.
func (c cache) isInPlace() bool {
	return c.Source != nil && !slices.ContainsFunc([]string{inUse, "HEAD", "objects", "refs"}, func(name string) bool {
		_, err := os.Stat(filepath.Join(c.folder.Name(), name))
		return err != nil
	})
}

// abandon leaves the cache as a crash would, so that whoever opens it next checks it.
func (c cache) abandon() {
	if c.Source != nil {
		_ = os.WriteFile(filepath.Join(c.folder.Name(), inUse), nil, 0o600) // The folder may be gone.
		c.folder.Close()
	}
}

func (c cache) close() {
	if c.Source == nil {
		return
	}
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
	err := c.Fetch(ctx, env, wants.String(), url)
	if err == nil {
		_, err = c.Git(ctx, nil, refs.String(), "update-ref", "--stdin")
	}
	return err
}

// fetchThere is fetch for the other server, which may give only its present tips. If one has moved since the listing, it takes the
// history of them all. It returns the refs whose listed tips are not in that.
func (c cache) fetchThere(ctx context.Context, from remote, tips map[string]object.ID) (gone map[string]bool, _ error) {
	refusal := c.fetch(ctx, "there", from.url, from.env(), tips)
	if refusal == nil || errors.Is(refusal, importer.ErrSilent) {
		return nil, refusal
	}
	const everyRef = "refs/heads/*:refs/unkept/heads/*\nrefs/tags/*:refs/unkept/tags/*\n"
	if c.Fetch(ctx, from.env(), everyRef, "--dry-run", from.url) != nil { // A dry run keeps the objects, and makes no refs.
		return nil, refusal
	}
	var asked strings.Builder
	for _, id := range tips {
		fmt.Fprintln(&asked, id)
	}
	answers, err := c.Git(ctx, nil, asked.String(), "cat-file", "--batch-check=%(objectname)")
	if err != nil {
		return nil, err
	}
	slices.Sort(answers)
	gone, present := map[string]bool{}, map[string]object.ID{}
	for ref, id := range tips {
		if _, came := slices.BinarySearch(answers, id.String()); came || id.IsZero() {
			present[ref] = id
		} else {
			gone[ref] = true
		}
	}
	return gone, c.fetch(ctx, "there", from.url, from.env(), present)
}
