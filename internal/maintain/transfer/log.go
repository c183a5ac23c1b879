package transfer

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/panics"
)

// readLog lists pins in order, and the archives are the last of those. Entries travel the same way, from a ref to a pin
// to an archive, so a caller that has read the refs first misses none.
func (s *Service) readLog(ctx context.Context, asked LogListing) (LogPage, error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return LogPage{}, err
	}
	slices.Sort(asked.Has)
	plan, after := logPlan{asked: asked}, asked.After
	for pin, err := range s.Store.RefDB.Page(ctx, asked.Repo, refstore.KindPin, asked.After, recordsPerPage) {
		if err != nil {
			return LogPage{}, err
		}
		if pin.Kind == refdb.Archive && !plan.addPacks(pin) {
			plan.Next = after
			break
		}
		after = pin.Key.Name
		plan.Next, plan.carried = after, append(plan.carried, reflog.Rows(pin)...)
		if plan.isFull() {
			break
		}
	}
	read := func(ctx context.Context, due duePack) (LogPiece, error) {
		rows, err := reflog.ReadRows(ctx, packstore.Uncached(s.Store.Packs), due.Location)
		s.Store.MarkUnreadable(ctx, due.archive, err) // The caller's next try then finds it marked.
		return LogPiece{ID: pieceID(due.Location), Rows: rows}, err
	}
	for piece, err := range ahead.Load(ctx, heldAtOnce, plan.due, func(due duePack) int64 { return due.Size }, read) {
		if err != nil {
			return LogPage{}, err
		}
		plan.Pieces = append(plan.Pieces, piece)
	}
	if len(plan.carried) > 0 {
		plan.Pieces = append(plan.Pieces, LogPiece{Rows: plan.carried})
	}
	return plan.LogPage, nil
}

// logPlan is a page whose packs have yet to be read.
type logPlan struct {
	LogPage
	asked LogListing
	// carried is the rows that are in the pins themselves.
	carried  []byte
	due      []duePack
	dueBytes int64
}

type duePack struct {
	packstore.Location
	archive *line.Line
}

func (p *logPlan) isFull() bool { return p.dueBytes+int64(len(p.carried)) >= pageBytes }

// addPacks reports whether the page has room for the rest of an archive's packs.
func (p *logPlan) addPacks(archive *refdb.Record) bool {
	at := LogPlace{Archive: archive.Key.Name}
	if p.asked.Within.Archive == at.Archive {
		at = p.asked.Within
	}
	for _, k := range archive.Line.Packs {
		_, had := slices.BinarySearch(p.asked.Has, pieceID(k.Location))
		switch {
		case k.Last <= at.Sent:
			continue
		case p.asked.Piecemeal && p.isFull():
			p.Within = at
			return false
		case had:
			p.Pieces = append(p.Pieces, LogPiece{ID: pieceID(k.Location)})
		case p.asked.Piecemeal && k.Lost:
			p.Pieces = append(p.Pieces, LogPiece{ID: pieceID(k.Location), Rows: reflog.GapOf(k), Lost: true})
		default:
			p.due, p.dueBytes = append(p.due, duePack{k.Location, archive.Line}), p.dueBytes+k.Size
		}
		at.Sent = k.Last
	}
	return true
}

func pieceID(at packstore.Location) string { return string(at.Name.Nonce[:]) }

func (s *Service) writeLog(ctx context.Context, asked For[[]byte]) (none struct{}, _ error) {
	return none, s.addRows(ctx, asked, s.restoring)
}

func (s *Service) mendLog(ctx context.Context, asked For[[]byte]) (none struct{}, _ error) {
	return none, s.addRows(ctx, asked, s.served)
}

func (s *Service) addRows(ctx context.Context, asked For[[]byte], find func(context.Context, cluster.RepoID) (*cluster.Repo, error)) error {
	revision := s.Catalog.State().Revision // first, so that the repository is no older
	repo, err := find(ctx, asked.Repo)
	if err != nil {
		return err
	}
	slots, err := reflog.BySlot(repo.ID, asked.Body)
	if err != nil {
		return refusef("the rows of the ref log cannot be read: %v", err)
	}
	var writing panics.Group
	writing.SetLimit(heldAtOnce.Items / 8) // Each may merge a few MiB.
	for slot, rows := range slots {
		writing.Go(func() error {
			return reflog.Restore(ctx, s.Store, repo, revision, slot, rows)
		})
	}
	return writing.Wait()
}
