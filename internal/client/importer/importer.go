// Package importer brings an existing repository into Coppice. It is a client: it makes ordinary pushes, each of
// bounded size, of packs from the local Git, so the server checks an import like anything else. It keeps no
// state of its own. The refs on the server say how far an import came, and the next one goes on from there.
//
// Trunk goes first, in steps (steps.go). The other refs go in batches, many at a time (batch.go). Each commit is sent
// once, by the first batch that needs it (history.go).
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

const (
	batchesAtOnce = 32
	// maxNamedRejections bounds the refs that an error names.
	maxNamedRejections = 100
)

// ErrRefsDiffer ends an import that has brought all but the refs that were refused, or that it would have had to force.
var ErrRefsDiffer = errors.New("the server has other work on those refs, or refuses them")

// Progress says how far an import has got. It may be read meanwhile.
type Progress struct {
	Refs, Bytes atomic.Int64
	// Commits of TotalCommits count those along the long branches that have been begun.
	Commits, TotalCommits atomic.Int64
	// Tell is given lines for the user.
	Tell func(string)
}

type importer struct {
	source   *Source
	target   Target
	progress *Progress
	history  *History

	mu       sync.Mutex
	rejected Rejections
}

// Rejections say why each of some refs was not updated.
type Rejections map[string]string

func (im *importer) reject(ref, reason string) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.rejected[ref] = reason
}

func (im *importer) anyRejected() bool {
	im.mu.Lock()
	defer im.mu.Unlock()
	return len(im.rejected) > 0
}

// Import gives the target every ref of the source that it lacks or is behind on. It forces nothing but proposed changes.
func Import(ctx context.Context, source *Source, target Target, progress *Progress) error {
	there, err := target.List(ctx, source)
	if err != nil {
		return err
	}
	var due []protocol.Update
	for _, ref := range source.Refs {
		if old := there[ref.Name]; old != ref.ID {
			due = append(due, protocol.Update{Ref: ref.Name, Old: old, New: ref.ID})
		}
	}
	if done := progress.Refs.Add(int64(len(source.Refs) - len(due))); done > 0 {
		progress.Tell(fmt.Sprintf("%d of %d refs are already there", done, len(source.Refs)))
	}
	held, err := undoing(ctx, source, target, due)
	if err != nil {
		return err
	}
	due = slices.DeleteFunc(due, func(u protocol.Update) bool { return held[u.Ref] != "" })
	rejected, err := Send(ctx, source, target, due, there, progress)
	if err != nil {
		return err
	}
	maps.Copy(rejected, held)
	return rejected.with(source.checkRefs(ctx))
}

// Send makes some updates, each by compare-and-swap, with the objects of a source. There has tips that the target is known to
// have. A ref that is refused keeps out no other.
func Send(
	ctx context.Context, source *Source, target Target, due []protocol.Update, there map[string]object.ID, progress *Progress,
) (Rejections, error) {
	im := &importer{source: source, target: target, progress: progress, rejected: Rejections{}}
	if len(due) == 0 {
		return im.rejected, nil
	}
	return im.rejected, im.bring(ctx, slices.Clone(due), there)
}

func (im *importer) bring(ctx context.Context, due []protocol.Update, there map[string]object.ID) (err error) {
	if im.history, err = OpenHistory(ctx, im.source); err != nil {
		return err
	}
	defer im.history.Close()
	if err := im.history.noteLong(ctx, there[im.target.Trunk]); err != nil {
		return err
	}
	for _, tip := range there {
		if _, _, err := im.history.claim(tip, nil); err != nil {
			return err
		}
	}
	// Trunk goes first, so that every other ref can rest on it.
	if i := slices.IndexFunc(due, func(u protocol.Update) bool { return u.Ref == im.target.Trunk && !u.New.IsZero() }); i >= 0 {
		if err := im.bringTrunk(ctx, due[i]); err != nil {
			return err
		}
		due = slices.Delete(due, i, i+1)
	}
	slices.SortFunc(due, compareForSending)
	return im.bringInBatches(ctx, due...)
}

