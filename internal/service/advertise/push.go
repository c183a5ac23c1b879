package advertise

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/timeouts"
	"coppice.dev/coppice/internal/support/wait"
)

// UnreadID is the id with which a push is shown a ref that could not be read. Left out, the ref would pass for absent, and
// `git push origin :` would succeed without it. No client has this id and no ref is ever at it, so a push of the ref fails.
var UnreadID = object.SHA1.ID(bytes.Repeat([]byte{0xff}, object.SHA1Bytes))

// PushListing is what a pusher is shown.
type PushListing struct {
	// Refs are in name order, with the canaries, whose ids are zero. They end with an error if the URL's scope could not be
	// listed in full.
	Refs iter.Seq2[refdb.Tip, error]
	// Haves are commits that the pusher need not send, nor anything that they reach.
	Haves []object.ID
}

// shown is what a push is shown beside its URL's refs. Both parts are in name order.
type shown struct {
	tips     []refdb.Tip
	canaries []string
	// partial means that some shard's refs could not be listed.
	partial bool
}

// ForPush returns the advertisement for a push: trunk, the URL's refs, the caller's own, the last that they named, and the listed refs
// if they are few and the caller may want them.
func (v *Lister) ForPush(ctx context.Context, c Caller) (PushListing, error) {
	if c.Branch != "" {
		return v.branchForPush(ctx, c)
	}
	s, seen := v.stateOf(c.Repo), &pushNotes{lister: v, caller: c}
	var got shown
	var scope []string
	if c.Scope != "" {
		scope = []string{c.Scope}
	}
	if c.Scope != allRefs {
		var err error
		wasCutOff := v.reachesNoShard()
		got, seen, err = v.show(ctx, s, c)
		isCutOff := v.reachesNoShard()
		if wasCutOff || isCutOff {
			v.NoteCutOff()
		}
		if err == nil && isCutOff {
			// Shards are done without so that pushes to the others can go on. If there are no others, wait as any read does.
			_, err = v.refDB.Read(ctx, s.ID, s.Trunk)
			v.NoteCutOff()
			if err == nil {
				got, seen, err = v.show(ctx, s, c)
			}
		}
		// Git would blame a rival for a ref that is unread or left out.
		for began := time.Now(); err == nil && v.mayReadMoreSoon(got, began) && wait.For(ctx, timeouts.Optional); {
			got, seen, err = v.show(ctx, s, c)
		}
		if err != nil {
			return PushListing{}, err
		}
	}
	refs := tipsOf(v.merged(ctx, s.ID, interleave(nil, got.tips), scope))
	return PushListing{Refs: withCanaries(refs, got.canaries), Haves: v.haves(ctx, s, seen, got.tips)}, nil
}

// NoteCutOff says that this node has reached no shard, until now at least.
func (v *Lister) NoteCutOff() { v.cutOffSeen.Store(new(time.Now())) }

// wasJustCutOff reports whether a shard that seems down may only be behind a link that has yet to return.
func (v *Lister) wasJustCutOff() bool {
	at := v.cutOffSeen.Load()
	return at != nil && time.Since(*at) < timeouts.ShardCall
}

// mayReadMoreSoon reports whether an advertisement has unread refs that are worth waiting for, and time left to do so.
func (v *Lister) mayReadMoreSoon(got shown, began time.Time) bool {
	isUnread := func(tip refdb.Tip) bool { return tip.ID == UnreadID }
	hasTime := time.Since(began) < timeouts.ShardCall
	if !hasTime || !v.wasJustCutOff() {
		return false
	}
	return got.partial || slices.ContainsFunc(got.tips, isUnread)
}

func (v *Lister) reachesNoShard() bool {
	shards := v.catalog.State().Shards
	for shard := range shards {
		if !v.isDown(shard) {
			return false
		}
	}
	return len(shards) > 0
}

func (v *Lister) show(ctx context.Context, s *repoState, c Caller) (shown, *pushNotes, error) {
	seen := &pushNotes{lister: v, caller: c}
	own, err := v.ownRefsForPush(ctx, seen)
	if err != nil {
		return shown{}, nil, err
	}
	if seen.read(ctx).err != nil { // This node may have been cut off until the shards answered.
		seen = &pushNotes{lister: v, caller: c}
		seen.read(ctx)
	}
	if s.mayChangeListed(c) && !v.isLarge(ctx, s, sizeTTL) {
		if got, err := v.showSmall(ctx, s, c, append(seen.everyRef(), own...)); !errors.Is(err, errLarge) {
			return got, seen, err
		}
	}
	got, err := v.showLarge(ctx, s, seen, own)
	return got, seen, err
}

// mayChangeListed reports whether the caller's credential may change some listed ref besides trunk.
func (s *repoState) mayChangeListed(c Caller) bool {
	return len(c.Who.Refs) == 0 || slices.ContainsFunc(c.Who.Refs, func(p cluster.Pattern) bool {
		switch start, _, glob := strings.Cut(string(p), "*"); {
		case strings.HasPrefix(start, cluster.QueuePrefix):
			return false
		case !glob:
			return start != s.Trunk && !s.unlisted.Contains(start)
		default:
			return start == "" || !s.hidesAll(start)
		}
	})
}

// withTwins returns some refs and their twins, in name order. Git resolves a short name against what it is shown, so it must
// not be shown a branch without the tag of that name, nor the reverse.
func withTwins(refs []string) []string {
	both := append(make([]string, 0, 2*len(refs)+1), refs...) // with room for trunk
	for _, ref := range refs {
		if twin := namesake.Twin(ref); twin != "" {
			both = append(both, twin)
		}
	}
	slices.Sort(both)
	return slices.Compact(both)
}

func contains(sorted []string, ref string) bool {
	_, found := slices.BinarySearch(sorted, ref)
	return found
}

// showable is existing, but gives UnreadID to each ref that could not be read, if it is trunk or is expected.
func (s *repoState) showable(tips []refdb.Tip, expected []string) []refdb.Tip {
	for i, tip := range tips {
		if tip.Err == nil {
			continue
		}
		if tip.Ref == s.Trunk || contains(expected, tip.Ref) {
			unread.Inc()
			tips[i] = refdb.Tip{Ref: tip.Ref, ID: UnreadID}
		}
	}
	return existing(tips)
}

// Nearby names refs that the caller was shown, and so may have left objects out of a push for.
func (v *Lister) Nearby(ctx context.Context, c Caller) []string {
	if c.Branch != "" {
		return c.branchRefs()
	}
	s := v.stateOf(c.Repo)
	seen := &pushNotes{lister: v, caller: c}
	own, _, _ := v.ownRefsInReach(ctx, c) // The push will say what it could not find.
	known := seen.read(ctx)
	most := smallRefs
	if v.lacksAShard() { // The push may wait for that shard once for each line.
		most = recentNames
	}
	mine := refsOf(own.Tips)
	refs := append(known.namedForPush(mine), mine[:min(len(mine), most)]...)
	if !v.isLarge(ctx, s, sizeTTL) {
		refs = append(refs, latest(slices.Concat(known.sets[:namedServed]...), most)...)
	}
	refs = append(withTwins(refs), branchesOf(seen.served(ctx))...)
	var tips []refdb.Tip
	if v.isLarge(ctx, s, sizeTTL) {
		refs = append(refs, s.Trunk)
		tips = v.awaitSmallPart(ctx, s, v.refreshForPush(s)).tips
	} else {
		tips, _ = v.allTips(ctx, s, true)
	}
	return append(refs, refsOf(tips)...)
}
