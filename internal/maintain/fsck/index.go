package fsck

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
)

// checkIndexed mends the index's entries for some positions of a line. A miss there is taken for proof, and nothing else
// audits it. The index is derived, so what is wrong with it is only a warning.
func (k *check) checkIndexed(ctx context.Context, r *refdb.Record, after, last line.Position) error {
	if k.repo.HasBeenTrunk(r.Ref()) || k.indexIsOut.Load() {
		return nil
	}
	var roots []pack.Root
	err := k.onLine(ctx, r, func(_ *objectdb.Reader, open *objectdb.Line) error {
		roots = nil
		for at := after + 1; at <= min(last, open.Visible()); at++ {
			root, err := open.Root(ctx, at)
			if err != nil {
				return err
			}
			roots = append(roots, root.Root)
		}
		return nil
	})
	if err != nil {
		return err
	}
	denied := 0
	err = k.retrying(ctx, func() (err error) {
		denied, err = k.objects.NewReader(k.repo).MendIndex(ctx, r.Line.Name, roots)
		return err
	})
	switch {
	case ctx.Err() != nil:
		return errors.Join(err, ctx.Err())
	case err != nil && !k.indexIsOut.Swap(true):
		k.tally.warn("", fmt.Sprintf("the index of commits was not checked in full: %v", err))
	case err == nil && denied > 0:
		k.tally.warn(r.Ref(), fmt.Sprintf("%d of its commits were missing from the index, and have been added", denied))
	}
	return nil
}
