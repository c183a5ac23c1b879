package push

import (
	"context"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/repo/refdb"
)

// ErrTwinUnlisted refuses an update whose ref has a Twin that the caller was not shown.
var ErrTwinUnlisted = &Refusal{Unlisted, "this name is also that of a tag or a branch that was not listed to you, which you may have meant; " +
	"it is listed from now on, so run the command again, with the ref's full name if Git asks for it"}

// maxNamedRefs is as many as a user may spell out. A push of more comes from a glob, which gives full names.
const maxNamedRefs = 16

// Twin returns the tag with a branch's name, or the branch with a tag's, or else "". The two share a slot, unless they are named HEAD.
func Twin(ref string) string {
	if ref == headsPrefix+"HEAD" || ref == tagsPrefix+"HEAD" {
		return ""
	}
	if name, ok := strings.CutPrefix(ref, headsPrefix); ok {
		return tagsPrefix + name
	}
	if name, ok := strings.CutPrefix(ref, tagsPrefix); ok {
		return headsPrefix + name
	}
	return ""
}

// guardTwin keeps a push from taking one ref for another. Git resolves "--delete v1.0" against what it was shown, and
// stops if that has both a branch and a tag. It sends only the result. So an update that discards a tip is refused if its
// ref has a twin that was not shown. So is a new branch, which is what Git makes of "HEAD:v1.0" if it does not see the tag.
func (p *push) guardTwin(change *refdb.Update, u *update) {
	twin := Twin(u.Ref)
	isTag := strings.HasPrefix(u.Ref, tagsPrefix)
	doubtful := u.New.IsZero() || change.Forced || isTag
	if !u.current.Exists() {
		doubtful = !isTag && len(p.Commands) <= maxNamedRefs
	}
	if p.Shown == nil || twin == "" || twin == p.Repo.Trunk || !doubtful || u.New == u.current.Tip {
		return
	}
	change.Twin = twin
	change.MeetTwin = func(ctx context.Context) error {
		if !u.current.Exists() {
			if refused, _ := change.Namesakes(); slices.Contains(refused, twin) {
				return &refdb.NamesakeError{With: twin}
			}
		}
		if p.Shown(ctx, twin) {
			return nil
		}
		return ErrTwinUnlisted
	}
}
