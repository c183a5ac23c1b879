package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/client/lfscopy"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

type direction func(lfscopy.Relay, context.Context, []lfs.Pointer) (missing []lfs.Pointer, _ error)

// maxSortingTime bounds a round's search for the refs that need no failed file. Each takes a walk of its history.
const maxSortingTime = time.Minute

// copyLFS gives one side, which has some refs, the files in Git LFS that some updates add. It holds the updates whose files failed
// to come, and returns the rest. So no one sees a pointer without its file, and the next round finds those files again.
func (r *round) copyLFS(ctx context.Context, carry direction, updates []protocol.Update, refs map[string]object.ID) ([]protocol.Update, error) {
	if r.SkipLFS || len(updates) == 0 {
		return updates, nil
	}
	var tips []object.ID
	for _, u := range updates {
		tips = append(tips, u.New)
	}
	stops := r.tipsWithFiles(refs)
	files, err := r.cache.Pointers(ctx, tips, stops)
	if err != nil {
		return nil, err
	}
	relay := lfscopy.Relay{Here: r.target, URL: r.remote.url, Env: r.remote.env(), Dir: r.Dir, Progress: r.progress}
	missing, err := carry(relay, ctx, files)
	r.report.MissingLFS = append(r.report.MissingLFS, missing...)
	if err == nil {
		return updates, nil
	}
	r.lfsFailure = fmt.Errorf("some files in Git LFS cannot be copied, and --skip-lfs would go on without them: %w", err)
	if failure, isPartial := errors.AsType[*lfscopy.Failure](err); isPartial {
		return r.holdFor(ctx, failure.Files, slices.Clone(updates), stops)
	}
	return nil, r.lfsFailure
}

// tipsWithFiles returns the tips whose files a side has been given. That it has a commit does not show that: git-lfs sends no file
// that it takes the server to have.
func (r *round) tipsWithFiles(refs map[string]object.ID) []object.ID {
	tips := map[string]object.ID{r.target.Trunk: refs[r.target.Trunk]} // To walk all history would undo `coppice lfs delete`.
	for ref, tip := range refs {
		if agreed, exists := r.agreed[ref]; agreed.ID == tip || exists && !agreed.InDoubt {
			tips[ref] = agreed.ID
		}
	}
	for _, u := range r.report.In {
		tips[u.Ref] = u.New
	}
	return slices.Collect(maps.Values(tips))
}

// holdFor holds the updates that need any of some files, or that it has no time to look at, and returns the rest.
func (r *round) holdFor(
	ctx context.Context, failed map[lfs.Pointer]bool, updates []protocol.Update, stops []object.ID,
) (free []protocol.Update, _ error) {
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

// agreeOnEqual records the refs that someone else has made equal, once their files are here too. Those that a mirror finds equal
// before it has any agreement came by an import or an earlier mirror, which saw to their files.
func (r *round) agreeOnEqual(ctx context.Context) error {
	var ready []api.Update
	var unchecked []protocol.Update
	tips := map[string]object.ID{}
	isAssumed := r.SkipLFS || len(r.agreed) == 0
	for _, u := range r.foundEqual() {
		if isKnown := u.New.IsZero() || u.New == r.agreed[u.Ref].ID; isKnown || isAssumed {
			ready = append(ready, u)
			continue
		}
		unchecked = append(unchecked, protocol.Update{Ref: u.Ref, New: u.New})
		tips[u.Ref], tips[r.target.Trunk] = u.New, r.here[r.target.Trunk]
	}
	if err := r.fetchHere(ctx, tips); err != nil {
		return err
	}
	checked, err := r.copyLFS(ctx, lfscopy.Relay.In, unchecked, r.here)
	if err != nil {
		return err
	}
	for _, u := range checked {
		ready = append(ready, api.Update{Ref: u.Ref, New: u.New})
	}
	return r.agree(ctx, ready)
}
