package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/gateway"
)

// readyTrunk readies a branch to become trunk. If this try or an earlier one has created the branch, it returns the note of that.
func (s *server) readyTrunk(ctx context.Context, r request, branch string) (copied *cluster.TrunkCopy, err error) {
	if earlier := r.Repo.TrunkCopy; earlier != nil && earlier.To == branch {
		copied = earlier
	}
	if branch == "" || branch == r.Repo.Trunk {
		return copied, nil
	}
	records, errs := s.ObjectDB.RefDB.ReadAll(ctx, r.Repo.ID, []string{r.Repo.Trunk, branch})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	trunk, successor := records[0], records[1]
	if successor.Exists() {
		if copied != nil && *copied != (cluster.TrunkCopy{From: r.Repo.Trunk, To: branch, Tip: successor.Tip.String()}) {
			copied = nil // It has had a life of its own since.
		}
		_, err = s.ObjectDB.RefDB.Share(ctx, r.Repo.ID, successor.Line.Name)
		return copied, err
	}
	if !trunk.Exists() {
		return nil, nil
	}
	copied = &cluster.TrunkCopy{From: r.Repo.Trunk, To: branch, Tip: trunk.Tip.String()}
	if err := s.noteTrunkCopy(ctx, r, copied); err != nil {
		return nil, err
	}
	return copied, s.Gateway.CopyTrunk(ctx, r.Call, trunk, branch)
}

// countStranded returns how many changes wait for the request's trunk, if another branch is to take its place.
func (s *server) countStranded(ctx context.Context, r request, branch string) (int, error) {
	if branch == "" || branch == r.Repo.Trunk {
		return 0, nil
	}
	changes, err := (&checks.Queue{DB: s.ObjectDB.RefDB, Repo: r.Repo.ID, Branch: r.Repo.Trunk}).Read(ctx)
	return len(slices.DeleteFunc(changes, func(c *checks.Change) bool { return c.Stage != checks.Waiting })), err
}

// refuseToStrand keeps a trunk for which changes wait, since they would land on the old branch alone.
func (s *server) refuseToStrand(ctx context.Context, r request, branch string) error {
	waiting, err := s.countStranded(ctx, r, branch)
	if waiting == 0 {
		return err
	}
	return conflict("changes wait for %s, and would not reach %s; let them land or withdraw them first: coppice queue list %s",
		r.Repo.Trunk, branch, r.Repo.Name)
}

// tellOfStranded is for changes that came in the course of a rename.
func (s *server) tellOfStranded(ctx context.Context, r request, branch string) error {
	if waiting, err := s.countStranded(ctx, r, branch); waiting == 0 && err == nil {
		return nil
	}
	return unfinished("%s is now trunk, but changes may have been queued for %s meanwhile; push them again to the new trunk: "+
		"coppice queue list %s --branch %[2]s", branch, r.Repo.Trunk, r.Repo.Name)
}

func (s *server) noteTrunkCopy(ctx context.Context, r request, copied *cluster.TrunkCopy) error {
	return s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		repo.TrunkCopy = copied
		return nil
	})
}

// checkNewTrunk keeps a change of name from moving a trunk that requires checks to a commit that has not passed them. The
// branch gets trunk's rule before the last look at it, so that no push can slip in between.
func (s *server) checkNewTrunk(ctx context.Context, r request, branch string, copied *cluster.TrunkCopy) error {
	if !isCheckedRename(r.Repo, branch) {
		return nil
	}
	if err := s.lookAtNewTrunk(ctx, r, branch, copied); err != nil {
		return err
	}
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		renamed := *repo
		err := renameTrunk(&renamed, branch)
		repo.Rules = renamed.Rules
		return err
	})
	if err == nil {
		err = s.enforce(ctx)
	}
	if err != nil {
		return err
	}
	return s.lookAtNewTrunk(ctx, r, branch, copied)
}

func isCheckedRename(repo *cluster.Repo, branch string) bool {
	return branch != "" && branch != repo.Trunk && len(repo.RuleFor(repo.Trunk).Checks) > 0
}

// lookAtNewTrunk refuses a branch that is at a commit which has not passed trunk's checks. It changes nothing.
func (s *server) lookAtNewTrunk(ctx context.Context, r request, branch string, copied *cluster.TrunkCopy) error {
	rule, tips := r.Repo.RuleFor(r.Repo.Trunk), s.ObjectDB.RefDB.Tips(ctx, r.Repo.ID, []string{r.Repo.Trunk, branch})
	wasTrunks := tips[1].ID == tips[0].ID || copied != nil && tips[1].ID.String() == copied.Tip
	if err := cmp.Or(tips[0].Err, tips[1].Err); err != nil || wasTrunks {
		return err
	}
	verdict, err := checks.VerdictOn(ctx, s.ObjectDB.RefDB, r.Repo.ID, tips[1].ID, rule.Tests())
	passed := verdict.State == checks.Success && len(rule.Approvals()) == 0
	if passed || err != nil {
		return err
	}
	return conflict("%s cannot become trunk, since it is at a commit that has not been through trunk's checks", branch)
}

