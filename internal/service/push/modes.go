package push

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/refdb"
)

// Import is the part of a Request that brings in another server's history. It waives no rule on content.
type Import struct {
	// Lenient accepts the malformed objects of old histories, so long as Git can read them.
	Lenient bool
	// Mirrors lets trunk be forced away from a tip that Pusher or another such request put there, whatever its rule says, unless
	// there are rules on content.
	Mirrors bool
	// Copies says that no person has chosen the refs, so none that was purged is created. Unlike the others it needs no administrator.
	Copies bool
}

// mayRevivePurged reports whether an update needs refusePurged.
func (p *push) mayRevivePurged(u *update) bool { return p.Copies && u.Old.IsZero() && !u.New.IsZero() }

// refusePurged keeps an import or a mirror from bringing back a ref that was purged here, and that its old server still has.
// A purge that comes later has the update begin again.
func (p *push) refusePurged(ctx context.Context, updates []*update) {
	creations := slices.DeleteFunc(unfinished(updates), func(u *update) bool { return !p.mayRevivePurged(u) || u.current.Exists() })
	refs := make([]string, len(creations))
	for i, u := range creations {
		refs[i] = u.Ref
	}
	notes, errs := p.store.RefDB.ReadPurges(ctx, p.Repo.ID, refs)
	for i, u := range creations {
		if errs[i] != nil {
			u.finish(errs[i])
		} else if notes[i].Kind != refdb.Absent {
			u.finish(refuse(Policy, "it was purged here, so no import or mirror brings it back; delete it on the old server, "+
				"or push it here with plain Git if you want it"))
		}
	}
}

// MirrorMark is the Options of a request that Mirrors or is Lenient. No other can have it, since it has no dot.
const MirrorMark = "mirror"

// forbidsForce goes by the mark or the token of trunk's last update, since any writer can push under a mirror's user name.
// A rule on content keeps trunk's protection in force, since an old record of such a trunk excuses its commits (readTrunk).
func (p *push) forbidsForce(rule cluster.Rule, u *update) bool {
	canRefuse := func(rule cluster.ContentRule) bool { return !rule.LogOnly }
	if !p.Mirrors || u.Ref != p.Repo.Trunk || slices.ContainsFunc(p.Repo.ContentRules, canRefuse) {
		return rule.NoForce
	}
	isOwnTip := refdb.HasMark(u.current.Options, MirrorMark) || strings.HasPrefix(u.current.Pusher, author(p.Pusher, ""))
	return rule.NoForce && !isOwnTip
}

// Undo is the part of a Request that puts back an earlier tip.
type Undo struct {
	// Restore is as in a refdb.Update.
	Restore bool
	// Deleted, if not nil, is the pin of the deletion that a restore undoes. The ref gets its owners back.
	Deleted *refdb.Record
}

// Rename is the part of a Request that gives a history another name. It brings nothing new, so no rule on content binds it.
type Rename struct {
	// Renamed, if not nil, is the trunk of which the ref is a copy. The ref begins with its owners, and so has its creator.
	Renamed *refdb.Record
	// FollowsTrunk says that the new tip is the former trunk's, and so has passed whatever gates that branch.
	FollowsTrunk bool
	// SetsAside says that the ref is a copy of one whose name clashes with another's.
	SetsAside bool
}

func (r *Rename) renames() bool { return r.Renamed != nil || r.FollowsTrunk || r.SetsAside }
