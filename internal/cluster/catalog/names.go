package catalog

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/background"
	"coppice.dev/coppice/internal/support/wait"
)

// maxClashes is how many the State lists at a time (I7).
const maxClashes = 16

// repairNames has the names of every repository's refs repaired after each recovery of a shard.
func (c *controller) repairNames(ctx context.Context) {
	repaired := map[cluster.RepoID]cluster.Epoch{}
	for pause := controlEvery; wait.For(ctx, pause); {
		began, state := time.Now(), c.State()
		if state.NamesMayClash() {
			left, err := c.repairRepos(ctx, state, repaired)
			if err == nil {
				err = c.Update(ctx, func(s *cluster.State) error {
					s.MarkersRestored, s.Clashes = max(s.MarkersRestored, state.Recovered), left[:min(len(left), maxClashes)]
					return nil
				})
			}
			background.Note(ctx, "repair_names", err)
		}
		pause = max(controlEvery, time.Since(began)) // A pair may wait long for the operator, and each look is a scan.
	}
}

// repairRepos goes on past a repository that fails. It notes in repaired the recovery for which each is done, so that
// the others are not scanned again while one waits.
func (c *controller) repairRepos(
	ctx context.Context, state *cluster.State, repaired map[cluster.RepoID]cluster.Epoch,
) (left []cluster.Clash, failure error) {
	for repo := range state.Repos.All() {
		if repaired[repo.ID] == state.Recovered || repo.Is(cluster.Purging) {
			continue
		}
		switch clashes, err := c.storage.RepairNames(ctx, repo); {
		case err != nil:
			failure = fmt.Errorf("%s: %w", repo.Name, err)
		case len(clashes) > 0:
			left = append(left, clashes...)
		default:
			repaired[repo.ID] = state.Recovered
		}
	}
	return left, failure
}

// checkNames requires every repository to be one that Git can clone.
func (s *Status) checkNames(state *cluster.State) {
	if state.MarkersRestored < state.Recovered {
		s.note(Repairing, "The names of refs are being checked after a recovery. A clone that meets both x and x/y is told to try again.")
	}
	for _, c := range state.Clashes {
		s.notePrivately(Degraded, "%s cannot be cloned, since a recovery has left both %s and %s, and neither can be renamed (%s). "+
			"Delete one, if need be after lifting its protection: `coppice ref delete %[1]s %[5]s %[6]s`.", c.Repo, c.With, c.Ref, c.Why, shellWord(c.Ref), c.Tip)
	}
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// shellWord quotes a name that any pusher may have chosen, for a command that an operator will paste.
func shellWord(name string) string {
	if plainWord.MatchString(name) {
		return name
	}
	return "'" + strings.ReplaceAll(name, "'", `'\''`) + "'"
}
