package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// A backup is partial if it leaves out refs, files in Git LFS or pieces of the ref log that the cluster is known to have lost. A failure that may
// pass leaves out nothing: it fails the backup. A partial backup stands in for an earlier one only if that left out all the same
// things. So a prune keeps the last sound copy of each, and a mend and the next backup go back to it.
//
//	backup      1      2      3      4
//	left out    -      -      x      x      `prune --keep 1` keeps 4, and 2 for the sake of x

// maxLeftOut bounds a manifest's list (I7).
const maxLeftOut = 100_000

// errTidied ends a run that meant to copy again what the store has, to keep that tidy, and so may have met a loss needlessly.
var errTidied = fmt.Errorf("%w: the cluster has lost something that the place may have", errBeginAgain)

const piecePrefix = "log/"

func nameOfPiece(id string) string { return fmt.Sprintf("%s%x", piecePrefix, id) }

// DescribeLeftOut says what an entry of Summary.LeftOut stands for.
func DescribeLeftOut(name string) string {
	switch {
	case strings.HasPrefix(name, "refs/"):
		return name
	case strings.HasPrefix(name, piecePrefix):
		return "a part of the ref log, " + strings.TrimPrefix(name, piecePrefix)
	default:
		return "the file " + name + " in Git LFS"
	}
}

// leaveOut notes something that cannot be saved. Nearly every ref rests on trunk, so a backup without that would be of no use.
func (b *run) leaveOut(name string) error {
	if b.earlier.hasTidied {
		return errTidied
	}
	if b.manifest.leavesOut(name) {
		return nil
	}
	if name == b.subject.Trunk || len(b.manifest.LeftOut) == maxLeftOut {
		return fmt.Errorf("the cluster has lost some of %s; see `coppice fsck %s` and `coppice mend --help`", name, b.Repo)
	}
	at, _ := slices.BinarySearch(b.manifest.LeftOut, name)
	b.manifest.LeftOut = slices.Insert(b.manifest.LeftOut, at, name)
	return nil
}

func (s *Summary) leavesOut(name string) bool {
	_, found := slices.BinarySearch(s.LeftOut, name)
	return found
}

func (s *Summary) leavesOutAll(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return !s.leavesOut(name) })
}

// withFallbacks returns the last of some backups, and then the earlier ones which may have the last copy of something that
// it leaves out, latest first. It passes over those whose manifests are damaged.
func withFallbacks(ctx context.Context, store Store, ids []string) (chosen []string, _ error) {
	var latest manifest
	var lacking []string
	for i, id := range slices.Backward(ids) {
		m, err := readManifest(ctx, store, manifestPath(backupsDir, id))
		switch {
		case err != nil && !isDamage(err):
			return nil, err
		case i == len(ids)-1:
			chosen, latest, lacking = []string{id}, m, slices.Clone(m.LeftOut)
		case err == nil && m.identity().is(latest.identity()) && !m.leavesOutAll(lacking):
			chosen = append(chosen, id)
			lacking = slices.DeleteFunc(lacking, func(name string) bool { return !m.leavesOut(name) })
		}
		if len(lacking) == 0 {
			break
		}
	}
	return chosen, nil
}

// Fallbacks returns the backups before one which may have the last copy of something that it leaves out, latest first.
func Fallbacks(ctx context.Context, store Store, id string) ([]string, error) {
	ids, err := listBackups(ctx, store)
	if err != nil {
		return nil, err
	}
	chosen, err := withFallbacks(ctx, store, ids[:slices.Index(ids, id)+1])
	return chosen[min(1, len(chosen)):], err
}
