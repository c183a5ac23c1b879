package objectdb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sort"
	"strings"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// NoteReadBack takes the outcome of reading all of a pack, and has its record say whether it is lost. It
// returns any outcome that shows neither. A pack is deleted only after its line has let it go (I5), so one
// that had no copy, and that its line names afterwards, was not merely reclaimed.
func (s *Store) NoteReadBack(ctx context.Context, name line.Name, k line.Pack, outcome error) (lost bool, _ error) {
	lost = packstore.NoCopy(outcome)
	if outcome != nil && !lost {
		return false, outcome
	}
	if lost == k.Lost {
		return lost, nil
	}
	if !lost {
		_, err := s.unmark(ctx, name, k)
		return false, err
	}
	if err := s.RefDB.MarkLost(ctx, name, k); err != nil {
		return false, err
	}
	slog.ErrorContext(ctx, "a pack is lost; `coppice mend` takes it from a backup or a clone", "ref", name.Ref, "error", outcome)
	return lost, nil
}

// NoteUnreadable marks the pack of an open line as lost, if err says that it has no copy. It reports whether err says
// that, and has then restarted the Reader, which may be the first to find the loss or may have had an old record.
func (r *Reader) NoteUnreadable(ctx context.Context, err error) bool {
	if !packstore.NoCopy(err) {
		return false
	}
	for _, l := range r.opened {
		r.MarkUnreadable(ctx, l.Line, err)
	}
	r.Restart()
	return true
}

// MarkUnreadable marks a pack of a line as lost, if err says that it has no copy.
func (s *Store) MarkUnreadable(ctx context.Context, l *line.Line, err error) {
	failure, unreadable := errors.AsType[*packstore.NoCopyError](err)
	if !unreadable {
		return
	}
	if i := slices.IndexFunc(l.Packs, func(k line.Pack) bool { return k.Name == failure.Name }); i >= 0 {
		_, _ = s.NoteReadBack(ctx, l.Name, l.Packs[i], failure) // Any failure comes up again.
	}
}

// NoCopy reports whether a read failed for want of any copy of a pack, be that pack known to be lost or not.
func NoCopy(err error) bool { return errors.Is(err, line.ErrLost) || packstore.NoCopy(err) }

// Intact fails with line.ErrLost if any of the scope is in a pack that is known to be lost.
func (s Scope) Intact() error {
	for _, span := range s {
		if err := span.Line.Intact(span.Last); err != nil {
			return err
		}
	}
	return nil
}

// RestsOnLoss reports whether the root needs a pack that is known to be lost. Any failure to read its bases is left for
// whoever reads them.
func (r Root) RestsOnLoss(ctx context.Context) bool {
	scope, err := r.Closure(ctx)
	return err == nil && scope.Intact() != nil
}

// Sound returns the scope with each span ending before its first root that is lost, or rests on a lost pack.
func (s Scope) Sound(ctx context.Context) (sound Scope, failure error) {
	for _, span := range s {
		unsound := func(i int) bool {
			at := line.Position(i + 1)
			if span.Line.Intact(at) != nil {
				return true
			}
			root, err := span.Line.Root(ctx, at)
			failure = cmp.Or(failure, err)
			return err != nil || root.RestsOnLoss(ctx)
		}
		if span.Last > 0 && unsound(int(span.Last-1)) {
			span.Last = line.Position(sort.Search(int(span.Last), unsound)) // Needs only grow along a line.
		}
		sound = append(sound, span)
	}
	return sound, failure
}

// missing is the error for something that the scope was sure to hold. While it has a pack that is marked as lost, that
// is no further damage.
func (s Scope) missing(what string) error {
	if err := s.Intact(); err != nil {
		return fmt.Errorf("%s is missing: %w", what, err)
	}
	return fmt.Errorf("%w: %s is missing", pack.ErrDamaged, what)
}

// skips reports whether a search passes over one of the line's packs.
func (l *Line) skips(index int) bool { return l.reader.SkipLost && l.Packs[index].Lost }

// overhangs reports whether a pack has come back with positions that its line has refilled meanwhile.
func overhangs(p *pack.Reader, k line.Pack) bool {
	after, _ := p.Positions()
	return after < k.After
}

// unmark takes the mark off a lost pack that can be read again, and returns the new record. One that overhangs is replaced
// with the part that its line lacks.
func (s *Store) unmark(ctx context.Context, name line.Name, k line.Pack) (*refdb.Record, error) {
	if k.After == 0 || !strings.HasPrefix(name.Ref, "refs/") { // The other lines hold no history.
		return s.RefDB.MarkFound(ctx, name, k)
	}
	p, err := pack.Open(ctx, packstore.Uncached(s.Packs), k.Location)
	if err != nil {
		return nil, err
	} else if !overhangs(p, k) {
		return s.RefDB.MarkFound(ctx, name, k)
	}
	return s.Rewrite(ctx, refdb.Rewrite{Line: name, Run: []line.Pack{k}}, s.Packs, func(out io.Writer) error {
		return pack.WriteSlice(ctx, out, []*pack.Reader{p}, k.After, k.Last)
	})
}
