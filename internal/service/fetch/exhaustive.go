package fetch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/admit"
	"coppice.dev/coppice/internal/support/limit"
)

// A search's last steps scan many lines, and all of them if what is wanted does not exist. So they leave a line
// filter for each line, by which later searches pass over it without reading anything.

const (
	// A node runs maxExhaustiveSearches at once, of which one credential may have all but one. It remembers where the
	// unfinished ones stopped.
	maxExhaustiveSearches = 3
	maxProgressBytes      = 8 << 20
	progressTTL           = 10 * time.Minute
	// A search for wants counts as exhaustive once it has opened freeLines on the off chance.
	freeLines = 128
)

// maxFilteredIDs is the number of missing ids past which a line is cheaper to read than to rule out. It does not bind
// a shared search, whose ids have a bound of their own.
var maxFilteredIDs = limit.Of(256, 2)

// maxScannedKeys is how many refs and pins one request scans (I7).
var maxScannedKeys = 1 << 15

// onSharedLines reads each line's own record, as the copy in its index entry may be too old to hold the id.
func (s *search) onSharedLines(ctx context.Context) error {
	names, err := s.reader.RefDB.SharedNames(ctx, s.Repo.ID)
	if err := s.tolerate(ctx, err); err != nil {
		return err
	}
	for batch := range inGrowingBatches(slices.Values(names)) {
		if err := s.onNamedLines(ctx, batch, s.onFilteredLines); err != nil || s.scanIsOver() {
			return err
		}
	}
	return nil
}

// onListedLines searches the lines of the refs that the client was shown, unless its URL lists too many.
// If a shared search of the repository is to come, that will read those lines anyway.
func (s *search) onListedLines(ctx context.Context) error {
	if s.content && s.mayShare() && s.fetcher.shared.isGathering(s.Repo) {
		if err := s.acquirePermit(ctx); err != nil {
			return err
		}
	}
	return s.scan(ctx, func(yield func(refdb.Head, error) bool) {
		left := maxScannedKeys
		for tip, err := range s.listing(ctx) {
			left--
			if left < 0 || !yield(refdb.Head{Name: line.Name{Ref: tip.Ref}, Tip: tip.ID}, err) {
				return
			}
		}
	})
}

// scannedKinds are all the records that have lines. A line only ever moves from a ref to a pin, so a scan
// that is done with the refs before it lists the pins misses none.
var scannedKinds = [...]refstore.Kind{refstore.KindRef, refstore.KindPin}

// cursor is a place in a scan: an index into scannedKinds, and the name of the last key that was searched.
type cursor struct {
	kind  int
	after string
}

// progress is how far the earlier requests for some objects have searched, and the lines on which they found any.
type progress struct {
	at      cursor
	holders []line.Name
}

func (p *progress) bytes() int {
	const overheadBytes = 256
	n := overheadBytes + len(p.at.after)
	for _, name := range p.holders {
		n += len(name.ID) + len(name.Ref)
	}
	return n
}

// progressKey names a search by what was asked of it.
type progressKey struct {
	repo  cluster.RepoID
	wants [sha256.Size]byte
}

func (s *search) progressKey() progressKey {
	hash := sha256.New()
	for _, id := range slices.SortedFunc(slices.Values(s.Args.Wants), object.ID.Compare) {
		hash.Write(id[:])
	}
	return progressKey{s.Repo.ID, [sha256.Size]byte(hash.Sum(nil))}
}

// exhaustively is the last resort of a search for wants. It scans every record and does not rely on the index, so it
// alone may say "not our ref". If a store fails it says that instead. If the repository is too large for one request
// it says so, and the next request for the same ids goes on from there. That one cannot see what has been pushed behind
// the cursor meanwhile, so it never says that an object does not exist.
func (s *search) exhaustively(ctx context.Context) error {
	if s.bucketFailed() {
		return s.unanswered()
	}
	if err := s.acquirePermit(ctx); err != nil {
		return err
	}
	exhaustiveSearches.Inc()
	key := s.progressKey()
	earlier := cmp.Or(s.fetcher.unfinished.get(key), &progress{})
	now := &progress{at: earlier.at}
	s.failure = nil // Whatever an earlier step missed is tried again.
	s.noteHolders(ctx, now)
	for batch := range slices.Chunk(earlier.holders, batchPacks) {
		if err := s.onNamedLines(ctx, batch, s.onLines); err != nil {
			return err
		}
	}
	if err := s.scanFrom(ctx, &now.at); err != nil {
		return err
	}
	_ = s.flushIndex(ctx) // Without the entries, the next search scans again.
	switch {
	case len(s.missing) == 0:
		return nil
	case s.failure != nil:
		return s.unanswered()
	case now.at.kind < len(scannedKinds):
		s.fetcher.unfinished.put(key, now)
		return refuse("%s is not in the index of commits, and this repository is too large to search in one request: "+
			"check the id, fetch its branch by name, or try again to search further", s.remaining()[0])
	case earlier.at == cursor{}:
		return errNotOurRef(s.remaining()[0])
	}
	s.fetcher.unfinished.delete(key)
	return refuse("%s was not found by a search of the whole repository, which took several requests: "+
		"check the id, or if it was pushed since the first of them, try again", s.remaining()[0])
}

