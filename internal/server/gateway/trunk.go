package gateway

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/mergequeue"
	"coppice.dev/coppice/internal/service/push"
	"coppice.dev/coppice/internal/support/timeouts"
)

// settleTrunk follows a push to a repository whose trunk no one has chosen, and returns what to tell the pusher.
// The push stands whatever happens here.
func (g *Gateway) settleTrunk(ctx context.Context, c *Call, results []push.Result) string {
	var pushed []string
	for _, r := range results {
		if r.Err != nil {
			continue
		}
		movedBranch := !r.New.IsZero() && strings.HasPrefix(r.Ref, "refs/heads/")
		if target, landing := mergequeue.Target(r.Ref); landing && c.Repo.MeantAsTrunk(target) {
			pushed = append(pushed, target)
		} else if movedBranch && mayChoose(c, c.Repo, r.Ref) {
			pushed = append(pushed, r.Ref)
		}
	}
	updates := updatesMade(results)
	g.Lister.NoteStandIns(ctx, c.Caller, updates)
	branch := c.Repo.TrunkAmong(pushed)
	replaces := branch == "" && c.Repo.MayReplaceStandIn()
	if replaces {
		branch = g.Lister.NextStandIn(ctx, c.Caller, updates)
	}
	deletesTrunk := slices.ContainsFunc(updates, func(u protocol.Update) bool { return u.Ref == c.Repo.Trunk && u.New.IsZero() })
	if branch == "" {
		if deletesTrunk && c.Repo.HasStandIn() {
			return fmt.Sprintf("Clones now have nothing to check out. Push main or master, or choose a trunk:\n"+
				"  coppice repo rename-trunk %s BRANCH\n", c.Repo.Name)
		}
		return ""
	}
	err := g.takeTrunk(ctx, c, branch, succession{replaces, deletesTrunk})
	name, repo := strings.TrimPrefix(branch, "refs/heads/"), g.Catalog.State().RepoByID(c.Repo.ID)
	switch {
	case branch == c.Repo.Trunk, repo == nil:
		return ""
	case repo.Trunk == branch && repo.HasStandIn():
		return fmt.Sprintf("Clones check out %s until a branch such as main or master is pushed. To keep it as trunk, and protect it:\n"+
			"  coppice repo rename-trunk %s %[1]s\n", name, repo.Name)
	case repo.Trunk == branch:
		return fmt.Sprintf("%s is now the trunk of %s.\n", name, repo.Name)
	case err != nil:
		return fmt.Sprintf("Clones may have nothing to check out yet. If %s is to be trunk:\n  coppice repo rename-trunk %s %[1]s\n", name, repo.Name)
	}
	return ""
}

// mayChoose lets only a credential that may push to every ref make another branch trunk.
func mayChoose(c *Call, repo *cluster.Repo, branch string) bool {
	return mayChooseAny(c) || repo.MeantAsTrunk(branch)
}

func mayChooseAny(c *Call) bool { return len(c.Who.Refs) == 0 }

// succession is how a push comes to change trunk.
type succession struct {
	// replaces says that the branch is from NextStandIn.
	replaces     bool
	deletesTrunk bool
}

// takeTrunk makes a branch trunk, unless another has got there first. The catalog decides between rivals.
func (g *Gateway) takeTrunk(ctx context.Context, c *Call, branch string, how succession) error {
	if g.Catalog.IsAway(ctx) {
		return catalog.ErrUnavailable // A later push chooses.
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.CatalogChange)
	defer cancel()
	hadCommits := how.deletesTrunk
	if branch != c.Repo.Trunk {
		trunk, err := g.RefDB.Read(ctx, c.Repo.ID, c.Repo.Trunk)
		if isTaken := err == nil && trunk.Exists() && !c.Repo.HasStandIn(); isTaken {
			return g.takeTrunk(ctx, c, c.Repo.Trunk, succession{}) // The API or the merge queue made it.
		}
		if err == nil {
			hadCommits = hadCommits || trunk.Exists()
			err = g.shareLine(ctx, c.Repo.ID, branch)
		}
		if err != nil {
			return err
		}
	}
	var moves bool
	err := g.Catalog.Update(catalog.OnBehalfOf(ctx, c.Who.Issue()), func(state *cluster.State) error {
		repo := state.RepoByID(c.Repo.ID)
		if !repo.Served() {
			return nil
		}
		holds := mayChoose(c, repo, branch) && repo.TrunkAmong([]string{branch}) != ""
		if how.replaces {
			holds = repo.Trunk == c.Repo.Trunk && repo.MayReplaceStandIn()
		}
		if !holds {
			return nil
		}
		moves = branch != repo.Trunk
		// Events are compared with the trunk of their time. If there was none, the branch counts as trunk from its first push.
		if hadTrunk := hadCommits || repo.Trunk != c.Repo.Trunk; moves && hadTrunk {
			repo.EndTrunkTerm(clock.Now())
		}
		return repo.TakeTrunk(branch)
	})
	if err != nil || !moves {
		return err
	}
	return g.RefDB.Enforce(ctx, g.Catalog.State().Revision)
}

// shareLine lets other refs borrow from a branch, as they do from trunk.
func (g *Gateway) shareLine(ctx context.Context, repo cluster.RepoID, branch string) error {
	record, err := g.RefDB.Read(ctx, repo, branch)
	if err == nil && record.Exists() {
		_, err = g.RefDB.Share(ctx, repo, record.Line.Name)
	}
	return err
}
