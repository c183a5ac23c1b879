package mirror

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// A direction is a way to copy files.
type direction struct {
	copy func(lfscopy.Relay, context.Context, []lfs.Pointer) (missing []lfs.Pointer, _ error)
	// notes is the folder of the notes on its missing files (missing.go).
	notes string
}

var (
	inward           = direction{lfscopy.Relay.In, "refs/in"}
	outward          = direction{lfscopy.Relay.Out, "refs/out"}
	outwardIfLacking = direction{lfscopy.Relay.OutIfLacking, outward.notes}
)

// maxSortingTime bounds a round's search for the refs that need no failed file. Each takes a walk of its history.
const maxSortingTime = time.Minute

// copyLFS gives one side the files in Git LFS that some updates reach, and stops do not. It holds the updates whose files failed
// to come, and returns the rest. So no one sees a pointer without its file, and the next round finds those files again.
func (r *round) copyLFS(ctx context.Context, way direction, updates []protocol.Update, stops []object.ID) ([]protocol.Update, error) {
	if r.SkipLFS || len(updates) == 0 {
		return updates, nil
	}
	var tips []object.ID
	for _, u := range updates {
		tips = append(tips, u.New)
	}
	files, err := r.cache.Pointers(ctx, tips, stops)
	if err != nil {
		return nil, err
	}
	failed, err := r.carry(ctx, way, without(files, r.old.in))
	if err != nil {
		return nil, err
	} else if len(failed) == 0 {
		return updates, nil
	}
	return r.holdFor(ctx, failed, slices.Clone(updates), stops)
}

// carry is relay for files that a walk has found. It names and notes the missing ones.
func (r *round) carry(ctx context.Context, way direction, files []lfs.Pointer) (failed []lfs.Pointer, _ error) {
	missing, failed, err := r.relay(ctx, way, files)
	r.nameMissing(missing)
	if err == nil {
		err = r.noteMissing(ctx, way, missing)
	}
	if err != nil {
		return files, err
	}
	return failed, nil
}

// relay copies some files. Missing are those that their sender lacks. If others fail to come, it has the round fail at its end.
// It returns an error if it cannot tell which those are.
func (r *round) relay(ctx context.Context, way direction, files []lfs.Pointer) (missing, failed []lfs.Pointer, _ error) {
	relay := lfscopy.Relay{
		Here: r.target, URL: r.remote.url, Env: r.remote.env(), Dir: r.Dir, Progress: r.progress, Wary: r.predatesNotes && !r.BringUndecided,
	}
	missing, err := way.copy(relay, ctx, files)
	if err == nil {
		return missing, nil, nil
	}
	cannotCopy := fmt.Errorf("some files in Git LFS cannot be copied, and --skip-lfs would go on without them: %w", err)
	failure, isPartial := errors.AsType[*lfscopy.Failure](err)
	if !isPartial {
		return nil, nil, cannotCopy
	}
	failed = slices.DeleteFunc(slices.Clone(files), func(file lfs.Pointer) bool { return !failure.Files[file] })
	if errors.Is(failure.Cause, lfscopy.ErrUndecided) {
		r.report.UndecidedLFS = append(without(r.report.UndecidedLFS, failed), failed...)
	} else {
		r.lfsFailure = cannotCopy
	}
	return missing, failed, nil
}

func without(files, others []lfs.Pointer) []lfs.Pointer {
	isOther := make(map[string]bool, len(others))
	for _, file := range others {
		isOther[file.OID] = true
	}
	return slices.DeleteFunc(files, func(file lfs.Pointer) bool { return isOther[file.OID] })
}

func (r *round) nameMissing(missing []lfs.Pointer) {
	missing = without(slices.Clone(missing), r.report.MissingLFS)
	r.report.MissingLFS = append(r.report.MissingLFS, missing...)
	for _, file := range missing { // The round may never report.
		r.progress.Tell(fmt.Sprintf("the file %s in Git LFS is missing from the side that has its pointer", file.OID))
	}
}

// holdFor holds the updates that need any of some files, or that it has no time to look at, and returns the rest.
func (r *round) holdFor(
	ctx context.Context, lacking []lfs.Pointer, updates []protocol.Update, stops []object.ID,
) (free []protocol.Update, _ error) {
	failed := make(map[lfs.Pointer]bool, len(lacking))
	for _, file := range lacking {
		failed[file] = true
	}
	rand.Shuffle(len(updates), func(i, j int) { updates[i], updates[j] = updates[j], updates[i] }) // Each gets its turn in some round.
	if i := slices.IndexFunc(updates, func(u protocol.Update) bool { return u.Ref == r.target.Trunk }); i > 0 {
		updates[0], updates[i] = updates[i], updates[0]
	}
	start := time.Now()
	var held []Held
	for _, u := range updates {
		if time.Since(start) > maxSortingTime {
			held = append(held, Held{u.Ref, "it may need a file in Git LFS that cannot be copied"})
			continue
		}
		files, err := r.cache.Pointers(ctx, []object.ID{u.New}, stops)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(files, func(file lfs.Pointer) bool { return failed[file] }); i >= 0 {
			held = append(held, Held{u.Ref, fmt.Sprintf("its file %s in Git LFS cannot be copied", files[i].OID)})
		} else {
			free, stops = append(free, u), append(stops, u.New)
		}
	}
	slices.SortFunc(held, func(a, b Held) int { return strings.Compare(a.Ref, b.Ref) })
	r.report.Held = append(r.report.Held, held...)
	return free, nil
}
