package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/lfs"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/repo/reflog"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/panics"
)

// One call of ReadBack reads a few packs at once, some blocks at a time, and begins no read after readingTime.
const (
	packsReadAtOnce, blocksPerRead = 16, 32
	readingTime                    = 5 * time.Second
)

// Reading is of the packs of some items and files, as far as those have been restored. It may take many calls.
type Reading struct {
	Items []Item
	Files []lfs.Pointer
	// Log asks for the packs of the ref log instead. No step reports on those, so the call is refused if any is lost.
	Log bool
	// Gaps are those of the backup's log. The call is also refused if the log has any other.
	Gaps map[int64]bool
	SoFar
}

// SoFar has the blocks that have been read of each pack, by its name.
type SoFar struct {
	Blocks map[string]*int64
	Done   bool
}

func (s SoFar) covers(k line.Pack) bool {
	read := s.Blocks[k.Name.String()]
	return read != nil && *read >= k.Blocks()
}

// readBack marks each pack that storage has lost any block of.
func (s *Service) readBack(ctx context.Context, asked For[Reading]) (SoFar, error) {
	if asked.Body.Log {
		return s.readBackLog(ctx, asked.Repo, asked.Body)
	}
	records, err := s.recordsOf(ctx, For[[]Item]{asked.Repo, asked.Body.Items})
	if err != nil {
		return SoFar{}, err
	}
	files, err := s.Store.RefDB.ReadLFSFiles(ctx, asked.Repo, asked.Body.Files...)
	if err != nil {
		return SoFar{}, err
	}
	return s.readPacks(ctx, slices.Concat(records, files), asked.Body.SoFar)
}

func (s *Service) readBackLog(ctx context.Context, repo cluster.RepoID, reading Reading) (SoFar, error) {
	archives, err := s.archivesOf(ctx, repo)
	if err != nil {
		return SoFar{}, err
	}
	soFar, err := s.readPacks(ctx, archives, reading.SoFar)
	if err != nil {
		return soFar, err
	}
	marked, err := s.archivesOf(ctx, repo)
	if err != nil {
		return soFar, err
	}
	if slices.ContainsFunc(marked, func(r *refdb.Record) bool { return r.Line.FirstLost() != nil }) {
		return soFar, s.giveUp(ctx, repo, "the ref log")
	}
	return soFar, s.refuseNewGaps(ctx, archives, reading, soFar)
}

// refuseNewGaps looks in the archives' records, and in the packs that this call has read to their ends.
func (s *Service) refuseNewGaps(ctx context.Context, archives []*refdb.Record, before Reading, now SoFar) error {
	looking, ctx := panics.WithContext(ctx)
	looking.SetLimit(packsReadAtOnce)
	for _, r := range archives {
		looking.Go(func() error { return before.checkGaps(r.LogTail) })
		for _, k := range r.Line.Packs {
			if now.covers(k) && !before.covers(k) {
				looking.Go(func() error {
					rows, err := reflog.ReadGapRows(ctx, s.Store.Packs, k.Location)
					return cmp.Or(err, before.checkGaps(rows))
				})
			}
		}
	}
	return looking.Wait()
}

func (r Reading) checkGaps(rows []byte) error {
	ends, err := reflog.Gaps(rows)
	if slices.ContainsFunc(ends, func(end int64) bool { return !r.Gaps[end] }) {
		return refusef("a mend has given up a lost part of the ref log")
	}
	return err
}

func (s *Service) archivesOf(ctx context.Context, repo cluster.RepoID) (archives []*refdb.Record, _ error) {
	for r, err := range s.Store.RefDB.Archives(ctx, repo) {
		if err != nil {
			return nil, err
		}
		if r.Kind == refdb.Archive {
			archives = append(archives, r)
		}
	}
	return archives, nil
}

func (s *Service) readPacks(ctx context.Context, records []*refdb.Record, soFar SoFar) (SoFar, error) {
	blocks, until := map[string]*int64{}, time.Now().Add(readingTime)
	var packs []line.Pack
	reading, ctx := panics.WithContext(ctx)
	reading.SetLimit(packsReadAtOnce)
	for _, r := range records {
		if r == nil || r.Line == nil {
			continue
		}
		for _, k := range r.Line.Packs {
			read := new(*cmp.Or(soFar.Blocks[k.Name.String()], new(int64)))
			packs, blocks[k.Name.String()] = append(packs, k), read
			reading.Go(func() (err error) {
				*read, err = s.readOn(ctx, r.Line.Name, k, *read, until)
				return err
			})
		}
	}
	err := reading.Wait()
	return SoFar{blocks, !slices.ContainsFunc(packs, func(k line.Pack) bool { return *blocks[k.Name.String()] < k.Blocks() })}, err
}

// readOn returns the next block to read. A lost pack has none.
func (s *Service) readOn(ctx context.Context, name line.Name, k line.Pack, next int64, until time.Time) (int64, error) {
	for ; next < k.Blocks() && time.Now().Before(until); next += blocksPerRead {
		if _, err := packstore.Uncached(s.Store.Packs).ReadBlocks(ctx, k.Location, next, int(min(blocksPerRead, k.Blocks()-next))); err != nil {
			_, err = s.Store.NoteReadBack(ctx, name, k, err)
			return k.Blocks(), err
		}
	}
	return next, nil
}

// recordsOf gives nil, or a record with no line, for an item that has not been restored.
func (s *Service) recordsOf(ctx context.Context, asked For[[]Item]) ([]*refdb.Record, error) {
	if len(asked.Body) > MaxItems {
		return nil, errTooMany
	}
	refs, names := make([]string, len(asked.Body)), make([]line.Name, len(asked.Body))
	for i, item := range asked.Body {
		refs[i], names[i] = item.Ref.Line.Ref, item.Ref.Line.Name()
	}
	if slices.ContainsFunc(asked.Body, Item.IsRef) { // A call is about refs or about shared lines.
		records, errs := s.Store.RefDB.ReadAll(ctx, asked.Repo, refs)
		return records, cmp.Or(errs...)
	}
	records, errs := s.Store.RefDB.Lines(ctx, asked.Repo, names)
	return records, cmp.Or(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, refdb.ErrNoLine) })...)
}
