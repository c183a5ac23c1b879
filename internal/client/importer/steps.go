package importer

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"time"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/support/limit"
)

// A long branch goes in steps of first-parent commits. A step is doubled if the last took under
// half of stepTime, and halved if it took over twice that or was refused for its size.
const (
	firstStepCommits = 128
	maxStepCommits   = 32 << 10
	stepTime         = 20 * time.Second
)

// maxStepBytes bounds a step of several commits.
var maxStepBytes = limit.Of(512<<20, 16<<10)

// pushInSteps moves a branch along its first parents, so that each of those covers all before it.
func (im *importer) pushInSteps(ctx context.Context, u update) error {
	path, err := im.path(ctx, u)
	if err != nil {
		return err
	}
	im.progress.TotalCommits.Add(int64(len(path)))
	for at, step := 0, firstStepCommits; at < len(path); {
		start := time.Now()
		if step, err = im.fitting(ctx, u, path[at:min(at+step, len(path))]); err != nil {
			return err
		}
		u.New = path[at+step-1]
		err := im.pushPatiently(ctx, u)
		if isTooLarge(err) && step > 1 {
			step /= 2
			continue
		} else if isTooLarge(err) {
			err = im.pushWhole(ctx, u)
		}
		if err != nil {
			return err
		}
		at, u.Old = at+step, u.New
		im.progress.Commits.Add(int64(step))
		im.progress.Tell(fmt.Sprintf("%s: %d%% (%d of %d commits along it)", u.Ref, 100*at/len(path), at, len(path)))
		if took := time.Since(start); took < stepTime/2 {
			step = min(2*step, maxStepCommits)
		} else if took > 2*stepTime {
			step = max(step/2, 1)
		}
	}
	return nil
}

// fitting returns how many of a branch's next commits fit in one step.
func (im *importer) fitting(ctx context.Context, u update, next []object.ID) (int, error) {
	count := len(next)
	for ; count > 1; count /= 2 {
		lines, err := im.source.revList(ctx, next[count-1:count], append(slices.Clip(u.bases), u.Old), "--objects", "--disk-usage")
		if err != nil {
			return 0, err
		}
		if bytes, err := strconv.Atoi(lines[0]); err != nil || bytes <= maxStepBytes {
			return count, err
		}
	}
	return count, nil
}

// path returns the commits that a branch can be fast-forwarded through, ending with its tip.
func (im *importer) path(ctx context.Context, u update) ([]object.ID, error) {
	tip := []object.ID{u.New}
	path, err := im.source.commits(ctx, tip, u.bases, "--first-parent", "--reverse")
	if !u.Old.IsZero() {
		path = path[sort.Search(len(path), func(i int) bool { return im.history.Reaches(ctx, path[i], u.Old) }):]
	}
	if len(path) == 0 {
		path = tip
	}
	return path, err
}
