package advertise

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/index"
)

const (
	// A refresh asks every shard. Up to fewShards, that is no more than a caller's hints may need.
	fewShards = baseHints
	// maxHintedBytes keeps the hints and the haves of an advertisement under 64 KiB, however long the names are (I7).
	maxHintedBytes, refLineBytes = 44 << 10, 46
	// likelyTTL is how long a copy of a caller's hints is worth calls to other shards, which a wrong prediction wastes.
	likelyTTL = 2 * time.Second
)

// showLarge reads trunk and the caller's hints. On few shards it reads the small part of the listing too, so that a push
// behaves there as on stock Git. An agent, who pushes only to unlisted refs, has no use for that, and need not ask every shard.
func (v *Lister) showLarge(ctx context.Context, s *repoState, seen *pushNotes) (shown, error) {
	var refresh *refresh // Its trip overlaps the other reads.
	refreshFor := func(n notes) {
		if wanted := s.mayChangeListed(seen.caller) && !n.pushesOnly(s.unlisted.Contains); !wanted {
			refresh = nil
		} else if refresh == nil {
			refresh = v.refreshForPush(s)
		}
	}
	if likely := seen.book.cached(generationTTL); len(likely.sets[ownPushed]) > 0 {
		refreshFor(likely)
	}
	early := v.predict(ctx, s, seen.book)
	known := seen.read(ctx, maxNotes)
	refreshFor(known)

	hinted, dropped := known.forPush()
	hinted = fitting(append(hinted, v.markedRefs(ctx, seen.caller, s, known)...))
	tips, err := v.finishReading(ctx, s, early, s.withTrunk(withTwins(hinted)))
	if err != nil {
		return shown{}, err
	}
	seen.book.discard(spent(known, dropped, tips))

	twins, err := v.listedTwins(ctx, s, seen.caller.Scope)
	if err != nil {
		return shown{}, err
	}
	part := v.awaitSmallPart(ctx, s, refresh)
	inFull := func(prefix string) bool { return part.covers(prefix) && !s.hidesAny(prefix) }
	return shown{s.showable(slices.Concat(part.tips, twins, tips), hinted), s.canaries(seen.caller, inFull)}, nil
}

// listedTwins reads the listed refs whose twins would be in a URL's scope.
func (v *Lister) listedTwins(ctx context.Context, s *repoState, scope string) (tips []refdb.Tip, _ error) {
	if scope == "" {
		return nil, nil
	}
	for own, other := range map[string]string{branches: tags, tags: branches} {
		if rest, within := strings.CutPrefix(scope, own); within {
			other += rest
		} else if !strings.HasPrefix(own, scope) {
			continue
		}
		for tip, err := range v.refDB.List(ctx, s.listedRange(other)) {
			if err != nil {
				return nil, err
			}
			tips = append(tips, tip)
		}
	}
	return tips, nil
}

// spent returns the hints that are of no more use. Those of deleted refs go first, since older ones may then count again.
func spent(n notes, dropped []index.Entry, read []refdb.Tip) []index.Entry {
	gone := n.gone(func(ref string) bool {
		at, found := search(read, ref)
		return found && absent(read[at])
	})
	return append(gone, dropped[min(len(gone), len(dropped)):]...)
}

// fitting returns in name order as many of the first of some refs as an advertisement has room for.
func fitting(refs []string) (kept []string) {
	room := maxHintedBytes
	for _, ref := range refs {
		if at, found := slices.BinarySearch(kept, ref); !found && room > 0 {
			kept, room = slices.Insert(kept, at, ref), room-refLineBytes-len(ref)
		}
	}
	return kept
}

func (s *repoState) withTrunk(sorted []string) []string {
	if at, found := slices.BinarySearch(sorted, s.Trunk); !found {
		return slices.Insert(sorted, at, s.Trunk)
	}
	return sorted
}

// prediction is an early read of some refs, which are in name order.
type prediction struct {
	earlyRead
	refs []string
}