// refuseUncheckedTrunk is a first look, before anything is changed. A branch that does not exist will be a copy of trunk.
func (s *server) refuseUncheckedTrunk(ctx context.Context, r request, branch string) error {
	if !isCheckedRename(r.Repo, branch) {
		return nil
	}
	if tip := s.ObjectDB.RefDB.Tips(ctx, r.Repo.ID, []string{branch})[0]; tip.Err != nil || tip.ID.IsZero() {
		return tip.Err
	}
	return s.lookAtNewTrunk(ctx, r, branch, r.Repo.TrunkCopy)
}

// followTrunk gives the new trunk whatever landed on the old one since it was copied.
func (s *server) followTrunk(ctx context.Context, r request, copied *cluster.TrunkCopy) error {
	r.Repo = cmp.Or(s.Catalog.State().RepoByID(r.Repo.ID), r.Repo)
	tips := s.ObjectDB.RefDB.Tips(ctx, r.Repo.ID, []string{copied.From, copied.To})
	former, trunk, err := tips[0].ID, tips[1].ID, cmp.Or(tips[0].Err, tips[1].Err)
	isLevel := former.IsZero() || former == trunk || former.String() == copied.Tip
	hasParted := !isLevel && trunk.String() != copied.Tip
	if err == nil && !isLevel && !hasParted {
		err = s.Gateway.FollowTrunk(ctx, r.Call, protocol.Update{Ref: copied.To, Old: trunk, New: former})
	}
	if err == nil {
		err = s.noteTrunkCopy(ctx, r, nil)
	}
	switch {
	case err != nil:
		return unfinished("%s is now trunk, but may lack the last commits of %s; run the same command again: %v", copied.To, copied.From, err)
	case hasParted:
		return unfinished("%s is now trunk, but may lack the last commits of %s, since both have moved; merge that into it", copied.To, copied.From)
	}
	return nil
}

// renameTrunk adds what trunk's rule forbids to the rule that governs the new trunk. The old rule goes, unless it
// governs other refs too, or says who may push or how.
func renameTrunk(repo *cluster.Repo, trunk string) error {
	if err := protocol.CheckRefName(trunk); err != nil || !cluster.Pattern("refs/heads/*").Match(trunk) {
		return invalid("trunk must be the full name of a branch, such as refs/heads/main")
	}
	former := repo.Trunk
	if repo.HasStandIn() {
		repo.Trunk = cluster.DefaultTrunk // A branch that only stood in has left trunk's rule there.
	}
	repo.TrunkUnsettled = false
	repo.ExtendContentRules(trunk)
	old := repo.RuleFor(repo.Trunk)
	isOwn := old.Refs == cluster.Pattern(repo.Trunk)
	governsBoth := repo.RuleFor(trunk).Refs == old.Refs
	if (isOwn || old.Protects()) && !governsBoth {
		policy := policyOf(repo)
		if isOwn && !old.Gates() {
			policy.Rules = slices.DeleteFunc(policy.Rules, func(rule Rule) bool { return rule.Refs == old.Refs })
		}
		rule := policy.RuleFor(cluster.Pattern(trunk))
		rule.NoForce = rule.NoForce || old.NoForce
		rule.NoDelete = rule.NoDelete || old.NoDelete
		rule.QueueOnly = rule.QueueOnly || old.QueueOnly
		rule.CheckTimeout = cmp.Or(Duration(old.CheckTimeout), rule.CheckTimeout)
		for _, check := range old.Checks {
			check.Reporters = append([]cluster.Pattern{}, check.Reporters...) // Trunk's hold, even if it has none.
			rule.Require(check)
		}
		pushers, some := commonPushers(rule.Pushers, old.Pushers)
		if !some {
			return gateway.Problemf(http.StatusUnprocessableEntity, "%s cannot become trunk, since only %v may push to it and only %v "+
				"to trunk; change one of those rules with `coppice policy set`", trunk, rule.Pushers, old.Pushers)
		}
		rule.Pushers = pushers
		if len(policy.Rules) > maxRules {
			return errTooManyRules
		}
		policy.applyTo(repo)
	}
	repo.Trunk = trunk
	if former == trunk {
		return nil
	}
	return spareFromExpiry(repo, former)
}

// spareFromExpiry keeps a ref that has been trunk, and so could not expire, from the time to live of the rule that now governs it.
func spareFromExpiry(repo *cluster.Repo, ref string) error {
	if rule := repo.RuleFor(ref); rule.TTL == 0 || rule.NoDelete {
		return nil
	}
	policy := policyOf(repo)
	policy.RuleFor(cluster.Pattern(ref)).TTL = 0
	if len(policy.Rules) > maxRules {
		return errTooManyRules
	}
	policy.applyTo(repo)
	return nil
}

// commonPushers returns the patterns of each list that the other covers. It reports whether those allow anyone, as an
// empty list would allow all.
func commonPushers(a, b []cluster.Pattern) (common []cluster.Pattern, some bool) {
	covers := func(list []cluster.Pattern, pushers cluster.Pattern) bool {
		return len(list) == 0 || slices.ContainsFunc(list, func(p cluster.Pattern) bool { return p.Match(string(pushers)) })
	}
	both := slices.Concat(a, b)
	for _, pushers := range both {
		inBoth := covers(a, pushers) && covers(b, pushers)
		if inBoth && !slices.Contains(common, pushers) {
			common = append(common, pushers)
		}
	}
	return common, len(common) > 0 || len(both) == 0
}
