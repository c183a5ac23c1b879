package fetch

import (
	"context"
	"errors"
	"math"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/timeouts"
)

const (
	// maxHaves is how many haves of one round are looked at. The rest can only make a pack smaller.
	maxHaves = 1 << 14
	// firstRoundHaves is how many haves Git sends at first. A client that sends fewer has no more.
	firstRoundHaves = 16

	// maxIndexedHaves is how many haves of one round are looked up in the index.
	maxIndexedHaves = 16
)

var (
	// What it is worth to send this much less: another round, a few lookups in the index, and a listing.
	roundWorthBytes   = limit.Of[int64](32<<10, 512)
	indexWorthBytes   = limit.Of[int64](64<<10, 1<<10)
	listingWorthBytes = limit.Of[int64](1<<20, 8<<10)
)

// manyLines is the number of wanted lines past which the private ones are indexed in memory,
// and not each asked about each have.
var manyLines = limit.Of(32, 2)

// offer takes in a round of haves, and returns those worth acknowledging. One that an earlier one
// reaches is not: the client works that out for itself.
func (s *session) offer(ctx context.Context, ids []object.ID) ([]object.ID, error) {
	var common, unknown []object.ID
	for _, id := range ids[:min(len(ids), maxHaves)] {
		before := len(s.haves)
		if err := s.usage.work(ctx, 1); err != nil {
			return nil, err
		}
		if err := s.matchHave(ctx, id); err != nil {
			return nil, err
		}
		if len(s.haves) > before {
			common = append(common, id)
		} else {
			unknown = append(unknown, id)
		}
	}
	if len(unknown) == 0 || !s.worthLooking(indexWorthBytes) {
		return common, nil
	}
	return s.lookFurther(ctx, unknown, common)
}

func (s *session) addHave(root objectdb.Root) {
	s.haves = append(s.haves, root)
	s.gap.cover(root.Covers)
}

// matchHave looks on every line that has a gap, as several may hold the commit, and past what is
// wanted of them, as the client may be ahead.
//
// A have that is not found only makes the pack larger, so neither a lost pack nor the bucket fails the search. If the fetch needs that
// pack, its plan will say so.
func (s *session) matchHave(ctx context.Context, id object.ID) error {
	s.reader.SkipLost = true
	defer func() { s.reader.SkipLost = false }()
	lines := s.gap.needed
	if len(lines) > manyLines {
		if err := s.indexPrivateRoots(ctx); err != nil {
			return err
		}
		lines = slices.Concat(s.privateRoots[id], s.privateRoots[object.ID{}])
	}
	for _, span := range lines {
		if len(s.Args.Shallows) == 0 {
			span.After = s.gap.covered[span.Line.ID]
			if span.After >= span.Last {
				continue
			}
		}
		span.Last = max(span.Last, span.Line.Visible())
		span, _ = s.readable(span)
		root, found, err := objectdb.Scope{span}.FindRoot(ctx, id)
		if found {
			s.addHave(root)
		}
		if err != nil && !s.doesWithout(err) {
			return err
		}
	}
	return nil
}

// doesWithout reports whether a read failed for a pack that the fetch may not need.
func (s *session) doesWithout(err error) bool { return objectdb.NoCopy(err) || s.noteBucket(err) }

// indexPrivateRoots maps each root of the wanted private lines, which are short, to those that hold
// it. Lines that are shared or have lost packs must be asked about every have, and go under the zero id.
func (s *session) indexPrivateRoots(ctx context.Context) error {
	if s.privateRoots != nil {
		return nil
	}
	index, private := map[object.ID][]objectdb.Span{}, objectdb.Scope{}
	for _, span := range s.gap.needed {
		if span.Line.Shared() || span.Line.Intact(span.Last) != nil {
			index[object.ID{}] = append(index[object.ID{}], span)
		} else if span.Last > 0 {
			private = append(private, span)
		}
	}
	s.privateRoots = index
	err := eachSpan(ctx, private, func(span objectdb.Span) error {
		return eachRoot(ctx, span, func(root objectdb.Root) { index[root.ID] = append(index[root.ID], span) })
	})
	if s.noteBucket(err) {
		s.privateRoots, err = map[object.ID][]objectdb.Span{{}: s.gap.needed}, nil
	}
	return err
}