// predict starts on trunk, and on the refs in this node's copy of the caller's hints, before the hints have been read. So a
// right prediction saves a trip, and a wrong one only wastes a call.
func (v *Lister) predict(ctx context.Context, s *repoState, b *notebook) (early []*prediction) {
	start := func(refs ...string) {
		p := &prediction{refs: refs}
		p.start(func() ([]refdb.Tip, error) { return v.tips(ctx, s.ID, refs) })
		early = append(early, p)
	}
	if len(v.catalog.State().Shards) <= 1 {
		// All refs share trunk's call, so even an old copy is worth a try.
		if likely, _ := b.cached(2 * generationTTL).forPush(); len(likely) > 0 {
			start(s.withTrunk(withTwins(fitting(likely)))...)
		}
		return early
	}
	start(s.Trunk)
	if likely, _ := b.cached(likelyTTL).forPush(); len(likely) > 0 {
		start(withTwins(fitting(likely))...)
	}
	return early
}

// finishReading returns the tips of some refs, in name order. It waits only for the predictions that have any of them.
func (v *Lister) finishReading(ctx context.Context, s *repoState, early []*prediction, refs []string) ([]refdb.Tip, error) {
	wanted := func(ref string) bool { return contains(refs, ref) }
	early = slices.DeleteFunc(early, func(p *prediction) bool { return !slices.ContainsFunc(p.refs, wanted) })
	tips, err := v.tips(ctx, s.ID, slices.DeleteFunc(slices.Clone(refs), func(ref string) bool {
		return slices.ContainsFunc(early, func(p *prediction) bool { return contains(p.refs, ref) })
	}))
	for _, p := range early {
		err = cmp.Or(err, p.wait())
		tips = append(tips, p.tips...)
	}
	tips = slices.DeleteFunc(tips, func(tip refdb.Tip) bool { return !wanted(tip.Ref) })
	slices.SortFunc(tips, byRef)
	return tips, err
}

// smallPart is the listed refs with a prefix, if they are few enough to show to a push: all of them, or else the
// branches, or else the tags. Their listed twins come too. If there is no such part, the prefix is empty.
type smallPart struct {
	prefix string
	tips   []refdb.Tip
}

func (p smallPart) covers(prefix string) bool {
	return p.prefix != "" && strings.HasPrefix(prefix, p.prefix)
}

func (l *listing) findSmallPart() (part smallPart) {
	for _, prefix := range []string{allRefs, branches, tags} {
		chunks, refs := l.chunksOf(prefix), 0
		for i := 0; i < len(chunks) && refs <= smallRefs; i++ {
			refs += len(chunks[i].tips)
		}
		if refs > smallRefs {
			continue
		}
		part.prefix = prefix
		for _, c := range chunks {
			part.tips = append(part.tips, c.tips...)
		}
		break
	}
	if part.prefix != allRefs {
		for _, tip := range part.tips {
			if twin := l.tip(refdb.Twin(tip.Ref)); exists(twin) {
				part.tips = append(part.tips, twin)
			}
		}
	}
	return part
}

func (v *Lister) lacksAShard() bool {
	for shard := range v.catalog.State().Shards {
		if v.isDown(shard) {
			return true
		}
	}
	return false
}

func (v *Lister) hasFewShards() bool { return len(v.catalog.State().Shards) <= fewShards }

// refreshForPush returns the next refresh of the listing, or nil if a push is not to wait for one.
func (v *Lister) refreshForPush(s *repoState) *refresh {
	if at := s.noSmallPart.Load(); at != nil && time.Since(*at) < sizeTTL {
		return nil
	}
	if !v.hasFewShards() || v.lacksAShard() {
		return nil
	}
	return v.refresh(s)
}

// awaitSmallPart returns the small part of the listing that a refresh makes, if every shard answers it. Callers share its tips.
func (v *Lister) awaitSmallPart(ctx context.Context, s *repoState, f *refresh) (part smallPart) {
	if f == nil {
		return part
	}
	listed, err := v.waitIfUseful(ctx, s, f)
	if err == nil {
		listed.small.once.Do(func() { listed.small.part = listed.findSmallPart() })
		part = listed.small.part
	}
	if answered := err == nil || errors.Is(err, ErrTooMany); answered && part.prefix == "" {
		s.noSmallPart.Store(new(time.Now()))
	}
	return part
}
