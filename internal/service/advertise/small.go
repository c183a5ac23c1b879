package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
)

// Every push waits for its advertisement, so that has bounds of its own. It is made from every ref only while the whole repository
// is *small*. Past that, it has at most a small part of the listing.
const (
	smallRefs = 1000
	// sizeTTL is how often a repository is measured, if no advertisement has done so.
	sizeTTL = 15 * time.Second
	// A large one is measured once in as many sizeTTLs as the cluster has shardsPerTTL.
	shardsPerTTL = 8
	// strictTTL is how recently a repository must have been small for a push to be held to that.
	strictTTL = time.Second
	// A refresh asks every shard, which a push may do only in a cluster of fewNodes.
	fewNodes = 48
	// fewOtherRefs bounds the notes and the like that come with the branches or the tags.
	fewOtherRefs = 32
)

var errLarge = errors.New("the repository has more refs than a push is shown")

// showSmall reads every ref, and shows the listed ones and the caller's. A name costs no read here, so even the oldest counts.
func (v *Lister) showSmall(ctx context.Context, s *repoState, p *pusher) (got shown, _ error) {
	all, err := v.allTips(ctx, s)
	partial := errors.Is(err, refstore.ErrPartial)
	if err != nil && !partial {
		return shown{}, err
	}
	callers := slices.Concat(p.owned, p.refused)
	if partial || slices.ContainsFunc(all, func(tip refdb.Tip) bool { return s.unlisted.Contains(tip.Ref) }) {
		names, err := p.allNames()
		if err != nil {
			return shown{}, err
		}
		callers = append(callers, namedRefs(names)...)
	}
	var hidden []string
	wanted := withTwins(callers)
	for _, tip := range all {
		if !s.unlisted.Contains(tip.Ref) || contains(wanted, tip.Ref) {
			got.tips = append(got.tips, tip)
		} else if !p.Lists(tip.Ref) {
			hidden = append(hidden, tip.Ref)
		}
	}
	if !partial {
		got.canaries = s.canaries(p.Caller, namespacesOf(hidden), func(prefix string) bool {
			at, _ := slices.BinarySearch(hidden, prefix)
			return at == len(hidden) || !strings.HasPrefix(hidden[at], prefix)
		})
		return got, nil
	}
	// The shards that were left out may have been only slow.
	before := refsOf(s.lastSmall())
	got.canaries = s.canaries(p.Caller, namespacesOf(append(refsOf(all), before...)), func(string) bool { return false })
	expected := slices.Concat(callers, slices.DeleteFunc(before, s.unlisted.Contains))
	missing := slices.DeleteFunc(append(withTwins(expected), s.Trunk), func(ref string) bool { _, found := search(all, ref); return found })
	more, err := v.tips(ctx, s.ID, missing)
	got.tips = s.showable(append(got.tips, more...), expected)
	return got, err
}

// lastSmall returns every ref, as this node last read them all.
func (s *repoState) lastSmall() []refdb.Tip {
	if tips := s.small.Load(); tips != nil {
		return *tips
	}
	return nil
}

// allTips reads every ref of a repository that is thought to be small. Callers share them. It leaves out the refs of slow shards,
// unless the cluster has no others, and returns the rest with refstore.ErrPartial.
func (v *Lister) allTips(ctx context.Context, s *repoState) ([]refdb.Tip, error) {
	most, partial := min(smallRefs, s.Listing.Limit), len(v.catalog.State().Shards) > 1
	tips, err := v.list(ctx, refstore.Range{Repo: s.ID, Prefix: allRefs, Limit: most + 1, Partial: partial, Cached: true})
	switch {
	case len(tips) > most:
		s.large.set(true)
		return nil, errLarge
	case err == nil:
		s.large.set(false)
		s.small.Store(&tips)
	case !errors.Is(err, refstore.ErrPartial):
		return nil, fmt.Errorf("listing refs: %w", err)
	default: // The refs of some shards can show a repository to be large, but never to have become small.
		s.large.set(s.large.cached())
	}
	return tips, err
}

// slowed lengthens the interval of a question to every shard, where those are many.
func (v *Lister) slowed(ttl time.Duration) time.Duration {
	return ttl * time.Duration(max(len(v.catalog.State().Shards)/shardsPerTTL, 1))
}

func (v *Lister) isLarge(ctx context.Context, s *repoState, ttl time.Duration) bool {
	if s.large.cached() { // To measure it asks every shard, and it will seldom have shrunk.
		ttl = v.slowed(ttl)
	}
	return s.large.get(ctx, ttl, func(ctx context.Context, wasLarge bool) (bool, error) {
		_, err := v.allTips(ctx, s) // It sets the value, if it can tell.
		return wasLarge, err
	})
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

func (l *listing) smallPrefix() string {
	for _, prefix := range []string{allRefs, branches, tags} {
		refs := 0
		if !slices.ContainsFunc(l.chunksOf(prefix), func(c *chunk) bool { refs += len(c.tips); return refs > smallRefs }) {
			return prefix
		}
	}
	return ""
}

func (l *listing) findSmallPart() (part smallPart) {
	if part.prefix = l.smallPrefix(); part.prefix == "" {
		return part
	}
	if part.tips = l.below(part.prefix, smallRefs); part.prefix == allRefs {
		return part
	}
	for _, tip := range part.tips {
		if twin := l.tip(namesake.Twin(tip.Ref)); exists(twin) {
			part.tips = append(part.tips, twin)
		}
	}
	room := fewOtherRefs
	for _, namespace := range usualNamespaces {
		if tips := l.below(namespace, room); namespace != branches && namespace != tags && len(tips) <= room {
			part.others, part.tips, room = append(part.others, namespace), append(part.tips, tips...), room-len(tips)
		}
	}
	return part
}

func (v *Lister) hasFewShards() bool { return len(v.catalog.State().Nodes) <= fewNodes }

// refreshForPush returns the next refresh of the listing, or nil if a push is not to wait for one. It never waits for a listing
// that was last seen to have nothing for it.
func (v *Lister) refreshForPush(s *repoState) *refresh {
	if !v.hasFewShards() || v.lacksAShard() {
		return nil
	}
	if s.lacksSmallPart.Load() {
		s.recheck.Do(func() { v.refresh(s) })
		return nil
	}
	return v.refresh(s)
}

// awaitSmallPart returns the small part of the listing that a refresh makes, if every shard answers it. Callers share its tips.
func (v *Lister) awaitSmallPart(ctx context.Context, f *refresh) smallPart {
	if f == nil {
		return smallPart{}
	}
	listed, err := v.waitWhileUp(ctx, f)
	if err != nil {
		return smallPart{}
	}
	listed.small.once.Do(func() { listed.small.part = listed.findSmallPart() })
	return listed.small.part
}
