package advertise

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/index"
)

// HEAD is always trunk. So when the branch that stands in for trunk is deleted, another must become trunk. A credential that is
// limited to some refs may not choose that one, and a ref's record does not say whether its pusher was so limited. The index
// therefore keeps the candidates: the latest listed branches that other credentials have created. If it loses them, the next push supplies one.

// These name sets in the index.
const (
	standInCandidates = "\nstand-ins"
	// deletedStandIns has each one's name and last tip, which tell a restore from a new branch of the same name.
	deletedStandIns = "\ndeleted stand-ins"
)

// maxStandIns is how many of a set are read.
const maxStandIns = 32

func standInKey(c Caller, set string) index.Key {
	return index.Key{Kind: index.KindHint, Repo: c.Repo.ID, Name: set + index.TagEnd}
}

func refAt(ref string, tip object.ID) string { return ref + " " + tip.String() }

// ofListedBranches returns those of some updates.
func (v *Lister) ofListedBranches(c Caller, updates []protocol.Update) []protocol.Update {
	s := v.stateOf(c.Repo)
	return slices.DeleteFunc(slices.Clone(updates), func(u protocol.Update) bool {
		return !strings.HasPrefix(u.Ref, branches) || s.unlisted.Contains(u.Ref)
	})
}

// NoteStandIns is told of every update to a repository whose trunk no one has chosen.
func (v *Lister) NoteStandIns(ctx context.Context, c Caller, updates []protocol.Update) {
	var notes []index.Entry
	note := func(set, member string, removed bool) {
		notes = append(notes, index.Entry{Key: standInKey(c, set), Member: member, Removed: removed, Stamp: clock.Now(), Consistency: index.UrgentHint})
	}
	var created int
	for _, u := range v.ofListedBranches(c, updates) {
		switch {
		case u.New.IsZero():
			note(standInCandidates, u.Ref, true)
			if u.Ref == c.Repo.Trunk {
				note(deletedStandIns, refAt(u.Ref, u.Old), false)
			}
		case !u.Old.IsZero():
		case len(c.Who.Refs) > 0:
			if c.Repo.HasStandIn() {
				note(standInCandidates, u.Ref, true) // A candidate of this name may have expired.
			}
		case created < maxStandIns:
			note(standInCandidates, u.Ref, false)
			created++
		}
	}
	if len(notes) > 0 {
		_ = v.index.Put(ctx, notes...) // No request fails for a hint.
	}
}

// notedStandIns returns as much of a set as can be read.
func (v *Lister) notedStandIns(ctx context.Context, c Caller, set string) (members []string) {
	noted, _ := v.index.GetTagged(ctx, index.FromAll, maxStandIns, standInKey(c, set))
	for _, e := range noted {
		members = append(members, e.Member)
	}
	return members
}

// StandIns returns the candidates, for a backup.
func (v *Lister) StandIns(ctx context.Context, repo *cluster.Repo) []string {
	return v.notedStandIns(ctx, Caller{Repo: repo}, standInCandidates)
}

// RestoreStandIns makes candidates of those that a backup has saved.
func (v *Lister) RestoreStandIns(ctx context.Context, repo *cluster.Repo) {
	var notes []index.Entry
	for _, branch := range repo.SavedStandIns {
		key := standInKey(Caller{Repo: repo}, standInCandidates)
		notes = append(notes, index.Entry{Key: key, Member: branch, Stamp: clock.Now(), Consistency: index.UrgentHint})
	}
	_ = v.index.Put(ctx, notes...) // No request fails for a hint.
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
		case remakesFormer && slices.Contains(v.notedStandIns(ctx, c, deletedStandIns), refAt(u.Ref, u.New)):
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
		candidates = v.notedStandIns(ctx, c, standInCandidates) // Any of them will do.
	}
	tips, _ := v.tips(ctx, s.ID, slices.DeleteFunc(candidates, s.unlisted.Contains)) // So will any that can be read.
	if tips = existing(tips); len(tips) > 0 {
		return tips[0].Ref
	}
	return ""
}
