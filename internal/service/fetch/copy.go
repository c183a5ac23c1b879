package fetch

import (
	"cmp"
	"context"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/support/budget"
	"coppice.dev/coppice/internal/support/limit"
)

const (
	// lookupCost is roughly how many ids can be remembered in the time of one lookup in an index.
	lookupCost = 4
	// roughEntryBytes is what a typical entry takes of a pack.
	roughEntryBytes = 400
)

var (
	// smallSpanEntries is the size up to which a span's ids are always remembered.
	smallSpanEntries = limit.Of[int64](4096, 8)
	// Past roomyIDs only small spans are remembered.
	roomyIDs = limit.Of[int64](1<<20, 64)
	// Every later entry is looked up in each line that is not remembered, so past this many roomyIDs
	// no longer counts.
	fewIndexedLines = limit.Of(16, 3)
)

var errTooLarge = refuse("this fetch is too large to plan at once; ask for fewer refs or a smaller depth at a time")

// copier plans a pack from spans of lines. A line holds each object once and its deltas point
// backward, so one line can be sent as it lies. The work is in what lines repeat of each other: Git
// rejects a pack that holds an object twice, or holds it after a delta that took the client's own copy
// as its base (I6). The ids that must not come again are remembered if they are few, and are otherwise
// looked up where they are stored, so that a clone needs no set of all its objects.
type copier struct {
	*plan
	usage  *usage
	gap    *gap
	filter filter
	kept   *lasting
	// rootsOnly are the private lines whose trees the client can ask for later.
	rootsOnly map[line.ID]bool
	// wanted are spared by the filter, for a ref may point straight at a tree or blob.
	wanted set
	// thin says that deltas may lean on what is covered. whole says that nothing is.
	thin, whole bool

	remembered *idSet
	indexed    objectdb.Scope
	isIndexed  map[line.ID]bool
	// indexedPacks is how many packs a lookup in indexed may search.
	indexedPacks int

	receipt receipt
}

// stretch is the part of a span that one pack holds.
type stretch struct {
	pack *pack.Reader
	pack.Stretch
}

func (s *session) planCopy(ctx context.Context) (*plan, error) {
	if s.boundary != nil {
		clear(s.gap.covered) // a shallow client's haves prove nothing about prefixes
		for _, root := range s.boundary.lifted {
			if err := s.gap.need(ctx, root.Line, root.Needs); err != nil {
				return nil, err
			}
		}
	}
	if err := s.includeTagsOfGap(ctx); err != nil {
		return nil, err
	}
	remembered := newIDSet(s.fetcher.scratchDir)
	p, err := s.copyGap(ctx, remembered)
	return p, cmp.Or(remembered.close(), err)
}

func (s *session) copyGap(ctx context.Context, remembered *idSet) (*plan, error) {
	c := copier{plan: s.newPlan("copy"), usage: s.usage, gap: &s.gap, filter: s.filter, kept: s.kept, remembered: remembered}
	c.thin, c.whole, c.receipt = s.thin, len(s.gap.covered) == 0, newReceipt(s.wants)
	if c.whole && !s.offsets {
		c.numbers = nil // The pack will not be thin.
	}
	if s.filter != (filter{}) {
		c.wanted = make(set, len(s.wants))
		for _, w := range s.wants {
			c.wanted.add(w.id)
		}
	}
	spans := s.gap.spans()
	if s.filter.trees {
		var err error
		if c.rootsOnly, err = s.noteTrees(ctx, spans); err != nil {
			return nil, err
		}
	}
	if s.linked.Line != nil {
		if err := c.repeatAttributes(ctx, s.linked, spans); err != nil {
			return nil, err
		}
	}
	hasHistory := len(s.haves) > 0 && !c.whole
	if hasHistory && s.filter == (filter{}) {
		if err := c.addReused(ctx, s, spans); err != nil {
			return nil, err
		}
	}
	if _, err := c.addSpans(ctx, spans); err != nil {
		return nil, err
	}
	if err := c.checkWants(ctx, s.wants); err != nil {
		return nil, err
	}
	return c.plan, c.addFilteredWants(ctx, s.wants)
}

