package advertise

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/store/index"
)

// HEAD is always trunk. So when the branch that stands in for trunk is deleted, another must become trunk. A credential that is
// limited to some refs may not choose that one, and a ref's record does not say whether its pusher was so limited. The index
// therefore keeps the candidates: the latest listed branches that other credentials have created. If it loses them, the next push supplies one.

// NextStandIn is told of a caller's updates to a repository whose trunk only stands in. It returns the branch that should do so
// instead, or "".
func (v *Lister) NextStandIn(ctx context.Context, c Caller, updates []protocol.Update) string {
	s := v.stateOf(c.Repo)
	key := index.Key{Kind: index.KindHint, Repo: s.ID, Name: "\nstand-ins" + index.TagEnd}
	var notes []index.Entry
	var candidates []string
	var restored string
	var deletesTrunk bool
	for _, u := range updates {
		if !strings.HasPrefix(u.Ref, branches) || s.unlisted.Contains(u.Ref) {
			continue
		}
		note := index.Entry{Key: key, Member: u.Ref, Removed: u.New.IsZero(), Stamp: clock.Now(), Consistency: index.UrgentHint}
		switch {
		case note.Removed:
			notes, deletesTrunk = append(notes, note), deletesTrunk || u.Ref == c.Repo.Trunk
		case len(c.Who.Refs) > 0 || len(candidates) == index.MaxHints:
		case !u.Old.IsZero():
			candidates = append(candidates, u.Ref)
		default:
			notes, candidates = append(notes, note), append(candidates, u.Ref)
			if u.Ref != c.Repo.Trunk && c.Repo.HasBeenTrunk(u.Ref) {
				restored = u.Ref
			}
		}
	}
	if len(notes) > 0 {
		_ = v.index.Put(ctx, notes...) // No request fails for a hint.
	}
	if mayChoose := deletesTrunk || len(candidates) > 0; restored != "" || !mayChoose {
		return restored
	}
	if trunk, err := v.tips(ctx, s.ID, []string{c.Repo.Trunk}); err != nil || !absent(trunk[0]) {
		return ""
	}
	if len(candidates) == 0 {
		noted, _ := v.index.GetTagged(ctx, index.FromAll, index.MaxHints, key) // Any of them will do.
		for _, e := range noted {
			candidates = append(candidates, e.Member)
		}
	}
	tips, _ := v.tips(ctx, s.ID, slices.DeleteFunc(candidates, s.unlisted.Contains)) // So will any that can be read.
	if tips = existing(tips); len(tips) > 0 {
		return tips[0].Ref
	}
	return ""
}
