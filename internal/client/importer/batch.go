package importer

import (
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
)

// A batch is full at either of these. A branch that alone has more commits goes in steps.
const (
	maxBatchRefs    = 256
	maxBatchCommits = 2048
)

// update is one ref's part of a batch.
type update struct {
	protocol.Update
	commits int
	// bases are the commits that it rests on, which the server has by its turn.
	bases []object.ID
	// borrows says that another update brings one of those, and stacked that one of its own batch does.
	borrows, stacked bool
	// lends says that it brings commits, on which others may rest.
	lends bool
	// split has a branch go in steps, however short it is, and whole has its objects go without deltas. Each follows a refusal.
	split, whole bool
}

// batch is the refs of one push.
type batch struct {
	updates []update
	commits int
	// after has the earlier batches that bring its bases, and sent is closed once the server has all its own commits.
	after map[*batch]bool
	sent  chan struct{}
}

func newBatch() *batch { return &batch{after: map[*batch]bool{}, sent: make(chan struct{})} }

func (b *batch) isFull() bool { return len(b.updates) >= maxBatchRefs || b.commits >= maxBatchCommits }

func (im *importer) goesInSteps(u update) bool {
	isLong := u.commits > maxBatchCommits || u.split
	isLongBranch := isLong && strings.HasPrefix(u.Ref, headsPrefix)
	return isLongBranch || u.Ref == im.target.Trunk && !u.New.IsZero()
}

// send keeps a stacked update out of its batch's first push. A pack leaves out all the bases, and so would lack the commits of
// the branch below. With those in it, the server would store them again for each branch above.
func (im *importer) send(ctx context.Context, b *batch) error {
	for earlier := range b.after {
		select {
		case <-earlier.sent:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	var first, last []update
	var alone [][]update
	for _, u := range b.updates {
		switch {
		case im.goesInSteps(u), u.stacked && u.lends:
			alone = append(alone, []update{u})
		case u.stacked:
			last = append(last, u)
		default:
			first = append(first, u)
		}
	}
	for _, together := range slices.Concat([][]update{first}, alone, [][]update{last}) {
		if err := im.sendTogether(ctx, together); err != nil {
			return err
		}
	}
	b.updates, b.after = nil, nil
	close(b.sent)
	return nil
}

// sendTogether tries some updates in one push. What that leaves goes ref by ref, which also makes the packs smaller.
func (im *importer) sendTogether(ctx context.Context, updates []update) error {
	var applied map[string]bool
	if len(updates) > 1 {
		applied, _ = im.push(ctx, updates...)
	}
	for _, u := range updates {
		var err error
		switch {
		case im.goesInSteps(u):
			err = im.pushInSteps(ctx, u)
		case !applied[u.Ref]:
			err = im.pushAlone(ctx, u)
		}
		if refused, ok := errors.AsType[refusal](err); ok && refused.lasts() {
			im.reject(u.Ref, refused.Reason)
		} else if err != nil {
			return err
		}
		im.progress.Refs.Add(1)
	}
	return nil
}

// pushAlone sends a ref in another form if its pack is too large. Only a branch can go in steps.
func (im *importer) pushAlone(ctx context.Context, u update) error {
	if err := im.pushPatiently(ctx, u); !isTooLarge(err) {
		return err
	}
	u.split = true
	if im.goesInSteps(u) {
		return im.pushInSteps(ctx, u)
	}
	return im.pushWhole(ctx, u)
}
