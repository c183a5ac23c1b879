package transfer

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/ahead"
	"coppice.dev/coppice/internal/support/panics"
)

// logPageBytes is the size at which a page of the log takes no more records.
const logPageBytes = 8 << 20

// readLog lists pins in order, and the archives are the last of those. Entries travel the same way, from a ref to a pin
// to an archive, so a caller that has read the refs first misses none.
func (s *Service) readLog(ctx context.Context, asked LogListing) (page LogPage, _ error) {
	if _, err := s.served(ctx, asked.Repo); err != nil {
		return page, err
	}
	slices.Sort(asked.Has)
	var carried []byte
	var due []packstore.Location
	var dueBytes int64
	for pin, err := range s.Store.RefDB.Page(ctx, asked.Repo, refstore.KindPin, asked.After, recordsPerPage) {
		if err != nil {
			return page, err
		}
		page.Next, carried = pin.Key.Name, append(carried, reflog.Rows(pin)...)
		if pin.Kind == refdb.Archive {
			for _, at := range pin.Locations() {
				if _, had := slices.BinarySearch(asked.Has, pieceID(at)); had {
					page.Pieces = append(page.Pieces, LogPiece{ID: pieceID(at)})
				} else {
					due, dueBytes = append(due, at), dueBytes+at.Size
				}
			}
		}
		if dueBytes+int64(len(carried)) >= logPageBytes {
			break
		}
	}
	read := func(ctx context.Context, at packstore.Location) (LogPiece, error) {
		rows, err := reflog.ReadRows(ctx, packstore.Uncached(s.Store.Packs), at)
		return LogPiece{pieceID(at), rows}, err
	}
	for piece, err := range ahead.Load(ctx, heldAtOnce, due, func(at packstore.Location) int64 { return at.Size }, read) {
		if err != nil {
			return page, err
		}
		page.Pieces = append(page.Pieces, piece)
	}
	if len(carried) > 0 {
		page.Pieces = append(page.Pieces, LogPiece{Rows: carried})
	}
	return page, nil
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
