package api

import (
	"cmp"
	"context"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/store/refstore"
	"coppice.dev/coppice/internal/support/timeouts"
)

// refuseUnjudgedTrunk keeps a rename from giving trunk commits that its rules on content have never bound. The branch gets those
// rules before the last look at it, so that no push can slip in between.
func (s *server) refuseUnjudgedTrunk(ctx context.Context, r request, branch string) error {
	guarded := r.Repo.Trunk
	if r.Repo.HasStandIn() {
		guarded = cluster.DefaultTrunk
	}
	if branch == "" || len(r.Repo.ContentRules) == 0 {
		return nil
	}
	if err := s.lookForUnjudged(ctx, r.Repo, branch, guarded); err != nil || !r.Repo.EscapesRules(branch, guarded) {
		return err
	}
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		extended := *repo
		extended.Trunk = guarded
		extended.ExtendContentRules(branch)
		repo.ContentRules = extended.ContentRules
		return nil
	})
	if err != nil {
		return err
	}
	if err = s.enforce(ctx); err == nil {
		err = s.lookForUnjudged(ctx, r.Repo, branch, guarded)
	}
	if err != nil { // A repeat would take the branch for one that the rules have always bound.
		_ = s.editRepo(context.WithoutCancel(ctx), r, func(_ *cluster.State, repo *cluster.Repo) error {
			repo.ContentRules = asBefore(repo.ContentRules, r.Repo.ContentRules)
			return nil
		})
	}
	return err
}

// asBefore returns some rules with the refs that they had earlier, but for those that have since been replaced.
func asBefore(rules, earlier []cluster.ContentRule) []cluster.ContentRule {
	rules = slices.Clone(rules)
	for i, rule := range rules {
		if at := slices.IndexFunc(earlier, func(was cluster.ContentRule) bool { return was.ID == rule.ID }); at >= 0 {
			rules[i] = earlier[at]
		}
	}
	return rules
}

// lookForUnjudged fails if the new trunk would come from a ref that escapes the rules of a guarded one, and has a commit which that lacks.
func (s *server) lookForUnjudged(ctx context.Context, repo *cluster.Repo, branch, guarded string) error {
	records, errs := s.ObjectDB.RefDB.ReadAll(ctx, repo.ID, []string{guarded, branch, repo.Trunk})
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	judged, source := records[0], records[1]
	if !source.Exists() { // The rename will copy trunk.
		source = records[2]
	}
	if !source.Exists() || !repo.EscapesRules(source.Ref(), guarded) {
		return nil
	}
	if judged.Exists() {
		reader := s.ObjectDB.NewReader(repo)
		tip, err := reader.TipRoot(ctx, judged)
		if err != nil {
			return err
		}
		other, err := reader.TipRoot(ctx, source)
		if err != nil {
			return err
		}
		if has, err := tip.Reaches(ctx, other); has || err != nil {
			return err
		}
	}
	return conflict("%s cannot become trunk, since %s has commits that the rules for %s have not judged; push or merge them into that first",
		branch, source.Ref(), guarded)
}

// renewTrunksCopy comes before trunk may be protected again, since a force-push may have failed to write its standby copy.
// If a shard is down, the change of policy goes on, and says that it must be run again.
func (s *server) renewTrunksCopy(ctx context.Context, repo *cluster.Repo) {
	if len(repo.ContentRules) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeouts.Probe)
	defer cancel()
	_ = s.ObjectDB.RefDB.RenewCopies(ctx, []refstore.Key{{Kind: refstore.KindRef, Repo: repo.ID, Name: repo.Trunk}}, refstore.Fence{})
}
