package advertise

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/repo/refdb"
)

// The URL for one branch is an exact Git repository of three refs at most: trunk, the branch, and the tag of its name.
// Every caller is shown those alike, in a push and in a fetch, whatever the policy unlists. They lie in two slots.

// branchRefs are in name order.
func (c Caller) branchRefs() []string {
	refs := []string{c.Repo.Trunk, branches + c.Branch, tags + c.Branch}
	slices.Sort(refs)
	return slices.Compact(refs)
}

// branchForFetch reads only the refs that have one of the prefixes, so a fetch by name does without trunk's shard.
func (v *Lister) branchForFetch(ctx context.Context, c Caller, prefixes []string, hooks FetchHooks) (FetchListing, error) {
	asked := func(name string) bool { return len(prefixes) == 0 || hasAnyPrefix(name, prefixes) }
	isHead := func(ref string) bool { return ref == c.Repo.Trunk && asked(head) }
	refs := slices.DeleteFunc(c.branchRefs(), func(ref string) bool { return !asked(ref) && !isHead(ref) })
	tips, err := v.readNamed(ctx, c, hooks, branches+c.Branch, refs)
	if err != nil {
		return FetchListing{}, err
	}
	var answer FetchListing
	if at := slices.IndexFunc(tips, func(tip refdb.Tip) bool { return isHead(tip.Ref) }); at >= 0 {
		answer.Head = new(tips[at])
	}
	tips = slices.DeleteFunc(existing(tips), func(tip refdb.Tip) bool { return !asked(tip.Ref) })
	answer.Runs = v.merged(ctx, c.Repo.ID, interleave(nil, tips), nil)
	return answer, nil
}

// branchForPush does without trunk's shard, as any push does, and waits for the branch's.
func (v *Lister) branchForPush(ctx context.Context, s *repoState, c Caller) ([]refdb.Tip, error) {
	tips, err := v.tips(ctx, s.ID, c.branchRefs())
	if slices.ContainsFunc(tips, func(tip refdb.Tip) bool { return tip.Err != nil && tip.Ref != c.Repo.Trunk }) {
		tips, err = v.neededTips(ctx, s.ID, c.branchRefs())
	}
	return s.showable(tips, nil), err
}

func (v *Lister) branchTags(ctx context.Context, c Caller) ([]refdb.Tip, error) {
	tips, err := v.neededTips(ctx, c.Repo.ID, []string{tags + c.Branch})
	return slices.DeleteFunc(tips, func(tip refdb.Tip) bool { return tip.Peeled.IsZero() }), err
}