var errClosing = fmt.Errorf("%w: this node is stopping, and cannot search the whole repository", admit.ErrOverloaded)

func (f *Fetcher) isClosing() bool {
	select {
	case <-f.closing:
		return true
	default:
		return false
	}
}

func errNotOurRef(id object.ID) error {
	return &Refusal{
		Message:   fmt.Sprintf("not our ref %s: no branch or tag of this repository holds that object", id),
		notOurRef: true,
	}
}

// scanFrom advances a cursor until nothing is missing, a store fails, or it has passed as many keys as it may.
func (s *search) scanFrom(ctx context.Context, at *cursor) error {
	for left := maxScannedKeys; at.kind < len(scannedKinds) && left > 0 && len(s.missing) > 0 && s.failure == nil; {
		if err := s.scan(ctx, s.heads(ctx, at, &left)); err != nil {
			return err
		}
	}
	return nil
}

// acquirePermit makes the search one of the few on this node that may read many lines. Those that arrive faster
// than they end are shed. Nearly all are for an id that does not exist, and would otherwise take every core. It takes
// no permit if a shared search finds all that is missing.
func (s *search) acquirePermit(ctx context.Context) error {
	if err := s.usage.beLong(ctx); err != nil || s.releasePermit != nil {
		return err
	}
	holders, err := s.askSharedSearch(ctx)
	if err != nil {
		s.usage.refused = err
		return err
	}
	if err := s.onHolders(ctx, holders); err != nil || len(s.missing) == 0 {
		return err
	}
	leave, err := s.fetcher.searches.Enter(ctx, s.Caller)
	if err != nil {
		s.usage.refused = fmt.Errorf("waiting to search the whole repository for %s: %w", s.remaining()[0], err)
		return s.usage.refused
	}
	s.fetcher.shared.active.Add(1)
	s.releasePermit = func() {
		s.fetcher.shared.active.Add(-1)
		leave()
	}
	return nil
}

// onHolders searches the lines on which a shared search found something, and mends the index.
func (s *search) onHolders(ctx context.Context, holders []line.Name) error {
	if len(holders) == 0 {
		return nil
	}
	s.noteHolders(ctx, &progress{})
	err := s.onNamedLines(ctx, holders, s.onLines)
	_ = s.flushIndex(ctx) // Without the entries, the next search waits again.
	return err
}

func (s *search) close() {
	if s.releasePermit != nil {
		s.releasePermit()
	}
}

func (s *search) unanswered() error {
	return fmt.Errorf("a store did not answer the search for %s: %w", s.remaining()[0], s.failure)
}

// noteHolders adds to p each line that turns out to hold missing objects, and mends the index with one entry for it.
func (s *search) noteHolders(ctx context.Context, p *progress) {
	accept, indexed := s.accept, map[line.ID]bool{}
	s.accept = func(w want) (bool, error) {
		if !indexed[w.line.ID] {
			p.holders, indexed[w.line.ID] = append(p.holders, w.line.Name), true
			_ = s.index(ctx, objectdb.RootEntry(s.Repo.ID, w.id, w.line.Name, clock.Now())) // It only saves a search.
		}
		return accept(w)
	}
}

// heads yields the rest of a cursor's kind of key, or as many as are left to this request. It advances the cursor.
func (s *search) heads(ctx context.Context, at *cursor, left *int) iter.Seq2[refdb.Head, error] {
	return func(yield func(refdb.Head, error) bool) {
		for head, err := range s.reader.RefDB.Heads(ctx, s.Repo.ID, scannedKinds[at.kind], at.after) {
			*left--
			if err == nil && *left%cheapPerStep == 0 {
				err = s.usage.work(ctx, 1)
			}
			if *left < 0 || !yield(head, err) || err != nil {
				return
			}
			at.after = head.Key
		}
		*at = cursor{kind: at.kind + 1}
	}
}

