package advertise

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/repo/owners"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/batch"
	"coppice.dev/coppice/internal/support/timeouts"
)

// UnreadID is the id with which a push is shown a ref that could not be read. Left out, the ref would pass for absent, and
// `git push origin :` would succeed without it. No client has this id and no ref is ever at it, so a push of the ref fails.
func UnreadID(f object.Format) object.ID { return f.Fill("\xff") }

// PushListing is what a pusher is shown.
type PushListing struct {
	// Refs are in name order, with the canaries, whose ids are zero. They end with an error if the URL's scope could not be
	// listed in full.
	Refs iter.Seq2[refdb.Tip, error]
	// Haves are commits that the pusher need not send, nor anything that they reach.
	Haves []object.ID
}

// shown is what a push is shown beside its URL's scope. Both parts are in name order.
type shown struct {
	tips     []refdb.Tip
	canaries []string
}

// ForPush returns the advertisement for a push: trunk, the URL's refs, the caller's own, the last that they named, and the listed refs
// if they are few and the caller may want them.
func (v *Lister) ForPush(ctx context.Context, c Caller) (PushListing, error) {
	reads, cancel := timeouts.WithStretched(ctx, readTimeout)
	defer cancel()
	s, p := v.stateOf(c.Repo), &pusher{Caller: c}
	var got shown
	var err error
	if c.Branch == "" && c.Scope != allRefs {
		early := earlyReads{trunk: v.beginTrunk(reads, s, c), others: readAhead{read: v.tips, repo: s.ID}}
		if p, err = v.readPusher(reads, c, func(d owners.Draft) { v.beginOthers(reads, s, c, d, &early) }); err == nil {
			p.early = &early
			got, err = v.show(reads, s, p)
		}
		if err == nil && len(s.unlisted) > 0 {
			err = v.tellOfLoss(reads, c, p.own.Named)
		}
	} else {
		if p.notes = v.readNotes(reads, c); len(p.served) == 0 {
			found, _ := v.names.Recall(reads, c.latest(0, firstNames)) // The samples are left.
			p.addClones(c, found.Notes)
		}
		if c.Branch != "" {
			got.tips, err = v.branchForPush(reads, s, c)
		}
	}
	if err != nil {
		return PushListing{}, err
	}
	var scope []string
	if c.Scope != "" {
		scope = []string{c.Scope}
	}
	refs := tipsOf(v.merged(ctx, s.ID, interleave(nil, got.tips), scope))
	return PushListing{Refs: withCanaries(refs, got.canaries), Haves: v.haves(ctx, s, p.notes, got.tips)}, nil
}

// pusher is what a push's advertisement knows of its caller.
type pusher struct {
	Caller
	notes
	own owners.Listing
	// owned is the names in own, in order.
	owned []string
	early *earlyReads
	// names are the latest of the caller's, and allNames reads the rest if there may be any.
	names    []owners.Name
	allNames func() ([]owners.Name, error)
}

// earlyReads are those that overlap the reads of a pusher's own refs. Each is nil unless it has begun.
type earlyReads struct {
	trunk   *batch.Call[[]refdb.Tip]
	refresh *refresh
	others  readAhead
}

// firstNames is how many names a push asks for at first. Seldom are most of those its own refs.
const firstNames = refstore.RecentMembers

// readPusher reads the caller's own refs, notes and names, all at once.
func (v *Lister) readPusher(ctx context.Context, c Caller, meanwhile func(owners.Draft)) (_ *pusher, err error) {
	s, p := v.stateOf(c.Repo), &pusher{Caller: c}
	p.allNames = sync.OnceValues(func() ([]owners.Name, error) {
		if first := p.own.Named; !first.OwnCut && !first.OthersCut || c.Who.IsShared() {
			return p.names, nil
		}
		found, err := v.recall(ctx, c, c.latest(keptNames, keptNames))
		return found.Names, err
	})
	noting := batch.Go(func() (notes, error) { return v.readNotes(ctx, c), nil })
	within := refstore.Intervals{refstore.Below(allRefs)}.Without(refstore.Interval{Start: s.Trunk, End: s.Trunk + "\x00"}) // Trunk has its own rule.
	if c.Scope != "" {
		within = within.Without(refstore.Below(c.Scope))
	}
	req := owners.Request{Within: within, Names: c.latest(firstNames, firstNames), ForPush: true, Meanwhile: meanwhile}
	if p.own, err = v.ownRefs(ctx, c, req); err != nil {
		return p, err
	}
	p.owned = slices.Sorted(slices.Values(append(refsOf(p.own.Tips), p.own.Unread...)))
	p.notes, _ = noting.Wait(ctx) // They end with the context.
	p.names = p.own.Named.Names
	p.addClones(c, p.own.Named.Notes)
	lacksOwn := p.own.Named.OwnCut && len(p.latestOf(false)) < recentNames
	lacksInherited := p.own.Named.OthersCut && len(p.latestOf(true)) < recentNames
	if lacksOwn || lacksInherited {
		p.names, err = p.allNames()
	}
	return p, err
}

