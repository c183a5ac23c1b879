package advertise

import (
	"context"
	"slices"
)

// Sight says what a caller's pushes are sure to have been shown. It is a push.Sight.
type Sight struct {
	lister *Lister
	caller *Caller
}

// SightOf returns a caller's Sight.
func (v *Lister) SightOf(c *Caller) Sight { return Sight{v, c} }

// Lists reports whether a ref is listed to everyone, or by the caller's URL.
func (g Sight) Lists(ref string) bool {
	return g.caller.Lists(ref) || !g.lister.stateOf(g.caller.Repo).unlisted.Contains(ref)
}

// Strict is the Lister's, for this caller.
func (g Sight) Strict(ctx context.Context, refs []string) bool {
	return g.lister.Strict(ctx, *g.caller, refs)
}

// ShowsWith reports whether every advertisement that has a ref has its twin too. That goes by no note, since those may have
// changed since the advertisement.
func (g Sight) ShowsWith(ctx context.Context, ref, twin string) bool {
	switch c := *g.caller; {
	case g.lister.Strict(ctx, c, []string{twin}):
		return true
	case ref == c.Repo.Trunk:
		return false // Every push reads it, and is not to read its twin as well.
	}
	return !g.Lists(ref) || g.Lists(twin) // An own or named ref brings any twin, and any other brings one that is listed.
}

// Shows reports whether an advertisement would now have a ref that exists. The small part of a large listing does not
// count, since whether that is shown depends on the node and the moment.
func (g Sight) Shows(ctx context.Context, ref string) bool {
	v, c := g.lister, *g.caller
	if v.Strict(ctx, c, []string{ref}) {
		return true
	}
	seen := &pushNotes{lister: v, caller: c}
	own, _ := v.ownRefsForPush(ctx, seen) // After a failure the push is refused, and can be run again.
	return slices.Contains(append(own, seen.read(ctx).namedForPush(own)...), ref)
}

// Shared reports whether the caller's credential is declared as a fleet's.
func (g Sight) Shared() bool { return g.caller.Who.IsShared() }