// compareForSending puts branches first, since only they can go in steps, and then goes by id, which is as good as at random.
// In order of name, each of a stack of n branches would wait for the one below. This way about log n of them bring all the commits.
func compareForSending(a, b protocol.Update) int {
	switch isBranch := strings.HasPrefix(a.Ref, headsPrefix); {
	case isBranch == strings.HasPrefix(b.Ref, headsPrefix):
		return a.New.Compare(b.New)
	case isBranch:
		return -1
	}
	return 1
}

// bringTrunk passes over a trunk that is rejected, unless the server has none of its commits. The source may
// then be the wrong repository.
func (im *importer) bringTrunk(ctx context.Context, trunk protocol.Update) error {
	if err := im.bringInBatches(ctx, trunk); err != nil || !im.anyRejected() {
		return err
	}
	common, err := im.target.common(ctx, im.source, trunk.New)
	if len(common) == 0 {
		return errors.Join(fmt.Errorf("%s\nThe server has none of its commits: is this the right source?", im.rejected.line(trunk.Ref)), err)
	}
	return im.history.noteLong(ctx, common...)
}

func (im *importer) bringInBatches(ctx context.Context, due ...protocol.Update) error {
	batches, ctx := errgroup.WithContext(ctx)
	batches.SetLimit(1 + batchesAtOnce)
	batches.Go(func() error {
		for len(due) > 0 && ctx.Err() == nil {
			b := newBatch()
			for ; len(due) > 0 && !b.isFull(); due = due[1:] {
				if err := im.add(ctx, b, due[0]); err != nil {
					return err
				}
			}
			batches.Go(func() error { return im.send(ctx, b) })
		}
		return ctx.Err()
	})
	return batches.Wait()
}

// add puts an update in a batch, unless it would have to be forced.
func (im *importer) add(ctx context.Context, b *batch, u protocol.Update) error {
	if reason := im.whyForced(ctx, u); reason != "" {
		im.reject(u.Ref, reason)
		return nil
	}
	if u.New.IsZero() {
		b.updates = append(b.updates, update{Update: u})
		return nil
	}
	claimed := len(im.history.broughtBy)
	commits, bases, err := im.history.claim(u.New, b)
	added := update{Update: u, commits: commits, bases: bases, lends: len(im.history.broughtBy) > claimed}
	for _, base := range bases {
		added.stacked = added.stacked || im.history.broughtBy[base] == b
		added.borrows = added.borrows || im.history.broughtBy[base] != nil
	}
	b.updates, b.commits = append(b.updates, added), b.commits+commits
	return err
}

func (im *importer) whyForced(ctx context.Context, u protocol.Update) string {
	isProposal := slices.ContainsFunc(reviewKinds, func(kind string) bool { return strings.HasPrefix(u.Ref, kind) })
	switch {
	case u.Old.IsZero(), im.target.Mirrors, isProposal:
		return ""
	case strings.HasPrefix(u.Ref, tagsPrefix):
		return "already exists"
	case !im.history.Reaches(ctx, u.New, u.Old):
		return "non-fast-forward"
	}
	return ""
}

func (r Rejections) line(ref string) string {
	return fmt.Sprintf("[rejected] %s (%s)", strings.TrimPrefix(ref, headsPrefix), r[ref])
}

func (r Rejections) with(err error) error {
	if len(r) == 0 {
		return err
	}
	var named []string
	for _, ref := range slices.Sorted(maps.Keys(r))[:min(len(r), maxNamedRejections)] {
		named = append(named, r.line(ref))
	}
	if more := len(r) - len(named); more > 0 {
		named = append(named, fmt.Sprintf("and %d more", more))
	}
	return errors.Join(errors.New(strings.Join(named, "\n")), cmp.Or(err, ErrRefsDiffer))
}
