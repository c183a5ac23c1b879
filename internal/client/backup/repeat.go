package backup

import (
	"context"
	"fmt"

	"coppice.dev/coppice/internal/maintain/transfer"
)

// unlessFinished returns why a restore could not begin, unless an earlier one has done its work, whose last answer may have been lost.
// That is so only while the refs are the backup's, or a success would say that they had been put back.
func (r *restore) unlessFinished(ctx context.Context, refusal error) error {
	repo, err := callOnce(ctx, r.Job, transfer.Describe, transfer.Subject{Name: r.Repo})
	if err != nil || repo.RestoredFrom != r.from.ID {
		return refusal
	}
	if same, err := r.hasSavedRefs(ctx, transfer.Listing{Repo: repo.Repo}); err != nil {
		return err
	} else if !same {
		return fmt.Errorf("an earlier restore of this backup has finished, and refs have moved since: %w", refusal)
	}
	r.Warn("an earlier restore of this backup had finished, so nothing was changed")
	return nil
}

func (r *restore) hasSavedRefs(ctx context.Context, listing transfer.Listing) (bool, error) {
	var page []transfer.Ref
	next := func() (ref transfer.Ref, err error) {
		if len(page) == 0 {
			page, err = call(ctx, r.Job, transfer.ReadRefs, listing)
		}
		if len(page) > 0 {
			ref, page, listing.After = page[0], page[1:], page[0].Line.Ref
		}
		return ref, err
	}
	for saved, err := range entries[savedRef](ctx, r.from, partRefs) {
		if err != nil {
			return false, err
		}
		if ref, err := next(); err != nil || ref.Line.Ref != saved.Line.Ref || ref.Tip != saved.Tip {
			return false, err
		}
	}
	extra, err := next()
	return extra.Line.Ref == "", err
}
