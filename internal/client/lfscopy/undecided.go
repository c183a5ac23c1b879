package lfscopy

import (
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/git/lfs"
)

// ErrUndecided means that a repository lacks some files, and is too old to know whether they were deleted.
var ErrUndecided = errors.New("before format 4 it kept no record of the files that were deleted")

// Undecided is ErrUndecided for people. rest is as for Describe.
func Undecided(repo string, files []lfs.Pointer, rest string) error {
	return fmt.Errorf("%s lacks %s\nThey were not brought, since %w. To go on:\n"+
		"  1. For each file that is to stay away, named here or not, run: coppice lfs delete %[1]s OID\n"+
		"  2. Run this command again with --bring-undecided",
		repo, Describe(files, rest), ErrUndecided)
}