// addFilteredWants adds the wanted trees and blobs that the spans left out. A partial clone may lack one
// although its haves cover it.
func (c *copier) addFilteredWants(ctx context.Context, wants []want) error {
	for _, w := range wants {
		if !w.content || c.remembered.has(w.id) {
			continue
		}
		scope, err := w.scope(ctx)
		if err != nil {
			return err
		}
		e, err := scope.Entry(ctx, w.id)
		if err != nil {
			return err
		}
		if c.filter.excludes(e.Type, e.Size) {
			c.encode(encoding{scope: scope, id: w.id}, e.Size)
		}
	}
	return nil
}

func (c *copier) addSpans(ctx context.Context, spans objectdb.Scope) (*plan, error) {
	var rest int64
	for _, span := range spans {
		rest += roughEntries(span)
	}
	return c.plan, eachSpan(ctx, spans, func(span objectdb.Span) error {
		rest -= roughEntries(span)
		return c.addSpan(ctx, span, rest)
	})
}

// roughEntries is never zero.
func roughEntries(span objectdb.Span) int64 { return 1 + roughBytes(span)/roughEntryBytes }

// locate returns where a span is stored, and how many entries it has.
func locate(ctx context.Context, span objectdb.Span) (stretches []stretch, count int64, err error) {
	for i, end := packsOf(span); i < end; i++ {
		p, err := span.Line.Pack(ctx, i)
		if err != nil {
			return nil, 0, err
		}
		x, err := p.Stretch(ctx, span.After, span.Last)
		if err != nil {
			return nil, 0, err
		}
		stretches, count = append(stretches, stretch{p, x}), count+int64(x.Count())
	}
	return stretches, count, nil
}

// addSpan plans a span that about rest more entries will follow.
func (c *copier) addSpan(ctx context.Context, span objectdb.Span, rest int64) error {
	stretches, count, err := locate(ctx, span)
	if err != nil {
		return err
	}
	roomy := c.remembered.count+count <= roomyIDs || len(c.indexed) >= fewIndexedLines
	remember := count <= smallSpanEntries || count <= lookupCost*rest && roomy
	// A blob that is wanted from so long a line is left to addFilteredWants.
	noBlobs := c.filter == filter{blobs: true} && span.Last <= c.kept.upTo(span.Line) && count > smallSpanEntries
	isFirst := c.objects == 0 && c.numbers == nil
	takesSections := c.filter == filter{} || noBlobs
	hasAllBases := c.whole || c.thin && len(span.Line.Bases) == 0
	asItLies := isFirst && takesSections && hasAllBases
	if asItLies && rest == 0 {
		remember = false
	}
	if !remember && c.thin && !c.whole {
		for _, base := range span.Line.Bases {
			// Its deltas may lean on any base that they need, and the gap has those as shared lines, which are planned
			// by now. A base that it has from an older record, as a private line, is still to come.
			if known, needed := c.gap.prefix(base.ID); needed && known.Line.Shared() {
				c.index(base.ID)
			}
		}
	}
	onlyRoots, err := c.omitsAllButRoots(ctx, span, count)
	if err != nil {
		return err
	}
	for _, part := range stretches {
		if noBlobs {
			part.Blobs = pack.Run{}
		}
		if asItLies && !remember {
			for _, run := range part.Runs() {
				c.copyRun(part.pack, run)
			}
			continue
		}
		entries := part.pack.Entries(ctx, part.Stretch)
		if onlyRoots {
			entries = part.pack.RootEntries(ctx, span.After, span.Last)
		}
		// The client has read nothing yet. So each entry pays for its own lookups, and size alone spends no budget.
		budget.Earn(ctx, int(part.Count())*(earnedPerEntry+c.indexedPacks+len(span.Line.Packs)))
		for e, err := range entries {
			if err == nil {
				err = c.usage.spend(ctx)
			}
			if err == nil {
				err = c.addEntry(ctx, objectdb.Entry{Entry: e, Line: span.Line, Pack: part.pack}, remember)
			}
			if err != nil {
				return err
			}
		}
	}
	if asItLies && !remember {
		c.receipt.copied = line.Mark{Line: span.Line.ID, Position: span.Last}
	}
	if !remember && rest > 0 {
		c.index(span.Line.ID)
	}
	return nil
}

