package mirror

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"strings"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/object"
)

// cache is a repository on this machine, through which objects pass. It decides nothing, and may be lost at any time.
type cache struct{ *importer.Source }

// openCache makes a folder of its own, so that it can never be a repository of the user's.
func openCache(ctx context.Context, dir string) (cache, error) {
	source, err := importer.Create(ctx, filepath.Join(dir, "coppice-mirror.git"))
	return cache{source}, err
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