// latestNamed returns, with repeats, the refs that a push is shown for having been refused or named. A name that has become the caller's
// own takes no place, so a long stack can be pushed in parts. Those of other credentials have places of their own.
func (p *pusher) latestNamed() []string {
	return slices.Concat(p.refused, p.latestOf(false), p.latestOf(true))
}

func (p *pusher) latestOf(inherited bool) (refs []string) {
	credential := p.key().Credential
	for _, n := range p.names {
		isWanted := inherited != (n.Credential == credential) && strings.HasPrefix(n.Ref, allRefs)
		if isWanted && len(refs) < recentNames && !contains(p.owned, n.Ref) {
			refs = append(refs, n.Ref)
		}
	}
	return refs
}

func (v *Lister) show(ctx context.Context, s *repoState, p *pusher) (got shown, err error) {
	err = errLarge
	if s.mayChangeListed(p.Caller) && !v.isLarge(ctx, s, sizeTTL) {
		got, err = v.showSmall(ctx, s, p)
	}
	if errors.Is(err, errLarge) {
		got, err = v.showLarge(ctx, s, p)
	}
	// Shards are done without so that pushes to the others can go on. If there are no others, Git would only blame a rival.
	if shards := v.catalog.State().ShardsInUse(); err == nil && !slices.ContainsFunc(shards, func(id cluster.ShardID) bool { return !v.isDown(id) }) {
		if slices.ContainsFunc(got.tips, func(tip refdb.Tip) bool { return tip.ID == UnreadID(s.ObjectFormat) }) {
			return shown{}, refstore.ErrUnavailable
		}
	}
	return got, err
}

// needsTrunk is false of a push that cannot move trunk. That needs only some of its commits, which may be old, and so does not wait
// for the shard that everyone reads.
func (v *Lister) needsTrunk(s *repoState, c Caller) bool {
	return c.Who.MayChange(s.ID, s.Trunk) || len(v.catalog.State().Shards) <= 1
}

// beginTrunk has the read of trunk, which is the slowest, overlap those of the caller's refs. A small repository's listing has trunk.
func (v *Lister) beginTrunk(ctx context.Context, s *repoState, c Caller) *batch.Call[[]refdb.Tip] {
	if !v.needsTrunk(s, c) || !s.large.cached() {
		return nil
	}
	return batch.Go(func() ([]refdb.Tip, error) { return v.tips(ctx, s.ID, []string{s.Trunk}) })
}

// beginOthers begins what showLarge will most likely read, going by a draft of the caller's refs.
func (v *Lister) beginOthers(ctx context.Context, s *repoState, c Caller, d owners.Draft, early *earlyReads) {
	if s.mayChangeListed(c) && !s.large.cached() {
		return
	}
	if s.mayChangeListed(c) && slices.ContainsFunc(d.Refs[:d.Changing], func(ref string) bool { return !s.isAgents(ref) }) {
		early.refresh = v.refreshForPush(s)
	}
	if len(d.Named.Names) > 0 || slices.ContainsFunc(d.Refs, func(ref string) bool { return v.bringsTwin(s, ref) }) {
		slices.Sort(d.Refs)
		p := pusher{Caller: c, owned: d.Refs, names: d.Named.Names}
		early.others.begin(ctx, v.besideOwn(s, p.owned, p.latestNamed()))
	}
}

// besideOwn returns, in order, the refs that a push to a large repository is shown for its caller's own and named ones. Trunk is apart.
func (v *Lister) besideOwn(s *repoState, owned, named []string) []string {
	refs := slices.Clone(named)
	for _, ref := range owned {
		if v.bringsTwin(s, ref) {
			refs = append(refs, ref)
		}
	}
	return slices.DeleteFunc(withTwins(refs), func(ref string) bool { return contains(owned, ref) || ref == s.Trunk })
}

// showLarge reads trunk and the refs that the caller has named. On few shards it reads the small part of the listing too, so that a
// push behaves there as on stock Git, unless the caller has no use for that.
func (v *Lister) showLarge(ctx context.Context, s *repoState, p *pusher) (shown, error) {
	var refresh *refresh // Its trip overlaps the other reads.
	if v.wantsListed(s, p) {
		if refresh = p.early.refresh; refresh == nil {
			refresh = v.refreshForPush(s)
		}
	}
	named := p.latestNamed()
	refs := v.besideOwn(s, p.owned, named)
	if p.early.trunk == nil && (v.needsTrunk(s, p.Caller) || slices.Contains(named, namesake.Twin(s.Trunk))) {
		refs = append(refs, s.Trunk)
	}
	tips, err := p.early.others.tips(ctx, refs)
	var trunk []refdb.Tip
	if err == nil && p.early.trunk != nil {
		trunk, err = p.early.trunk.Wait(ctx)
	}
	if err != nil {
		return shown{}, err
	}
	twins, err := v.listedTwins(ctx, s, p.Scope)
	if err != nil {
		return shown{}, err
	}
	part := v.awaitSmallPart(ctx, refresh)
	var namespaces []string
	if s.mayChangeListed(p.Caller) {
		namespaces = v.otherNamespaces(ctx, s)
	}
	return shown{
		tips:     s.showable(slices.Concat(part.tips, twins, tips, trunk, p.ownTips()), slices.Concat(named, p.owned)),
		canaries: s.canaries(p.Caller, namespaces, func(prefix string) bool { return part.covers(prefix) && !s.hidesAny(prefix) }),
	}, nil
}

