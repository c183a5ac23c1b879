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
	"slices"
	"strings"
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

// ErrRefsDiffer ends an import that has brought all but the refs that it would have had to force.
var ErrRefsDiffer = errors.New("the server has other work on those refs")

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
	history  *history
	// rejections name the refs that would have to be forced.
	rejections []string
}

// Import gives the target every ref of the source that it lacks or is behind on. It forces nothing.
func Import(ctx context.Context, source *Source, target Target, progress *Progress) error {
	there, err := target.list(ctx, source)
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
	im := &importer{source: source, target: target, progress: progress}
	if len(due) > 0 {
		if err := im.bring(ctx, due, there); err != nil {
			return err
		}
	}
	return im.withRejections(source.checkRefs(ctx))
}

func (im *importer) bring(ctx context.Context, due []protocol.Update, there map[string]object.ID) (err error) {
	if im.history, err = openHistory(ctx, im.source); err != nil {
		return err
	}
	defer im.history.close()
	if err := im.history.noteLong(ctx, there[im.target.Trunk]); err != nil {
		return err
	}
	for _, tip := range there {
		if _, _, err := im.history.claim(tip, nil); err != nil {
			return err
		}
	}
	// Trunk goes first, so that every other ref can rest on it.
	if i := slices.IndexFunc(due, func(u protocol.Update) bool { return u.Ref == im.target.Trunk }); i >= 0 {
		if err := im.bringTrunk(ctx, due[i]); err != nil {
			return err
		}
		due = slices.Delete(due, i, i+1)
	}
	return im.bringInBatches(ctx, due...)
}

// bringTrunk passes over a trunk that would have to be forced, unless the server has none of its commits. The source may
// then be the wrong repository.
func (im *importer) bringTrunk(ctx context.Context, trunk protocol.Update) error {
	if err := im.bringInBatches(ctx, trunk); err != nil || len(im.rejections) == 0 {
		return err
	}
	common, err := im.target.common(ctx, im.source, trunk.New)
	if len(common) == 0 {
		return errors.Join(fmt.Errorf("%s\nThe server has none of its commits: is this the right source?", im.rejections[0]), err)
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
		im.rejections = append(im.rejections, fmt.Sprintf("[rejected] %s (%s)", strings.TrimPrefix(u.Ref, headsPrefix), reason))
		return nil
	}
	commits, bases, err := im.history.claim(u.New, b)
	stacked := slices.ContainsFunc(bases, func(base object.ID) bool { return im.history.broughtBy[base] == b })
	b.updates, b.commits = append(b.updates, update{u, commits, bases, stacked}), b.commits+commits
	return err
}

func (im *importer) whyForced(ctx context.Context, u protocol.Update) string {
	switch {
	case u.Old.IsZero():
		return ""
	case !strings.HasPrefix(u.Ref, headsPrefix):
		return "already exists"
	case !im.history.reaches(ctx, u.New, u.Old):
		return "non-fast-forward"
	}
	return ""
}

func (im *importer) withRejections(err error) error {
	if len(im.rejections) == 0 {
		return err
	}
	named := im.rejections
	if more := len(named) - maxNamedRejections; more > 0 {
		named = append(named[:maxNamedRejections], fmt.Sprintf("and %d more", more))
	}
	return errors.Join(errors.New(strings.Join(named, "\n")), cmp.Or(err, ErrRefsDiffer))
}
