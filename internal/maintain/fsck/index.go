package fsck

import (
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/panics"
)

// One goroutine looks for auditedPositions in the table, and a check has up to auditsAtOnce of those (I7).
const auditedPositions, auditsAtOnce = 2048, 256

// checkIndexed looks for some positions of a line in its shard's table of commits. A miss there is taken for proof, and nothing
// else audits it. The table is derived, so what is wrong with it is only a warning.
//
// It mostly waits for the shard, and so takes none of the places or the memory that verifications need.
func (k *check) checkIndexed(ctx context.Context, r *refdb.Record, after, end line.Position) error {
	var audits panics.Group
	for ; after < end; after += auditedPositions {
		k.auditing <- struct{}{}
		first := after
		audits.Go(func() error {
			defer func() { <-k.auditing }()
			return k.audit(ctx, r, first, min(first+auditedPositions, end))
		})
	}
	return audits.Wait()
}

func (k *check) audit(ctx context.Context, r *refdb.Record, after, last line.Position) error {
	if k.indexIsOut.Load() {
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
		denied, err = k.objects.NewReader(k.repo).AuditRoots(ctx, r.Line.Name, roots)
		return err
	})
	switch {
	case ctx.Err() != nil:
		return errors.Join(err, ctx.Err())
	case err != nil && !k.indexIsOut.Swap(true):
		k.tally.warn("", fmt.Sprintf("the table of commits was not checked in full: %v", err))
	case err == nil && denied > 0:
		k.tally.warn(r.Ref(), fmt.Sprintf("%d of its commits were missing from its shard's table, which is built again", denied))
	}
	return nil
}
