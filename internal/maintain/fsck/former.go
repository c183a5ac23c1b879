package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/panics"
)

// checkFormerLines marks the lost packs of the history that `coppice ref restore` may bring back, since only a marked pack is
// mended or avoided. No ref is known to rest on them, so they are no failure.
func (k *check) checkFormerLines(ctx context.Context) error {
	var packs panics.Group
	packs.SetLimit(cap(k.reading))
	for after, more := "", true; more; {
		err := k.retrying(ctx, func() error {
			more = false
			for pin, err := range k.objects.RefDB.Page(ctx, k.repo.ID, refstore.KindPin, after, maxRefsPerPage) {
				if err != nil {
					return err
				}
				after, more = pin.Key.Name, true
				for _, pack := range k.restorable(pin) {
					packs.Go(func() error { k.checkFormerPack(ctx, pin.Line.Name, pack); return nil })
				}
			}
			return nil
		})
		if err != nil {
			return cmp.Or(err, packs.Wait())
		}
	}
	return cmp.Or(packs.Wait(), ctx.Err())
}

// restorable returns the packs of a pin that a ref may yet come to rest on, but for those that a borrower's check has reached.
func (k *check) restorable(pin *refdb.Record) (packs []line.Pack) {
	if pin.Kind != refdb.FormerLine || !pin.Discarded && !pin.Line.Shared() {
		return nil
	}
	var reached map[packstore.Name]bool
	if p, borrowed := k.verifications.Load(pin.Line.ID); borrowed {
		reached = p.(*verification).packs
	}
	for _, pack := range pin.Line.Packs {
		if _, done := reached[pack.Name]; !done && pack.After < pin.Line.Visible() {
			packs = append(packs, pack)
		}
	}
	return packs
}

func (k *check) checkFormerPack(ctx context.Context, name line.Name, pack line.Pack) {
	err := k.retrying(ctx, func() error {
		_, err := k.findCopies(ctx, name, pack)
		return err
	})
	if errors.Is(err, errPackLost) {
		k.tally.lostFormerPacks.Add(1)
	}
	if err != nil && !errors.Is(err, packstore.ErrGone) { // That one has been reclaimed meanwhile.
		k.tally.warn(name.Ref, fmt.Sprintf("an earlier history of it cannot be restored: %v", err))
	}
}
