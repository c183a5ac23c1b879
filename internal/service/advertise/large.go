package advertise

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

const (
	// A refresh asks every shard, which a push may do only in a cluster of fewNodes.
	fewNodes = 48
	// fewOtherRefs bounds the notes and the like that come with the branches or the tags.
	fewOtherRefs = 32
)

// showLarge reads trunk and the caller's refs. On few shards it reads the small part of the listing too, so that a push
// behaves there as on stock Git, unless the caller has no use for that.
func (v *Lister) showLarge(ctx context.Context, s *repoState, seen *pushNotes, own []string) (shown, error) {
	var refresh *refresh // Its trip overlaps the other reads.
	if v.wantsListed(s, seen.caller, seen.notes, own) {
		refresh = v.refreshForPush(s)
	}
	callers := append(seen.namedForPush(own), own...)
	slices.Sort(callers)
	refs := withTwins(callers)
	if v.needsTrunk(seen.caller) {
		refs = s.withTrunk(refs)
	}
	tips, err := v.tips(ctx, s.ID, refs)
	if err != nil {
		return shown{}, err
	}
	twins, err := v.listedTwins(ctx, s, seen.caller.Scope)
	if err != nil {
		return shown{}, err
	}
	part := v.awaitSmallPart(ctx, s, refresh)
	inFull := func(prefix string) bool { return part.covers(prefix) && !s.hidesAny(prefix) }
	var namespaces []string
	if s.mayChangeListed(seen.caller) {
		namespaces = v.otherNamespaces(ctx, s)
	}
	return shown{tips: s.showable(slices.Concat(part.tips, twins, tips), callers), canaries: s.canaries(seen.caller, namespaces, inFull)}, nil
}

// wantsListed guesses whether a push may be to a listed ref other than trunk. An agent's is not: it has lately pushed only to
// unlisted refs or those of agents' tools, or else has yet to push, and has not cloned either. A wrong guess costs one refusal.
func (v *Lister) wantsListed(s *repoState, c Caller, n notes, own []string) bool {
	pushed := latest(n.sets[ownPushed], recentNames)
	if c.Who.IsShared() { // Its hints are in another set.
		pushed = append(pushed, own[:min(len(own), recentNames)]...)
	}
	switch {
	case !s.mayChangeListed(c):
		return false
	case len(pushed) > 0:
		return slices.ContainsFunc(pushed, func(ref string) bool { return !s.unlisted.Contains(ref) && !hasAnyPrefix(ref, cluster.AgentPrefixes) })
	case len(v.catalog.State().Shards) <= 1:
		return true
	}
	return n.hasCloned()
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

func (s *repoState) withTrunk(sorted []string) []string {
	if at, found := slices.BinarySearch(sorted, s.Trunk); !found {
		return slices.Insert(sorted, at, s.Trunk)
	}
	return sorted
}

// needsTrunk reports whether a push is shown trunk's tip. One that cannot move trunk needs only some of its commits, which may
// be old, and so does not wait for the shard that everyone reads.
func (v *Lister) needsTrunk(c Caller) bool {
	return c.Who.MayChange(c.Repo.ID, c.Repo.Trunk) || len(v.catalog.State().Shards) <= 1
}

// smallPart is the listed refs with a prefix, if they are few enough to show to a push: all of them, or else the
// branches, or else the tags. Their listed twins come too, and so do the other usual namespaces that have very few refs.
// If there is no such part, the prefix is empty.
type smallPart struct {
	prefix string
	others []string
	tips   []refdb.Tip
}

func (p smallPart) covers(prefix string) bool {
	return p.prefix != "" && strings.HasPrefix(prefix, p.prefix) || hasAnyPrefix(prefix, p.others)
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
	if part.prefix == branches || part.prefix == tags {
		for _, tip := range part.tips {
			if twin := l.tip(namesake.Twin(tip.Ref)); exists(twin) {
				part.tips = append(part.tips, twin)
			}
		}
		part.addOthers(l.runs(allRefs))
	}
	return part
}

func (p *smallPart) addOthers(listed []Run) {
	room := fewOtherRefs
	for _, namespace := range usualNamespaces {
		_, rest := split(listed, namespace)
		runs, _ := split(rest, refstore.Below(namespace).End)
		var tips []refdb.Tip
		for i := 0; i < len(runs) && len(tips) <= room; i++ {
			tips = append(tips, runs[i].Tips...)
		}
		if hasTwins := namespace == branches || namespace == tags; !hasTwins && len(tips) <= room {
			p.others, p.tips, room = append(p.others, namespace), append(p.tips, tips...), room-len(tips)
		}
	}
}

func (v *Lister) lacksAShard() bool {
	for _, shard := range v.catalog.State().ShardsInUse() {
		if v.isDown(shard) {
			return true
		}
	}
	return false
}

func (v *Lister) hasFewShards() bool { return len(v.catalog.State().Nodes) <= fewNodes }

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
	answered := err == nil || errors.Is(err, ErrTooMany)
	if answered && part.prefix == "" {
		s.noSmallPart.Store(new(time.Now()))
	}
	return part
}