// worthLooking reports whether a have on some other line could save that many bytes. Such a have
// can cover only shared lines. A client that wants nothing is negotiating a push, and any have helps.
func (s *session) worthLooking(bytes int64) bool {
	for _, span := range s.gap.needed {
		span.After = s.gap.covered[span.Line.ID]
		if span.Line.Shared() && span.After < span.Last {
			bytes -= roughBytes(span)
			if bytes < 0 || span.After == 0 {
				return true
			}
		}
	}
	return len(s.wants) == 0
}

// lookFurther looks for haves off the wanted lines. It must: a client that owns the tip of a listed
// branch offers that tip and none of its ancestors, so the tip may be its only word on trunk.
func (s *session) lookFurther(ctx context.Context, unknown, common []object.ID) ([]object.ID, error) {
	search := s.newSearch(unknown, func(w want) (bool, error) {
		root, err := w.root(ctx)
		if err != nil || len(s.Args.Shallows) == 0 && s.gap.covered[root.Line.ID] >= root.Position {
			return true, err
		}
		// A push leaves out what is acknowledged to it, and what no ref reaches may be reclaimed before that push arrives.
		if len(s.wants) == 0 {
			if reached, err := s.isStillReached(ctx, w.line, root); !reached || err != nil {
				return false, err
			}
		}
		s.addHave(root)
		common = append(common, root.ID)
		return true, nil
	})
	search.optional = true
	ifWorth := func(bytes int64, step step) step {
		return func(ctx context.Context) error {
			if !s.worthLooking(bytes) {
				return nil
			}
			return step(ctx)
		}
	}
	first := func(how lookup) step {
		return func(ctx context.Context) error {
			return search.ask(ctx, how, search.remaining()[:min(len(search.missing), maxIndexedHaves)], maxIndexedHaves)
		}
	}
	err := search.run(ctx, search.onTrunk, ifWorth(indexWorthBytes, first(s.reader.TryCached)),
		ifWorth(listingWorthBytes, search.onLatestTrunk), ifWorth(listingWorthBytes, first(search.tryShards)),
		ifWorth(listingWorthBytes, search.amongTips))
	return common, err
}

// isStillReached reports whether a ref is known to reach a root that was found through a line. If the line's ref has left
// it, that ref's next line or trunk's may have borrowed the root.
func (s *session) isStillReached(ctx context.Context, through *objectdb.Line, root objectdb.Root) (bool, error) {
	if pinned, err := s.isPinned(ctx, through); !pinned || err != nil {
		return err == nil, err
	}
	covers := func(r *refdb.Record) bool {
		return r != nil && r.Exists() && r.Line.Covers().At(root.Line.ID) >= root.Position
	}
	brief, cancel := context.WithTimeout(ctx, timeouts.Listing) // A push does without trunk's shard.
	defer cancel()
	records, _ := s.reader.RefDB.ReadAll(brief, s.Repo.ID, slices.Compact([]string{through.Ref, s.Repo.Trunk}))
	return slices.ContainsFunc(records, covers) && !root.RestsOnLoss(ctx), nil
}

// ready reports whether another round of haves is unlikely to pay for itself. Clients offer their
// newest commits first, so a span is in doubt until a have lies on its line, or is older than all of it.
func (s *session) ready(ctx context.Context) (bool, error) {
	if len(s.Args.Haves) < firstRoundHaves {
		return true, nil
	}
	oldest := int64(math.MaxInt64)
	for _, have := range s.haves {
		if have.Type == object.TypeCommit {
			oldest = min(oldest, have.Time)
		}
	}
	var doubtfulBytes int64
	for _, span := range s.gap.spans() {
		if span.After > 0 {
			continue
		}
		var first objectdb.Root
		_, err := s.readable(objectdb.Span{Line: span.Line, Last: 1})
		if err == nil {
			first, err = span.Line.Root(ctx, 1)
		}
		if s.doesWithout(err) {
			return false, nil // Only a later have can spare the fetch that pack.
		} else if err != nil {
			return false, err
		}
		if first.Type == object.TypeCommit && first.Time <= oldest {
			doubtfulBytes += roughBytes(span)
			if doubtfulBytes > roundWorthBytes {
				return false, nil
			}
		}
	}
	return true, nil
}

// isPinned reports whether a line's ref has left it.
func (s *session) isPinned(ctx context.Context, l *objectdb.Line) (bool, error) {
	record, err := s.reader.RefDB.Line(ctx, s.Repo.ID, l.Name)
	if errors.Is(err, refdb.ErrNoLine) {
		return true, nil
	}
	return err == nil && !record.Exists(), err
}
