package advertise

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/repo/owners"
)

// A recovery may lose names, and nothing says whose. So each caller is told once. One that has a name or a clone from before the
// loss may track a ref that is no longer listed, and Git would prune or pass over that with no pack to carry a message. Its listing
// fails. Any other caller is most likely new, and is told beside a pack.

// lossSpan is how long callers are told.
const lossSpan = 90 * 24 * time.Hour

const markStart = "lost "

// lossMark is the note that a caller has once it has been told.
func lossMark(lost time.Time) string { return fmt.Sprint(markStart, lost.UnixMilli()) }

func lossNotice(lost time.Time) string {
	return fmt.Sprintf("This server lost some disks on %s. If a branch that you had fetched by name is no longer listed, "+
		"fetch it by name again.", lost.UTC().Format(time.DateOnly))
}

// tellOfLoss takes the names by which a caller is about to be listed. It fails with a *ForgottenError if that is how to tell it.
func (v *Lister) tellOfLoss(ctx context.Context, c Caller, found owners.Recalled) error {
	lost := v.catalog.State().NamesLost
	if lost.IsZero() || clock.Since(lost) >= lossSpan || c.Who.IsShared() || c.isSearching {
		return nil
	}
	all := slices.Concat(found.Names, found.Notes)
	isFromBefore := func(n owners.Name) bool { return n.Stamp < lost.UnixMicro() && !strings.HasPrefix(n.Ref, markStart) }
	// A credential that was in use has clones of its own, so it is not enough that another has been told.
	own := slices.DeleteFunc(slices.Clone(all), func(n owners.Name) bool { return !c.holds(n) })
	if slices.ContainsFunc(own, isFromBefore) {
		all = own
	}
	switch {
	case hasName(all, lossMark(lost)):
		return nil
	case !slices.ContainsFunc(all, isFromBefore):
		v.stateOfCaller(c).hasLostNames.Store(true)
		return nil
	case c.Offloaded:
		return ErrOffloaded
	}
	if err := v.markAsTold(ctx, c, lost); err != nil {
		return err
	}
	return &ForgottenError{lossNotice(lost)}
}

// markAsTold costs no quota, or a caller that had spent it would be told for ever.
func (v *Lister) markAsTold(ctx context.Context, c Caller, lost time.Time) error {
	v.stateOfCaller(c).hasLostNames.Store(false)
	return v.keepLatest(ctx, c.key().Notes("told"), []string{lossMark(lost)}, 1)
}
