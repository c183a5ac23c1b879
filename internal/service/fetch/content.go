package fetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
)

// The shards can find every root, but not every tree and blob. A search for those scans the lines that a partial
// clone may have done without: the shared ones, those of its notes (noted.go), and those that it is listed.

const (
	// A search needs a permit once it has scanned freeLines. A node has maxLongScans of those, of which one credential may have
	// all but one.
	freeLines    = 128
	maxLongScans = 3
)

// maxScannedKeys is how many refs one request scans (I7).
var maxScannedKeys = 1 << 15

var errClosing = fmt.Errorf("%w: this node is stopping, and cannot search so many branches", admit.ErrOverloaded)

// onSharedLines searches those that the cache remembers.
func (s *search) onSharedLines(ctx context.Context) error {
	if s.isAfterACommit() { // Its shard has named the line, or else is down.
		return nil
	}
	names := s.reader.RefDB.SharedNames(ctx, s.Repo.ID)
	return s.scan(ctx, names[:min(len(names), s.maxScanned())])
}

// onEverySharedRef makes up for a cache that has forgotten where a partial clone's files are.
func (s *search) onEverySharedRef(ctx context.Context) error {
	if s.isAfterACommit() {
		return nil
	}
	refs, err := s.reader.RefDB.SharedRefs(ctx, s.Repo.ID, s.maxScanned())
	if err := s.tolerate(ctx, err); err != nil {
		return err
	}
	names := make([]line.Name, len(refs))
	for i, ref := range refs {
		names[i].Ref = ref
	}
	return s.scan(ctx, names)
}

// isAfterACommit reports whether the search is for wants with no filter. What those lack is nearly always a commit, and mistyped.
func (s *search) isAfterACommit() bool { return s.content && s.Args.Filter == "" }

func (s *search) maxScanned() int {
	if s.isAfterACommit() {
		return min(freeLines, maxScannedKeys)
	}
	return maxScannedKeys
}

func (s *search) onListedLines(ctx context.Context) error {
	if s.isAfterACommit() && s.tipsSeen > s.maxScanned() {
		return nil
	}
	names, err := firstRefs(s.listing(ctx), s.maxScanned())
	if err := s.tolerate(ctx, err); err != nil {
		return err
	}
	return s.scan(ctx, names)
}

// onAllOfFewRefs makes up for lost notes, in a repository that has no more refs than one request scans.
func (s *search) onAllOfFewRefs(ctx context.Context) error {
	tooMany := s.maxScanned() + 1
	if s.tipsSeen >= tooMany {
		return nil
	}
	names, err := firstRefs(s.reader.RefDB.List(ctx, refstore.Range{Repo: s.Repo.ID, Limit: tooMany}), tooMany)
	if err == nil {
		err = s.usage.work(ctx, len(names)/cheapPerStep)
	}
	if err := s.tolerate(ctx, err); err != nil || len(names) == tooMany {
		return err
	}
	before := len(s.missing)
	if err := s.scan(ctx, names); err != nil || len(s.missing) == before {
		return err
	}
	return s.locate(1)(ctx) // It may have stopped at one of those.
}

func firstRefs(tips iter.Seq2[refdb.Tip, error], most int) (names []line.Name, _ error) {
	for tip, err := range tips {
		if err != nil || len(names) == most {
			return names, err
		}
		names = append(names, line.Name{Ref: tip.Ref})
	}
	return names, nil
}

// scan searches some lines on the off chance. A name with no id stands for its ref's present line.
func (s *search) scan(ctx context.Context, names []line.Name) error {
	names = slices.DeleteFunc(names, func(name line.Name) bool { return s.scanned[name] })
	if s.scanned == nil {
		s.scanned = map[line.Name]bool{}
	}
	for batch := range objectdb.InGrowingBatches(slices.Values(names)) {
		if len(s.missing) == 0 || s.bucketFailed() {
			break
		}
		var refs []string
		var lines []line.Name
		for _, name := range batch {
			s.scanned[name] = true
			if name.ID == (line.ID{}) {
				refs = append(refs, name.Ref)
			} else {
				lines = append(lines, name)
			}
		}
		err := s.run(ctx, s.admitScan,
			func(ctx context.Context) error { return s.onWholeRefs(ctx, refs) },
			func(ctx context.Context) error { return s.onNamedLines(ctx, lines) })
		if err != nil {
			return err
		}
	}
	return nil
}

// onNamedLines searches each line that still has a record.
func (s *search) onNamedLines(ctx context.Context, names []line.Name) error {
	if len(names) == 0 {
		return nil
	}
	records, errs := s.reader.RefDB.Lines(ctx, s.Repo.ID, names)
	errs = slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, refdb.ErrNoLine) })
	if err := s.tolerate(ctx, cmp.Or(errs...)); err != nil {
		return err
	}
	return s.onLines(ctx, records)
}

// admitScan makes a long scan one of the few on this node. Those that arrive faster than they end are shed. Nearly all are for
// an id that does not exist, and would otherwise take every core.
func (s *search) admitScan(ctx context.Context) (err error) {
	if len(s.scanned) <= freeLines {
		return nil
	}
	select {
	case <-s.fetcher.closing:
		return errClosing
	default:
	}
	if err := s.usage.beLong(ctx); err != nil || s.releasePermit != nil {
		return err
	}
	if s.releasePermit, err = s.fetcher.searches.Enter(ctx, s.Caller); err != nil {
		s.releasePermit, s.usage.refused = nil, fmt.Errorf("waiting to search many branches for %s: %w", s.remaining()[0], err)
	}
	return s.usage.refused
}

func (s *search) close() {
	if s.releasePermit != nil {
		s.releasePermit()
	}
}
