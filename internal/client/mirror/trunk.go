package mirror

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/client/importer"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/server/api"
)

// replacesTrunk reports whether trunk is among some deletions, and the other server's default branch can take its place.
func (r *round) replacesTrunk(deletions []protocol.Update) bool {
	isDeleted := slices.ContainsFunc(deletions, func(u protocol.Update) bool { return u.Ref == r.target.Trunk })
	isHeld := slices.ContainsFunc(r.report.Held, func(h Held) bool { return h.Ref == r.head })
	hasSuccessor := !r.there[r.head].IsZero() && !isHeld
	return isDeleted && hasSuccessor
}

// makeTrunk only tells of a failure, since the rule of the present trunk then refuses its deletion.
func (r *round) makeTrunk(ctx context.Context, branch string) {
	if err := r.Client.Do(ctx, http.MethodPut, api.RepoPath(r.Repo, ""), api.Repo{Trunk: branch}, &api.Repo{}); err != nil {
		r.progress.Tell(fmt.Sprintf("%s could not be made trunk: %v", branch, err))
		return
	}
	r.target.Trunk = branch
	r.progress.Tell(branch + " is now trunk")
}

// moveTrunkAside makes a third branch trunk while x gives way to x/y, and adds it to the round's last deletions. It is the mirror's,
// and absent there, so the next round would also finish the move.
func (r *round) moveTrunkAside(ctx context.Context, deletions []protocol.Update) ([]protocol.Update, error) {
	aside, tip := "refs/heads/"+r.remote.user(defaultUser)+"-trunk", r.there[r.head]
	if r.here[aside] != tip {
		update := []protocol.Update{{Ref: aside, Old: r.here[aside], New: tip}}
		known := map[string]object.ID{r.target.Trunk: r.here[r.target.Trunk]}
		if rejected, err := importer.Send(ctx, r.cache.Source, r.target, update, known, r.progress); err != nil || len(rejected) > 0 {
			return deletions, err
		}
	}
	r.makeTrunk(ctx, aside)
	others := slices.DeleteFunc(slices.Clone(deletions), func(u protocol.Update) bool { return u.Ref == aside })
	r.here[aside] = tip
	r.report.Behind += len(others) + 1 - len(deletions)
	return append(others, protocol.Update{Ref: aside, Old: tip}), nil
}