// omitsAllButRoots reports whether a treeless clone is sure to need nothing else of a long span.
func (c *copier) omitsAllButRoots(ctx context.Context, span objectdb.Span, count int64) (bool, error) {
	if !c.filter.trees || !span.Line.Shared() || count <= max(smallSpanEntries, lookupCost*int64(len(c.wanted))) {
		return false, nil
	}
	for id := range c.wanted {
		if e, found, err := (objectdb.Scope{span}).FindEntry(ctx, id); err != nil || found && c.filter.omits(e, c.kept) {
			return false, err
		}
	}
	return true, nil
}

// index has later entries looked up in all that deltas may lean on of a line.
func (c *copier) index(id line.ID) {
	span, needed := c.gap.prefix(id)
	if !needed || c.isIndexed[id] {
		return
	}
	if !c.thin {
		span.After = c.gap.covered[id]
	}
	if c.isIndexed == nil {
		c.isIndexed = map[line.ID]bool{}
	}
	c.indexed, c.isIndexed[id] = append(c.indexed, span), true
	c.indexedPacks += len(span.Line.Packs)
}

func (c *copier) addEntry(ctx context.Context, e objectdb.Entry, remember bool) error {
	if len(c.numbers) > maxNumberedEntries {
		return errManyOffsets
	}
	excluded := c.filter.excludes(e.Type, e.Size)
	omitted := c.filter.omits(e, c.kept) || excluded && c.rootsOnly[e.Line.ID]
	isLeftOut := omitted && !c.wanted.has(e.ID)
	if isLeftOut || c.remembered.has(e.ID) {
		return nil
	}
	if !excluded { // else the indexed lines may hold it and not have sent it
		if _, repeat, err := c.indexed.FindEntry(ctx, e.ID); repeat || err != nil {
			return err
		}
	}
	if remember || excluded {
		if err := c.remember(e.ID); err != nil {
			return err
		}
	}
	base, usable, err := c.baseOf(ctx, e, remember)
	if err != nil {
		return err
	}
	delete(c.receipt.awaited, e.ID)
	if !usable {
		c.encode(encoding{scope: objectdb.Scope{{Line: e.Line, After: e.Position - 1, Last: e.Position}}, id: e.ID}, e.Size)
		return nil
	}
	if remember && !base.IsZero() {
		err = c.remember(base)
	}
	c.copyEntry(e, base)
	return err
}

// remember notes an object that the client will have, and that must not be sent from now on.
func (c *copier) remember(id object.ID) error {
	delete(c.receipt.awaited, id)
	return c.remembered.add(id)
}

// baseOf reports whether the client can use an entry as it is stored. It reads the id of the entry's
// base only if that is in doubt, or must be remembered or numbered.
func (c *copier) baseOf(ctx context.Context, e objectdb.Entry, remember bool) (object.ID, bool, error) {
	// A delta has the type of its base, so only a limit on size can part an entry that passes from it.
	filtered := c.filter.concerns(e.Type)
	anyBaseWillDo := !filtered && (c.whole || c.thin && !remember)
	needsNoLookup := anyBaseWillDo && c.numbers == nil
	if e.Depth == 0 || needsNoLookup {
		return object.ID{}, true, nil
	}
	id, err := e.Base(ctx)
	hasBase := !filtered && (c.whole || c.thin) || c.remembered.has(id)
	if hasBase || err != nil {
		return id, true, err
	}
	base, err := e.FindBase(ctx, id)
	if err != nil {
		return id, false, err
	}
	return id, !c.filter.excludes(base.Type, base.Size) && (c.thin || c.gap.holds(base.Line.ID, base.Position)), nil
}
