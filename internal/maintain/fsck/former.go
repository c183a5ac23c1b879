package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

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
	var mu sync.Mutex
	gaps := map[line.ID]firstLoss{}
	err := k.eachPin(ctx, func(pin *refdb.Record) {
		for _, pack := range k.restorable(pin) {
			packs.Go(func() error {
				loss := k.checkFormerPack(ctx, pin, pack)
				mu.Lock()
				defer mu.Unlock()
				if first, has := gaps[pin.Line.ID]; loss != nil && (!has || pack.After < first.after) {
					gaps[pin.Line.ID] = firstLoss{pack.After, loss}
				}
				return nil
			})
		}
	})
	if err := cmp.Or(err, packs.Wait(), ctx.Err()); err != nil || len(gaps) == 0 {
		return err
	}
	return k.eachPin(ctx, func(pin *refdb.Record) {
		if !k.objects.RefDB.Restorable(pin) {
			return
		}
		for _, base := range pin.Line.Bases {
			if first, has := gaps[base.ID]; has && base.Position > first.after {
				k.warnOfUndo(pin, first.loss)
			}
		}
	})
}

// firstLoss is the first lost pack of a former line.
type firstLoss struct {
	after line.Position
	loss  error
}

func (k *check) eachPin(ctx context.Context, visit func(*refdb.Record)) (err error) {
	for after, more := "", true; more && err == nil; {
		err = k.retrying(ctx, func() error {
			more = false
			for pin, err := range k.objects.RefDB.Page(ctx, k.repo.ID, refstore.KindPin, after, maxRefsPerPage) {
				if err != nil {
					return err
				}
				after, more = pin.Key.Name, true
				visit(pin)
			}
			return nil
		})
	}
	return err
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

// checkFormerPack says how a pack is lost, if it is. A pin that only lends is no undo of its ref, which a mend may have given another.
func (k *check) checkFormerPack(ctx context.Context, pin *refdb.Record, pack line.Pack) (loss error) {
	err := k.retrying(ctx, func() error {
		_, err := k.findCopies(ctx, pin.Line.Name, pack)
		return err
	})
	if err == nil {
		return nil
	}
	if errors.Is(err, errPackLost) {
		k.tally.lostFormerPacks.Add(1)
		loss = err
	}
	wasReclaimed, onlyLent := errors.Is(err, packstore.ErrGone), loss != nil && !pin.Discarded
	if !wasReclaimed && !onlyLent {
		k.warnOfUndo(pin, err)
	}
	return loss
}

func (k *check) warnOfUndo(pin *refdb.Record, why error) {
	k.tally.warn(pin.Line.Ref, fmt.Sprintf("an earlier history of it cannot be restored: %v", why))
}
