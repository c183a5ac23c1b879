package push

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/namesake"
	"coppice.dev/coppice/internal/repo/refdb"
)

// ErrTwinUnlisted refuses a push that makes a branch beside a tag that the caller was not shown.
var ErrTwinUnlisted = &Refusal{Unlisted, "this name is also that of a tag that was not listed to you, which you may have meant; " +
	"it is listed from now on, so run the command again, with the ref's full name if Git asks for it"}

// maxNamedRefs is as many as a user may spell out. A push of more comes from a glob, which gives full names.
const maxNamedRefs = 16

// guardTwin keeps a push from taking one ref for another. Git resolves "--delete v1.0" against what it was shown, and
// stops if that has both a branch and a tag. It sends only the result. So an update that discards a tip is refused if its
// ref has a twin that may not have been shown with it. So is a new branch, which is what Git makes of "HEAD:v1.0" if it does not see the tag.
func (p *push) guardTwin(change *refdb.Update, u *update) {
	twin := namesake.Twin(u.Ref)
	isTag := strings.HasPrefix(u.Ref, tagsPrefix)
	doubtful := u.New.IsZero() || change.Forced || isTag
	if !u.current.Exists() {
		doubtful = !isTag && len(p.Commands) <= maxNamedRefs
	}
	fromGit := p.Visibility != nil || p.forwarded != nil && p.forwarded.fromGit
	hideable := fromGit && twin != "" && twin != p.Repo.Trunk
	if !hideable || !doubtful {
		return
	}
	change.Twin = twin
	change.MeetTwin = func(ctx context.Context) error {
		if p.Visibility == nil {
			return errAgain
		}
		if u.current.Exists() {
			if p.Visibility.ShowsWith(ctx, u.Ref, twin) || p.names(twin) {
				return nil
			}
			return refuse(Policy, "a branch and a tag both have this name, and Git may have been shown only this one; "+
				"push to the URL %s, which shows both", cluster.BranchPath(p.Repo.Name, u.Ref))
		}
		if slices.Contains(change.Namesakes().MustBeAbsent, twin) {
			return &refdb.NamesakeError{With: twin}
		}
		if p.names(twin) || p.Visibility.Shows(ctx, twin) {
			return nil
		}
		return ErrTwinUnlisted
	}
}

// names reports whether one of the push's commands is for a ref.
func (p *push) names(ref string) bool {
	_, found := slices.BinarySearch(p.namedRefs(), ref)
	return found
}

// namedRefs returns the refs of the commands, in name order.
func (p *push) namedRefs() []string {
	p.sortedRefs.Do(func() {
		for _, command := range p.Commands {
			p.refs = append(p.refs, command.Ref)
		}
		slices.Sort(p.refs)
	})
	return p.refs
}
