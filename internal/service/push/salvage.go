package push

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
)

// A salvage is a Rebuild of a ref that rests on lost packs. It is planned and checked as any push is, and so assumes
// nothing about what those packs held. Each root that the tip reaches is taken from the first of these that has it:
//
//	a sound copy    one that needs no lost pack, which is borrowed as usual
//	a clone         which sends what was lost
//	any other copy  which is stored again as if it had been sent, since its needs and covers name lost positions

// Salvage gives a ref, or a restorable pin, a new line for the tip that it has. The upload is a Git pack with all that Lacking has named.
// If something is missing, the error is a *Refusal or wraps line.ErrLost.
func (s *Pusher) Salvage(ctx context.Context, repo *cluster.Repo, r *refdb.Record, upload io.Reader) error {
	p := s.begin(Request{Repo: repo, Upload: upload, Import: Import{Lenient: true}})
	p.salvaging, p.format = true, r.Tip.Format()
	defer p.close()
	return p.replan(ctx, r, func(reader *objectdb.Reader, r *refdb.Record) error {
		u := &update{Update: protocol.Update{Ref: r.Ref(), Old: r.Tip, New: r.Tip}, current: r}
		if r.Exists() {
			return p.buildAndCommit(ctx, reader, u)
		}
		b := build{Update: refdb.Update{From: r}}
		defer b.close()
		if err := p.build(ctx, reader, u, &b); err != nil {
			return err
		}
		return p.store.RefDB.Repin(ctx, b.Update)
	})
}

// replan runs attempt again from fresh records whenever those have changed. Fsck cannot see past a lost pack, so a salvage
// may be the first to find that others are lost too.
func (p *push) replan(ctx context.Context, r *refdb.Record, attempt func(*objectdb.Reader, *refdb.Record) error) error {
	for tries := 1; ; tries++ {
		reader := p.store.NewReader(p.Repo)
		err := attempt(reader, r)
		again := reader.NoteUnreadable(ctx, err) || errors.Is(err, packstore.ErrGone) || errors.Is(err, refdb.ErrOutdated)
		if !again || tries == line.MaxPacks {
			return err
		}
		reader.Restart()
		if r, err = p.store.RefDB.Line(ctx, p.Repo.ID, r.Line.Name); errors.Is(err, refdb.ErrNoLine) {
			return refdb.ErrMoved
		} else if err != nil {
			return err
		} else if !r.Exists() && !p.store.RefDB.Restorable(r) {
			return refdb.ErrMoved
		}
	}
}

// Wanted says what a clone is to send: all that Wants reach, less what Haves do. Extras are more wants, which it may lack.
type Wanted struct{ Wants, Extras, Haves []object.ID }

// Lacking returns what Salvage must be sent. The wants are the lost roots that the ref's tip reaches first. A root that has
// survived may use objects of lost ones which it does not reach, so the tip is an extra, and so is any copy on another ref.
func (s *Pusher) Lacking(ctx context.Context, repo *cluster.Repo, r *refdb.Record) (wanted Wanted, err error) {
	p := s.begin(Request{Repo: repo})
	p.salvaging = true
	err = p.replan(ctx, r, func(reader *objectdb.Reader, r *refdb.Record) (err error) {
		wanted, err = p.lacking(ctx, reader, r)
		return err
	})
	return wanted, err
}

func (p *push) lacking(ctx context.Context, reader *objectdb.Reader, r *refdb.Record) (Wanted, error) {
	lines, err := p.openStored(ctx, reader, r.Line)
	if err != nil {
		return Wanted{}, err
	}
	wanted, needs, seen := Wanted{Extras: []object.ID{r.Tip}}, r.Line.Needs(), map[object.ID]bool{}
	if wanted.Haves, err = lines.landmarks(ctx); err != nil {
		return Wanted{}, err
	}
	for queue := []object.ID{r.Tip}; len(queue) > 0; queue = queue[1:] {
		id := queue[0]
		if seen[id] {
			continue
		}
		seen[id] = true
		switch root, found, err := lines.findRoot(ctx, id); {
		case err != nil && !isLostOrUndone(err):
			return Wanted{}, err
		case !found:
			wanted.Wants = append(wanted.Wants, id)
		case !root.RestsOnLoss(ctx):
			wanted.Haves = append(wanted.Haves, id)
		default:
			queue = append(queue, root.Parents...)
			if !needs.Includes(root.Mark()) {
				wanted.Extras = append(wanted.Extras, id)
			}
		}
	}
	return wanted, nil
}

