package advertise

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// A push's advertisement has bounds of its own, since every push waits for it. It is made from every ref
// only while the whole repository is small. Past that, see large.go.
const (
	smallRefs = 1000
	// sizeTTL is how often a repository is measured, if no advertisement has done so.
	sizeTTL = 15 * time.Second
	// A large one is measured once in as many sizeTTLs as the cluster has shardsPerTTL.
	shardsPerTTL = 8
	// strictTTL is how recently a repository must have been small for a push to be held to that.
	strictTTL = time.Second
)

// errLarge means that a repository has more refs than a push is shown.
var errLarge = errors.New("the repository is large")

// showSmall reads every ref, and shows the listed ones and the caller's. A name costs no read here, so even the oldest counts.
func (v *Lister) showSmall(ctx context.Context, s *repoState, c Caller, callers []string) (shown, error) {
	all, err := v.allTips(ctx, s, true)
	partial := errors.Is(err, refstore.ErrPartial)
	if err != nil && !partial {
		return shown{}, err
	}
	got := shown{partial: partial}
	var hidden []string
	wanted := withTwins(callers)
	for _, tip := range all {
		if !s.unlisted.Contains(tip.Ref) || contains(wanted, tip.Ref) {
			got.tips = append(got.tips, tip)
		} else if !c.Lists(tip.Ref) {
			hidden = append(hidden, tip.Ref)
		}
	}
	unshown := hidden
	if partial {
		unshown = append(refsOf(all), refsOf(s.lastSmall())...)
	}
	got.canaries = s.canaries(c, namespacesOf(unshown), func(prefix string) bool {
		at, _ := slices.BinarySearch(hidden, prefix)
		hides := at < len(hidden) && strings.HasPrefix(hidden[at], prefix)
		return !partial && !hides
	})
	if !partial {
		return got, nil
	}
	missing := func(ref string) bool {
		_, found := search(all, ref)
		return !found
	}
	expected := slices.Concat(callers, slices.DeleteFunc(refsOf(s.lastSmall()), s.unlisted.Contains))
	slices.Sort(expected)
	more, err := v.readMissing(ctx, s, s.withTrunk(withTwins(expected)), missing)
	got.tips = s.showable(append(got.tips, more...), expected)
	return got, err
}

// readMissing reads those of some refs that a partial listing lacks, since their shards may have been only slow.
func (v *Lister) readMissing(ctx context.Context, s *repoState, refs []string, missing func(string) bool) ([]refdb.Tip, error) {
	var down []refdb.Tip
	var slow []string
	for _, ref := range refs {
		switch {
		case !missing(ref):
		case v.isDown(shardOf(v.catalog.State(), s.ID, ref)):
			down = append(down, refdb.Tip{Ref: ref, Err: refstore.ErrUnavailable})
		default:
			slow = append(slow, ref)
		}
	}
	v.askPeers(ctx, s.ID, down)
	tips, err := v.tips(ctx, s.ID, slow)
	return append(tips, down...), err
}

// lastSmall returns every ref, as this node last read them all.
func (s *repoState) lastSmall() []refdb.Tip {
	if tips := s.small.Load(); tips != nil {
		return *tips
	}
	return nil
}

// allTips reads every ref of a repository that is thought to be small. Callers share them. If it may be partial it leaves
// out the refs of slow shards, unless the cluster has no others, and returns the rest with refstore.ErrPartial.
func (v *Lister) allTips(ctx context.Context, s *repoState, partial bool) ([]refdb.Tip, error) {
	ctx, cancel := timeouts.WithStretched(ctx, readTimeout)
	defer cancel()
	partial = partial && len(v.catalog.State().Shards) > 1
	most := min(smallRefs, s.Listing.Limit)
	tips := make([]refdb.Tip, 0, len(s.lastSmall())+1)
	all := refstore.Range{Repo: s.ID, Prefix: allRefs, Limit: most + 1, Partial: partial, Cached: true}
	var short error
	for tip, err := range v.refDB.List(ctx, all) {
		switch {
		case errors.Is(err, refstore.ErrPartial):
			short = err
		case err != nil:
			return nil, fmt.Errorf("listing refs: %w", err)
		default:
			tips = append(tips, tip)
		}
	}
	if len(tips) > most {
		s.large.set(true)
		return nil, errLarge
	}
	// The refs of some shards can show a repository to be large, but never to have become small.
	if !partial || !s.large.cached() {
		s.large.set(false)
	}
	if short == nil {
		s.small.Store(&tips)
	}
	return tips, short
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
		_, err := v.allTips(ctx, s, !wasLarge)
		if large := errors.Is(err, errLarge); large || errors.Is(err, refstore.ErrPartial) {
			return large, nil
		}
		return false, err
	})
}

// Strict reports whether the caller was shown every ref that they are pushing to, so that a zero old
// id can only mean "create".
func (v *Lister) Strict(ctx context.Context, c Caller, refs []string) bool {
	if !slices.ContainsFunc(refs, func(ref string) bool { return !c.Lists(ref) }) {
		return true
	}
	s := v.stateOf(c.Repo)
	if !s.mayChangeListed(c) || slices.ContainsFunc(refs, s.unlisted.Contains) {
		return false
	}
	return !s.large.cached() && !v.isLarge(ctx, s, strictTTL)
}