// scan searches the lines of the heads that no line filter rules out.
func (s *search) scan(ctx context.Context, heads iter.Seq2[refdb.Head, error]) error {
	if s.scanIsOver() {
		return nil
	}
	var listing error
	doubtful := func(yield func(line.Name) bool) {
		for head, err := range heads {
			listing = err
			if err != nil {
				return
			}
			if !head.Tip.IsZero() && !s.ruledOut(s.reader.KnownLineFilter(head.Name, head.Tip)) && !yield(head.Name) {
				return
			}
		}
	}
	for batch := range inGrowingBatches(doubtful) {
		if err := s.onHeads(ctx, batch); err != nil || s.scanIsOver() {
			return err
		}
	}
	return s.tolerate(ctx, listing)
}

// onHeads searches the lines that some pins keep, and the present lines of some refs.
func (s *search) onHeads(ctx context.Context, names []line.Name) error {
	var refs []string
	var pinned []line.Name
	for _, name := range names {
		if name.ID == (line.ID{}) {
			refs = append(refs, name.Ref)
		} else {
			pinned = append(pinned, name)
		}
	}
	var records []*refdb.Record
	for record, err := range s.records(ctx, refs) {
		if err := s.tolerate(ctx, err); err != nil {
			return err
		}
		records = append(records, record)
	}
	if err := s.onFilteredLines(ctx, records); err != nil || len(pinned) == 0 {
		return err
	}
	return s.onNamedLines(ctx, pinned, s.onFilteredLines)
}

// onFilteredLines is onLines, and leaves line filters. It reads ahead no further than it may search without a permit,
// since the wait for one usually ends the search.
func (s *search) onFilteredLines(ctx context.Context, records []*refdb.Record) error {
	for len(records) > 0 {
		if s.releasePermit != nil && s.fetcher.isClosing() {
			return errClosing
		}
		count := len(records)
		if s.content && s.releasePermit == nil {
			count = min(count, max(freeLines-s.opened, 1))
		}
		if err := s.tryLines(ctx, records[:count], s.unfiltered, s.onFiltered); err != nil {
			return err
		}
		records = records[count:]
	}
	return nil
}

// unfiltered predicts the part of a record's line that onFiltered will read.
func (s *search) unfiltered(record *refdb.Record) objectdb.Span {
	unsearched := func(base line.Base) bool { return s.searched[base.ID] < base.Position }
	if !s.usesFilters() || slices.ContainsFunc(record.Line.Bases, unsearched) {
		return s.whole(record)
	}
	return s.reader.Unfiltered(record)
}

// onFiltered is on, and leaves a line filter.
func (s *search) onFiltered(ctx context.Context, record *refdb.Record) error {
	if s.bucketFailed() {
		return nil
	}
	s.opened++
	if s.content && s.opened > freeLines {
		if err := s.acquirePermit(ctx); err != nil {
			return err
		}
	}
	o, err := s.reader.LineFilter(ctx, record)
	if s.pastGivenUp && !record.Exists() && errors.Is(err, line.ErrLost) {
		return s.on(ctx, record) // It can have no filter, but what is sound of it can be searched.
	}
	if err != nil || s.ruledOut(o) {
		return err
	}
	return s.on(ctx, record)
}

// ruledOut reports whether a line filter shows that its tip reaches nothing that is missing.
func (s *search) ruledOut(o *objectdb.LineFilter) bool {
	if o == nil || !s.usesFilters() {
		return false
	}
	unsearched := func(base line.Mark) bool { return s.searched[base.Line] < base.Position }
	if slices.ContainsFunc(o.Bases, unsearched) || slices.ContainsFunc(s.remaining(), o.MayHold) {
		return false
	}
	if o.Shared {
		s.searched[o.Line] = max(s.searched[o.Line], o.Position)
	}
	return true
}

func (s *search) usesFilters() bool { return s.shared || len(s.missing) <= maxFilteredIDs }

func (s *search) scanIsOver() bool { return len(s.missing) == 0 || s.bucketFailed() }

// bucketFailed rules out a scan of many lines. Each would fail in its turn, and the searches that piled
// up so would swamp the bucket once it was back.
func (s *search) bucketFailed() bool { return errors.Is(s.failure, packstore.ErrBucket) }