func (p *pusher) ownTips() []refdb.Tip {
	tips := slices.Clone(p.own.Tips)
	for _, ref := range p.own.Unread {
		tips = append(tips, refdb.Tip{Ref: ref, Err: refstore.ErrUnavailable})
	}
	return tips
}

// bringsTwin reports whether a push to a large repository is shown the twin of an own ref. To read those of all an agent's refs would
// be to ask every shard.
func (v *Lister) bringsTwin(s *repoState, ref string) bool {
	return !s.isAgents(ref) || len(v.catalog.State().Shards) <= 1
}

// isAgents reports whether a ref is unlisted, or has the prefix of an agent's tool.
func (s *repoState) isAgents(ref string) bool {
	return s.unlisted.Contains(ref) || hasAnyPrefix(ref, cluster.AgentPrefixes)
}

// wantsListed guesses whether a push may be to a listed ref other than trunk. An agent's is not: it has lately pushed only to
// agents' refs, or else has yet to push, and has not cloned either. A wrong guess costs one refusal.
func (v *Lister) wantsListed(s *repoState, p *pusher) bool {
	first := func(refs []string) []string { return refs[:min(len(refs), recentNames)] }
	pushed := slices.Concat(first(p.created), first(p.refused), refsOf(p.own.Tips[:min(p.own.Own, recentNames)]))
	switch {
	case !s.mayChangeListed(p.Caller):
		return false
	case len(pushed) > 0:
		return slices.ContainsFunc(pushed, func(ref string) bool { return !s.isAgents(ref) })
	}
	return len(v.catalog.State().Shards) <= 1 || p.hasCloned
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

// withTwins returns some refs and their twins, in name order. Git resolves a short name against what it is shown, so it should
// not be shown a branch without the tag of that name, nor the reverse.
func withTwins(refs []string) []string {
	both := slices.Clone(refs)
	for _, ref := range refs {
		if twin := namesake.Twin(ref); twin != "" {
			both = append(both, twin)
		}
	}
	slices.Sort(both)
	return slices.Compact(both)
}

// listedTwins reads the listed refs whose twins would be in a URL's scope.
func (v *Lister) listedTwins(ctx context.Context, s *repoState, scope string) (tips []refdb.Tip, _ error) {
	for own, other := range map[string]string{branches: tags, tags: branches} {
		if rest, within := strings.CutPrefix(scope, own); within {
			other += rest
		} else if scope == "" || !strings.HasPrefix(own, scope) {
			continue
		}
		more, err := v.list(ctx, s.listedRange(other))
		if err != nil {
			return nil, err
		}
		tips = append(tips, more...)
	}
	return tips, nil
}

// showable is existing, but gives UnreadID to each ref that could not be read, if it is trunk or is expected.
func (s *repoState) showable(tips []refdb.Tip, expected []string) []refdb.Tip {
	isSorted := false
	for i, tip := range tips {
		if tip.Err != nil && !isSorted {
			slices.Sort(expected)
			isSorted = true
		}
		if tip.Err != nil && (tip.Ref == s.Trunk || contains(expected, tip.Ref)) {
			unread.Inc()
			tips[i] = refdb.Tip{Ref: tip.Ref, ID: UnreadID(s.ObjectFormat)}
		}
	}
	return existing(tips)
}

// Owned names the caller's own refs that a push is shown, but for those whose shards are down.
func (v *Lister) Owned(ctx context.Context, c Caller) []string {
	if c.Branch != "" {
		return nil
	}
	p, _ := v.readPusher(ctx, c, nil) // The push will say what it could not find.
	return refsOf(p.own.Tips)
}

// Nearby names refs that the caller was shown, and so may have left objects out of a push for.
func (v *Lister) Nearby(ctx context.Context, c Caller) []string {
	if c.Branch != "" {
		return c.branchRefs()
	}
	s, most := v.stateOf(c.Repo), smallRefs
	if v.lacksAShard() { // The push may wait for that shard once for each line.
		most = recentNames
	}
	p, _ := v.readPusher(ctx, c, nil) // The push will say what it could not find.
	refs := append(p.latestNamed(), refsOf(p.own.Tips[:min(len(p.own.Tips), most)])...)
	if v.isLarge(ctx, s, sizeTTL) {
		return slices.Concat(withTwins(refs), branchesOf(p.served), []string{s.Trunk}, refsOf(v.awaitSmallPart(ctx, v.refreshForPush(s)).tips))
	}
	names, _ := p.allNames()
	named := namedRefs(names)
	all, _ := v.allTips(ctx, s)
	return slices.Concat(withTwins(append(refs, named[:min(len(named), most)]...)), branchesOf(p.served), refsOf(all))
}
