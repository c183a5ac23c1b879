package fetch

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/packstore"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

// Up to fewIDs are looked for one by one. More are likely to be the tips of a listing, or a checkout.
var fewIDs = limit.Of(4, 2)

// search finds objects by id, which is all that Git says of what it wants, has or is shallow at.
//
// A search is a list of steps, from cheap to dear, each of which looks for what is still missing. A step
// only predicts which records to read, and so may pass over an object or fail. What it finds is named by
// a record (I4). Only the step locate can show that a commit or tag does not exist.
type search struct {
	*session
	missing set
	// order holds the missing ids as the client gave them, and some that have since been found.
	order []object.ID
	// accept is offered each object that is found. If it declines, the search goes on to other copies.
	accept func(want) (bool, error)
	// content says that trees and blobs will do.
	content bool
	// optional says that the request can do without what is not found.
	optional bool
	// pastGivenUp says that what a pinned line is known to have lost counts as absent, and not as a failure.
	pastGivenUp bool
	// onPin is set while a line that its ref has left is searched, and byID while the cache or the shards choose the lines.
	onPin, byID bool
	// failure is the last error that left part of a step undone.
	failure error
	// searched holds how much of each line has been tried.
	searched map[line.ID]line.Position
	// settled holds the ids for which every shard has named its lines.
	settled set
	// tipsSeen is how many listed refs it has looked at.
	tipsSeen int
	// scanned holds the lines that it has read on the off chance.
	scanned map[line.Name]bool
	// releasePermit is set while the search has one of the node's permits for long scans.
	releasePermit func()
}

// A step returns an error only if the request cannot go on. It passes every error through tolerate.
type step = func(context.Context) error

func (s *session) newSearch(ids []object.ID, accept func(want) (bool, error)) *search {
	missing := make(set, len(ids))
	order := slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return !missing.add(id) })
	return &search{session: s, missing: missing, order: order, accept: accept, settled: set{}, searched: map[line.ID]line.Position{}}
}

