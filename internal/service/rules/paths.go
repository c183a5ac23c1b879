package rules

import (
	"fmt"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"coppice.dev/coppice/internal/git/object"
)

// checkGlobs refuses a glob that would protect less than its author meant.
func checkGlobs(globs []string) error {
	for _, glob := range globs {
		if !doublestar.ValidatePattern(glob) {
			return fmt.Errorf("%.100q is not a valid glob", glob)
		}
		for part := range strings.SplitSeq(trimGlob(glob), "/") {
			if part == "" || part == "." || part == ".." {
				return fmt.Errorf("%.100q matches no path; write it from the top of the repository, such as .github/**", glob)
			}
			if part != "**" && strings.Contains(part, "**") {
				return fmt.Errorf("in %.100q, ** must stand alone between slashes, as in ci/**/*.yml", glob)
			}
		}
	}
	return nil
}

func trimGlob(glob string) string { return strings.Trim(glob, "/") }

// denies reports whether a glob covers a change. As in Git's pathspecs, a folder's plain name covers all that is in it.
// A link or a submodule in place of a folder above the glob is covered too, since a checkout would find files through it.
func denies(glob string, c *change) bool {
	glob = trimGlob(glob)
	leadsElsewhere := c.mode.IsSymlink() || c.mode != 0 && c.mode.Type() == object.TypeCommit
	return doublestar.MatchUnvalidated(glob, c.path) || isBelow(c.path, glob) || leadsElsewhere && isBelow(glob, c.path)
}

func isBelow(path, folder string) bool {
	rest, ok := strings.CutPrefix(path, folder)
	return ok && strings.HasPrefix(rest, "/")
}
