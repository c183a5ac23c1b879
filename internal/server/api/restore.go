package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// Restore asks to undo the last force-push or deletion of a ref, or with To to go back to that tip.
// Only one with To undoes another Restore, so a repeat is harmless.
type Restore struct {
	Ref string    `json:"ref"`
	To  object.ID `json:"to,omitzero"`
}

// restoreRef goes by the ref's pins, which keep the packs, and not by its log.
func (s *server) restoreRef(ctx context.Context, r request) (Update, error) {
	var asked Restore
	if err := r.decode(&asked); err != nil {
		return Update{}, err
	}
	if err := cmp.Or(checkRefName(asked.Ref), r.Repo.CheckIDs(asked.To)); err != nil {
		return Update{}, err
	}
	current, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, asked.Ref)
	if err != nil {
		return Update{}, err
	}
	pins, err := s.discarded(ctx, r, asked.Ref)
	wasRestored := len(pins) > 0 && pins[0].ByRestore
	if err == nil && wasRestored { // That restore may have been made since the ref was read.
		current, err = s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, asked.Ref)
	}
	if err != nil {
		return Update{}, err
	}
	if asked.To.IsZero() {
		asked.To, err = s.tipToRestore(ctx, r, current, pins)
	} else {
		err = s.refuseRepeat(ctx, r, current, pins, asked.To)
	}
	if err != nil || asked.To == current.Tip {
		return Update{asked.Ref, current.Tip, current.Tip}, cmp.Or(s.Gateway.Confirm(ctx, r.Call), err)
	}
	if err := r.refMeantFor(current, pins); err != nil {
		return Update{}, err
	}
	var deleted *refdb.Record
	if !current.Exists() && len(pins) > 0 {
		deleted = pins[0]
	}
	made, err := s.Gateway.Restore(ctx, r.Call, protocol.Update{Ref: asked.Ref, Old: current.Tip, New: asked.To}, deleted)
	return Update{made.Ref, made.Old, made.New}, err
}

// discarded returns the pins of a ref's forced updates and deletions within the grace period, latest first. An older pin
// stays for as long as another ref borrows its line.
func (s *server) discarded(ctx context.Context, r request, ref string) (pins []*refdb.Record, _ error) {
	grace := s.Catalog.State().Grace
	for pin, err := range s.ObjectDB.RefDB.Pins(ctx, r.Repo.ID, ref) {
		if err != nil {
			return nil, err
		}
		if pin.Discarded && clock.Since(pin.Time) < grace {
			pins = append(pins, pin)
			slices.SortStableFunc(pins, func(a, b *refdb.Record) int { return b.Time.Compare(a.Time) })
			pins = pins[:min(len(pins), maxDiscardedPins)]
		}
	}
	return pins, nil
}

// maxDiscardedPins bounds the pins that a restore looks back over (I7).
const maxDiscardedPins = 16

// tipToRestore returns where a ref was before its last force-push or deletion, or where it is if that has been undone.
func (s *server) tipToRestore(ctx context.Context, r request, current *refdb.Record, pins []*refdb.Record) (object.ID, error) {
	undone := slices.IndexFunc(pins, func(pin *refdb.Record) bool { return !pin.ByRestore })
	if undone < 0 && current.ByRestore { // This repeats a restore, after the grace period of what that undid.
		return current.Tip, nil
	}
	if len(pins) == 0 || pins[0].Tip.IsZero() {
		return object.ID{}, notFound("%s was not force-pushed or deleted within the grace period of %v, "+
			"or its history has been purged, or given up for want of disk space",
			current.Ref(), s.Catalog.State().Grace)
	}
	if len(pins) > 1 && pins[0].Time.After(clock.Now().Add(clock.WrongAfter)) {
		return object.ID{}, conflict("nothing was changed, since a clock was wrong at a force-push or deletion of %s, and it cannot be told which "+
			"came last; name the commit, as in: coppice ref restore %s %[1]s %[3]v", current.Ref(), r.Repo.Name, pins[1].Tip)
	}
	if undone >= 0 {
		if current.Tip == pins[undone].Tip {
			return current.Tip, nil
		}
		if back, err := s.hasBack(ctx, r, current, pins[undone]); back || err != nil {
			return current.Tip, err
		}
	}
	if pins[0].ByRestore {
		return object.ID{}, conflict("nothing was changed, since the last forced update of %s was a restore; "+
			"to undo that, run: coppice ref restore %s %[1]s %[3]v", current.Ref(), r.Repo.Name, pins[0].Tip)
	}
	return pins[0].Tip, nil
}

// refuseRepeat refuses a restore to a given tip that may have been made already, if the ref has since been pushed to.
func (s *server) refuseRepeat(ctx context.Context, r request, current *refdb.Record, pins []*refdb.Record, to object.ID) (err error) {
	movesAPush := current.Exists() && !current.ByRestore && current.Tip != to
	if !movesAPush {
		return nil
	}
	repeat := len(pins) > 0 && pins[0].ByRestore
	if i := slices.IndexFunc(pins, func(pin *refdb.Record) bool { return pin.Tip == to }); i >= 0 {
		repeat, err = s.hasBack(ctx, r, current, pins[i])
	} else if !repeat {
		// A restore that made the ref, or was a fast-forward, has left no pin.
		repeat, err = s.reaches(ctx, r, current, func(_ *objectdb.Reader, tip objectdb.Root) (objectdb.Root, bool, error) {
			scope, err := tip.Closure(ctx)
			if err != nil {
				return objectdb.Root{}, false, err
			}
			return scope.FindRoot(ctx, to)
		})
	}
	if repeat && err == nil {
		return conflict("nothing was changed, since %s may have been restored and then pushed to; to drop those pushes, run: "+
			"coppice ref set %s %[1]s %[3]v %[4]v", current.Ref(), r.Repo.Name, to, current.Tip)
	}
	return err
}

// hasBack reports whether a branch has got back what a pin keeps, so that to restore it would only drop later commits.
// History that is lost has not come back, and restoring is a way out from that.
func (s *server) hasBack(ctx context.Context, r request, current, pin *refdb.Record) (bool, error) {
	return s.reaches(ctx, r, current, func(reader *objectdb.Reader, _ objectdb.Root) (objectdb.Root, bool, error) {
		old, err := reader.TipRoot(ctx, pin)
		return old, true, err
	})
}

// reaches reports whether a branch's tip reaches a root, which find is given that tip to look for.
func (s *server) reaches(
	ctx context.Context, r request, current *refdb.Record, find func(*objectdb.Reader, objectdb.Root) (objectdb.Root, bool, error),
) (bool, error) {
	if !current.Exists() || strings.HasPrefix(current.Ref(), "refs/tags/") {
		return false, nil
	}
	reader := s.ObjectDB.NewReader(r.Repo)
	tip, err := reader.TipRoot(ctx, current)
	var old objectdb.Root
	var reaches bool
	if err == nil {
		old, reaches, err = find(reader, tip)
	}
	if err == nil && reaches {
		reaches, err = tip.Reaches(ctx, old)
	}
	isUnreadable := packstore.NoCopy(err) && !errors.Is(err, packstore.ErrGone)
	if errors.Is(err, line.ErrLost) || isUnreadable {
		return false, nil
	}
	return reaches, err
}