// isLostOrUndone reports whether a search failed only on history that the cluster no longer has. A clone is then asked instead.
func isLostOrUndone(err error) bool {
	return errors.Is(err, line.ErrLost) || errors.Is(err, refdb.ErrNoLine)
}

// landmarks returns sound roots at doubling distances from the end of each line. So a clone of any age has one that is
// not much older than itself.
func (s *stored) landmarks(ctx context.Context) (ids []object.ID, _ error) {
	sound, err := s.scope.Sound(ctx)
	if err != nil {
		return nil, err
	}
	for _, span := range sound {
		for back := line.Position(0); back < span.Last; back = 2*back + 1 {
			root, err := span.Line.Root(ctx, span.Last-back)
			if err != nil {
				return nil, err
			}
			ids = append(ids, root.ID)
		}
	}
	return ids, nil
}

// beginSalvage takes in the lines that the ref's lenders have now, since those are salvaged first.
func (s *stored) beginSalvage(ctx context.Context) error {
	s.reader.LostBase = s.lostBase
	if s.own == nil {
		return nil
	}
	refs := []string{s.push.Repo.Trunk}
	for _, base := range s.own.Bases {
		refs = append(refs, base.Ref)
	}
	records, errs := s.reader.RefDB.ReadAll(ctx, s.push.Repo.ID, refs)
	for i, r := range records {
		if errs[i] != nil {
			return errs[i]
		} else if r.Exists() && r.Line.ID != s.own.ID {
			s.note(s.add(ctx, r.Line))
		}
	}
	return nil
}

// lostBase returns an object that a stored delta rests on, and whose own copy is lost.
func (s *stored) lostBase(ctx context.Context, id object.ID) ([]byte, error) {
	if e, sent := s.push.incoming.find(id); sent {
		return s.push.incoming.pack.Content(ctx, e)
	}
	// Another line may have it as a delta against the very object that is being read.
	for _, span := range s.scope {
		e, found, err := objectdb.Scope{span}.FindEntry(ctx, id)
		if err != nil {
			return nil, err
		}
		at := copyOf{id, span.Line.ID}
		if !found || slices.Contains(s.reading, at) {
			continue
		}
		s.reading = append(s.reading, at)
		o, err := s.read(ctx, e)
		s.reading = s.reading[:len(s.reading)-1]
		if _, missing := errors.AsType[*Refusal](err); !missing {
			return o.Data, err
		}
	}
	return nil, missing(id, nil)
}

// copyOf names one line's copy of an object.
type copyOf struct {
	id object.ID
	on line.ID
}

// finishSalvage carries over to the new line what the old ones said besides its objects.
func (pl *plan) finishSalvage(ctx context.Context) error {
	own := cmp.Or(pl.own, pl.line)
	shared, fromOthers := own.Shared(), false
	for _, n := range pl.roots {
		root, found, err := pl.scope.FindRoot(ctx, n.ID)
		if err != nil {
			return err
		}
		if found && len(n.Landed) == 0 {
			n.Landed = root.Landed
		}
		fromOthers = fromOthers || !found || root.Line.ID != own.ID
		shared = shared || found && root.Line.Shared()
	}
	// A partial clone may have done without what a shared line held, and can ask only a shared line for it.
	if shared || fromOthers && slices.ContainsFunc(own.Bases, pl.isDamaged) {
		pl.line = pl.line.Share()
	}
	return nil
}

func (s *stored) isDamaged(base line.Base) bool {
	return slices.ContainsFunc(s.scope, func(span objectdb.Span) bool {
		return span.Line.ID == base.ID && span.Line.Intact(base.Position) != nil
	})
}