// run takes steps until nothing is missing.
func (s *search) run(ctx context.Context, steps ...step) error {
	for _, step := range steps {
		if len(s.missing) == 0 {
			break
		}
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// tolerate notes an error and returns nil, if another line or step may yet make up for it.
func (s *search) tolerate(ctx context.Context, err error) error {
	outdated := errors.Is(err, packstore.ErrGone) && !(s.optional && packstore.NoCopy(err))
	if err == nil || ctx.Err() != nil || s.usage.refused != nil || outdated || errors.Is(err, budget.ErrSpent) {
		return err
	}
	s.note(err)
	return nil
}

func (s *search) note(failure error) {
	if s.noteBucket(failure) || !s.bucketFailed() {
		s.failure = failure
	}
}

func (s *search) unanswered() error {
	if errors.Is(s.failure, objectdb.ErrCrowdedOut) {
		return refuse("%v", s.failure)
	}
	if errors.Is(s.failure, refdb.ErrNoLine) { // Every store has answered.
		return s.failure
	}
	return fmt.Errorf("a store did not answer the search for %s: %w", s.remaining()[0], s.failure)
}

// remaining returns the missing ids. The slice stays as it is when some are found.
func (s *search) remaining() []object.ID {
	if len(s.order) > len(s.missing) {
		s.order = slices.DeleteFunc(slices.Clone(s.order), func(id object.ID) bool { return !s.missing.has(id) })
	}
	return s.order
}

func (s *search) found(w want) error {
	accepted, err := s.accept(w)
	if errors.Is(err, refdb.ErrNoLine) { // This copy is severed, and another may be sound.
		s.note(err)
		return nil
	}
	if accepted && err == nil {
		delete(s.missing, w.id)
	}
	return err
}

// onNamedRefs searches the refs that this node has just listed by name. It is all that a small fetch needs.
func (s *search) onNamedRefs(ctx context.Context) error {
	var refs []string
	for _, id := range s.remaining() {
		if record := s.fetcher.listedRecord(s.Repo, id); record != nil {
			if err := s.tolerate(ctx, s.found(s.wantTip(record))); err != nil {
				return err
			}
		} else if ref := s.fetcher.namedRef(s.Repo, id); ref != "" && ref != s.Repo.Trunk {
			refs = append(refs, ref)
		}
	}
	return s.onRefs(ctx, refs)
}

// amongTips lists the refs as the client did, and reads those whose tips are missing.
func (s *search) amongTips(ctx context.Context) error {
	var refs []string
	unnamed := maps.Clone(s.missing)
	for tip, err := range s.listing(ctx) {
		if err := s.tolerate(ctx, err); err != nil {
			return err
		}
		s.tipsSeen++
		if unnamed.has(tip.ID) {
			refs = append(refs, tip.Ref)
			delete(unnamed, tip.ID)
		}
		if len(unnamed) == 0 {
			break
		}
	}
	return s.onRefs(ctx, refs)
}

// onRefs searches refs whose tips were missing ids. It opens no pack of one that has not moved since.
func (s *search) onRefs(ctx context.Context, refs []string) error {
	var moved []*refdb.Record
	for record, err := range s.records(ctx, refs) {
		if err == nil && s.isMissingTip(record) {
			err = s.found(s.wantTip(record))
		} else if err == nil {
			moved = append(moved, record)
		}
		if err := s.tolerate(ctx, err); err != nil {
			return err
		}
	}
	return s.onLines(ctx, moved)
}

// onWholeRefs searches all that some refs reach.
func (s *search) onWholeRefs(ctx context.Context, refs []string) error {
	var records []*refdb.Record
	for record, err := range s.records(ctx, refs) {
		if err == nil {
			records = append(records, record)
		} else if err := s.tolerate(ctx, err); err != nil {
			return err
		}
	}
	return s.onLines(ctx, records)
}

func (s *search) isMissingTip(record *refdb.Record) bool {
	return record.Exists() && s.missing.has(record.Tip)
}

func (s *search) onWantedLines(ctx context.Context) error {
	spans := slices.DeleteFunc(slices.Clone(s.gap.needed), func(span objectdb.Span) bool { return span.Last == 0 })
	return s.tolerate(ctx, eachSpan(ctx, spans, func(span objectdb.Span) error { return s.in(ctx, span) }))
}

func (s *search) onTrunk(ctx context.Context) error {
	record, err := s.reader.RefDB.RecentTrunk(ctx, s.Repo)
	if err == nil {
		err = s.on(ctx, record)
	}
	return s.tolerate(ctx, err)
}

func (s *search) onLatestTrunk(ctx context.Context) error {
	return s.onWholeRefs(ctx, []string{s.Repo.Trunk})
}

// onLines searches the line of each record, until nothing is missing.
func (s *search) onLines(ctx context.Context, records []*refdb.Record) error {
	records = slices.DeleteFunc(records, func(r *refdb.Record) bool { return r == nil || r.Line == nil })
	for batch := range slices.Chunk(records, batchPacks) {
		many := len(batch) > parallelReads && len(s.missing) > 0
		if many && s.bucketFailure == nil {
			s.prefetch(ctx, batch)
		}
		for _, record := range batch {
			if len(s.missing) == 0 {
				return nil
			}
			err := s.usage.work(ctx, 1)
			if err == nil {
				err = s.on(ctx, record)
			}
			if err := s.tolerate(ctx, s.unlessPinned(ctx, record, err)); err != nil {
				return err
			}
			if many {
				s.reader.Open(record.Line).Release()
			}
		}
	}
	return nil
}

// prefetch opens the packs of many lines at once. The search meets any error again.
func (s *search) prefetch(ctx context.Context, records []*refdb.Record) {
	var spans objectdb.Scope
	for _, record := range records {
		if span := s.reader.Open(record.Line).Whole(); s.searched[record.Line.ID] < span.Last {
			spans = append(spans, span)
		}
	}
	_ = openPacks(ctx, spans)
}

// unlessPinned lets a search go on past a pinned line that has a pack gone. If the line's grace period ended while
// it was being searched, nothing was missed. Otherwise the pack may be lost, and no ref need rest on it.
func (s *search) unlessPinned(ctx context.Context, record *refdb.Record, err error) error {
	if !errors.Is(err, packstore.ErrGone) || record.Exists() {
		return err
	}
	if _, now := s.reader.RefDB.Line(ctx, s.Repo.ID, record.Line.Name); !errors.Is(now, refdb.ErrNoLine) {
		s.note(err)
	}
	return nil
}

// on searches a record's line and its bases.
func (s *search) on(ctx context.Context, record *refdb.Record) error {
	s.onPin = !record.Exists()
	defer func() { s.onPin = false }()
	if s.isMissingTip(record) {
		if err := s.found(s.wantTip(record)); err != nil {
			return err
		}
	}
	if record.Line == nil || len(s.missing) == 0 {
		return nil
	}
	if s.missing.has(record.Tip) { // Whoever was listed it must hear that it is severed, and not that it does not exist.
		if _, err := s.reader.Open(record.Line).Closure(ctx); err != nil {
			s.note(err)
		}
	}
	scope, err := s.reader.SoundClosure(ctx, record)
	if lost := scope.Intact(); lost != nil && !record.Exists() { // Another ref may have sound copies.
		if !s.pastGivenUp {
			s.note(lost)
		}
		scope, err = scope.Sound(ctx)
	}
	for i := 0; i < len(scope) && err == nil; i++ {
		err = s.in(ctx, scope[i])
	}
	return err
}

// in searches as much of a span as is new. It goes through the span or the missing ids, whichever is
// shorter, so thousands of ids on thousands of lines cost their sum and not their product.
func (s *search) in(ctx context.Context, span objectdb.Span) error {
	span.After = s.searched[span.Line.ID]
	span, unread := s.readable(span)
	if unread != nil && len(s.missing) > 0 {
		s.note(unread)
	}
	if span.After >= span.Last || len(s.missing) == 0 {
		return nil
	}
	find := s.findRoots
	if s.content {
		find = s.findEntries
	}
	wants, err := find(ctx, span)
	for i := 0; i < len(wants) && err == nil; i++ {
		err = s.found(wants[i])
	}
	if err == nil {
		s.searched[span.Line.ID] = span.Last
	}
	return err
}

func (s *search) findRoots(ctx context.Context, span objectdb.Span) (wants []want, _ error) {
	visit := func(root objectdb.Root) {
		if s.missing.has(root.ID) {
			wants = append(wants, want{id: root.ID, line: root.Line, needs: root.Needs})
		}
	}
	roots := int(span.Last - span.After)
	if err := s.usage.work(ctx, min(roots, len(s.missing))); err != nil {
		return nil, err
	}
	if roots <= len(s.missing) {
		err := eachRoot(ctx, span, visit)
		return wants, err
	}
	for _, id := range s.remaining() {
		if root, found, err := (objectdb.Scope{span}).FindRoot(ctx, id); err != nil {
			return nil, err
		} else if found {
			visit(root)
		}
	}
	return wants, nil
}

func (s *search) findEntries(ctx context.Context, span objectdb.Span) (wants []want, _ error) {
	if err := s.usage.work(ctx, min(int(roughEntries(span)), len(s.missing))); err != nil {
		return nil, err
	}
	for e, err := range entriesAmong(ctx, span, len(s.missing), s.remaining) {
		if err != nil {
			return nil, err
		}
		if !s.missing.has(e.ID) {
			continue
		}
		root, err := e.Line.Root(ctx, e.Position)
		if err != nil {
			return nil, err
		}
		content := e.ID != root.ID
		wants = append(wants, want{id: e.ID, line: e.Line, needs: root.Needs, content: content, tree: content && e.Type == object.TypeTree})
	}
	return wants, nil
}

// entriesAmong yields entries of a span that include those of some ids: all of them, if that is cheaper
// than count lookups.
func entriesAmong(
	ctx context.Context, span objectdb.Span, count int, ids func() []object.ID,
) iter.Seq2[objectdb.Entry, error] {
	if roughEntries(span) <= lookupCost*int64(count) {
		return allEntries(ctx, span)
	}
	return func(yield func(objectdb.Entry, error) bool) {
		scope := objectdb.Scope{span}
		if count <= fewIDs {
			for _, id := range ids() {
				e, found, err := scope.FindEntry(ctx, id)
				isReported := found || err != nil
				if isReported && !yield(e, err) {
					return
				}
			}
			return
		}
		sorted := slices.Clone(ids())
		entries, err := scope.FindEntries(ctx, sorted)
		var positions []line.Position
		for _, e := range entries {
			positions = append(positions, e.Position)
		}
		span.Line.WarmRoots(ctx, positions)
		if err != nil {
			yield(objectdb.Entry{}, err)
			return
		}
		for _, id := range slices.Compact(sorted) {
			if e, found := entries[id]; found && !yield(e, nil) {
				return
			}
		}
	}
}

func allEntries(ctx context.Context, span objectdb.Span) iter.Seq2[objectdb.Entry, error] {
	return func(yield func(objectdb.Entry, error) bool) {
		stretches, _, err := locate(ctx, span)
		if err != nil {
			yield(objectdb.Entry{}, err)
		}
		for _, part := range stretches {
			for e, err := range part.pack.Entries(ctx, part.Stretch) {
				if !yield(objectdb.Entry{Entry: e, Line: span.Line, Pack: part.pack}, err) {
					return
				}
			}
		}
	}
}

// listing yields the tips that the caller's URL lists. An error ends it.
func (s *session) listing(ctx context.Context) iter.Seq2[refdb.Tip, error] {
	return func(yield func(refdb.Tip, error) bool) {
		if s.Listed == nil {
			return
		}
		count := 0
		for tip, err := range s.Listed(ctx) {
			count++
			if err == nil && count%cheapPerStep == 0 {
				err = s.usage.work(ctx, 1)
			}
			if !yield(tip, err) || err != nil {
				return
			}
		}
	}
}

// records yields the current record of each ref, or the error in reading it.
func (s *session) records(ctx context.Context, refs []string) iter.Seq2[*refdb.Record, error] {
	return func(yield func(*refdb.Record, error) bool) {
		for batch := range slices.Chunk(refs, recordsPerRead) {
			if err := s.usage.work(ctx, len(batch)); err != nil {
				yield(nil, err)
				return
			}
			records, errs := s.reader.RefDB.ReadAll(ctx, s.Repo.ID, batch)
			for i, record := range records {
				if errs[i] != nil {
					errs[i] = fmt.Errorf("reading %s: %w", batch[i], errs[i])
				}
				if !yield(record, errs[i]) {
					return
				}
			}
		}
	}
}

// set is a set of objects.
type set map[object.ID]struct{}

func (s set) has(id object.ID) bool {
	_, ok := s[id]
	return ok
}

// add reports whether id is new.
func (s set) add(id object.ID) bool {
	before := len(s)
	s[id] = struct{}{}
	return len(s) > before
}
