package advertise

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/owners"
)

// HEAD is always trunk. So when the branch that stands in for trunk is deleted, another must become trunk. A credential that is
// limited to some refs may not choose that one, and a ref's record does not say whether its pusher was so limited. So the candidates
// are kept, as the names of a user that cannot exist: the latest listed branches that other credentials have created.
const (
	standInCandidates = "\nstand-ins"
	// deletedStandIns has each one's name and last tip, which tell a restore from a new branch of the same name.
	deletedStandIns = "\ndeleted stand-ins"
	maxStandIns     = 32
)

func refAt(ref string, tip object.ID) string { return ref + " " + tip.String() }

// ofListedBranches returns those of some updates.
func (v *Lister) ofListedBranches(c Caller, updates []protocol.Update) []protocol.Update {
	s := v.stateOf(c.Repo)
	return slices.DeleteFunc(slices.Clone(updates), func(u protocol.Update) bool {
		return !strings.HasPrefix(u.Ref, branches) || s.unlisted.Contains(u.Ref)
	})
}

// NoteStandIns is told of every update to a repository whose trunk no one has chosen. No request fails for that.
func (v *Lister) NoteStandIns(ctx context.Context, c Caller, updates []protocol.Update) {
	var created, unfit []string
	for _, u := range v.ofListedBranches(c, updates) {
		switch {
		case u.New.IsZero():
			if unfit = append(unfit, u.Ref); u.Ref == c.Repo.Trunk {
				_ = v.keepLatest(ctx, owners.Namer{Repo: c.Repo.ID, User: deletedStandIns}, []string{refAt(u.Ref, u.Old)}, maxStandIns)
			}
		case !u.Old.IsZero():
		case len(c.Who.Refs) == 0:
			created = append(created, u.Ref)
		case c.Repo.HasStandIn():
			unfit = append(unfit, u.Ref) // A candidate of this name may have expired.
		}
	}
	if len(unfit) > 0 {
		noted := v.notedStandIns(ctx, c.Repo, standInCandidates, maxNames)
		_ = v.names.Forget(ctx, slices.DeleteFunc(noted, func(n owners.Name) bool { return !slices.Contains(unfit, n.Ref) }))
	}
	v.addStandIns(ctx, c.Repo, created)
}

func (v *Lister) addStandIns(ctx context.Context, repo *cluster.Repo, refs []string) {
	if len(refs) > 0 {
		_ = v.keepLatest(ctx, owners.Namer{Repo: repo.ID, User: standInCandidates}, refs[:min(len(refs), maxStandIns)], maxStandIns)
	}
}

// notedStandIns returns the latest of a set, if that can be read.
func (v *Lister) notedStandIns(ctx context.Context, repo *cluster.Repo, set string, most int) []owners.Name {
	found, _ := v.names.Recall(ctx, owners.NameQuery{Namer: owners.Namer{Repo: repo.ID, User: set}, Own: most})
	return found.Names
}

// RestoreStandIns makes candidates of those that a backup from before format 5 has saved. Later ones have them among their names.
func (v *Lister) RestoreStandIns(ctx context.Context, repo *cluster.Repo) {
	v.addStandIns(ctx, repo, repo.SavedStandIns)
}

// NextStandIn is told of a caller's updates to a repository whose trunk only stands in. It returns the branch that should do so
// instead, or "".
func (v *Lister) NextStandIn(ctx context.Context, c Caller, updates []protocol.Update) string {
	var candidates []string
	var deletesTrunk bool
	for _, u := range v.ofListedBranches(c, updates) {
		remakesFormer := u.Old.IsZero() && u.Ref != c.Repo.Trunk && c.Repo.HasBeenTrunk(u.Ref)
		switch {
		case u.New.IsZero():
			deletesTrunk = deletesTrunk || u.Ref == c.Repo.Trunk
		case len(c.Who.Refs) > 0:
		case remakesFormer && hasName(v.notedStandIns(ctx, c.Repo, deletedStandIns, maxStandIns), refAt(u.Ref, u.New)):
			return u.Ref
		case len(candidates) < maxStandIns:
			candidates = append(candidates, u.Ref)
		}
	}
	if !deletesTrunk && len(candidates) == 0 || !c.Repo.MayReplaceStandIn() {
		return ""
	}
	s := v.stateOf(c.Repo)
	if trunk, err := v.tips(ctx, s.ID, []string{c.Repo.Trunk}); err != nil || !absent(trunk[0]) {
		return ""
	}
	if len(candidates) == 0 {
		candidates = namedRefs(v.notedStandIns(ctx, c.Repo, standInCandidates, maxStandIns)) // Any of them will do.
	}
	tips, _ := v.tips(ctx, s.ID, slices.DeleteFunc(candidates, s.unlisted.Contains)) // So will any that can be read.
	if tips = existing(tips); len(tips) > 0 {
		return tips[0].Ref
	}
	return ""
}
