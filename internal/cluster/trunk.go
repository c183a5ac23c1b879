package cluster

import (
	"slices"
	"time"
)

// A repository that is created with no word on its trunk takes that from its first pushes, so that a clone has something to
// check out. A branch with one of the usual names becomes trunk for good. Any other may be a topic that merely came first. So it
// only stands in, without trunk's rule, until one with a usual name is pushed. The outcome then does not depend on which of a
// topic and a trunk won a race.

// usualTrunks are in order of preference.
var usualTrunks = []string{DefaultTrunk, "refs/heads/master", "refs/heads/trunk", "refs/heads/develop"}

// HasStandIn reports whether trunk is a branch that only stands in. One that has been given a rule of its own stays,
// since an administrator has treated it as trunk. What a successor had beforehand is no sign of that.
func (r *Repo) HasStandIn() bool {
	if !r.TrunkUnsettled || r.Trunk == DefaultTrunk {
		return false
	}
	rule, had := r.RuleFor(r.Trunk), r.StandInRule
	wasNamed := rule.Refs == Pattern(r.Trunk) && had.Refs != rule.Refs
	wasGated := rule.Gates() && !had.Gates()
	return !wasNamed && !wasGated
}

// MeantAsTrunk reports whether a branch is trunk, or is the default one, for which another only stands in.
func (r *Repo) MeantAsTrunk(branch string) bool {
	return branch == r.Trunk || branch == DefaultTrunk && r.HasStandIn()
}

// TrunkAmong returns the one of some pushed branches that is to be trunk, or "". The caller must know that DefaultTrunk, if it is
// trunk now, is among them or does not exist.
func (r *Repo) TrunkAmong(pushed []string) string {
	if !r.TrunkUnsettled {
		return ""
	}
	// A rule that says who may push to trunk, how, or what, is not to be got round by making another branch trunk.
	pushed = slices.DeleteFunc(slices.Clone(pushed), func(branch string) bool { return r.EscapesRules(branch, DefaultTrunk) })
	isUnclaimed := r.Trunk == DefaultTrunk && !r.RuleFor(DefaultTrunk).Gates()
	for _, usual := range usualTrunks {
		mayBe := usual == r.Trunk || isUnclaimed || r.HasStandIn()
		if mayBe && slices.Contains(pushed, usual) {
			return usual
		}
	}
	if isUnclaimed && len(pushed) > 0 {
		return pushed[0]
	}
	return ""
}

// AwaitedTrunks returns the usual names that a push would make trunk in place of an unborn DefaultTrunk, in order of preference.
func (r *Repo) AwaitedTrunks() []string {
	if r.Trunk != DefaultTrunk {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(usualTrunks[1:]), func(other string) bool { return r.TrunkAmong([]string{other}) == "" })
}

// MayReplaceStandIn reports whether one stand-in may follow another. Half of the room for former trunks is kept for administrators.
func (r *Repo) MayReplaceStandIn() bool {
	hasRoom := len(r.FormerTrunks) < maxFormerTrunks/2 || slices.Contains(r.FormerTrunks, r.Trunk)
	return r.HasStandIn() && hasRoom
}

// TakeTrunk edits a draft, so that a branch is trunk. DefaultTrunk keeps its rule, since it may merely come second.
func (r *Repo) TakeTrunk(branch string) error {
	if branch != r.Trunk {
		if err := r.RetireTrunk(); err != nil {
			return err
		}
		if r.HasStandIn() && !slices.Contains(usualTrunks, branch) {
			r.StandInRule = r.RuleFor(branch)
		}
	}
	r.Trunk, r.TrunkUnsettled = branch, !slices.Contains(usualTrunks, branch)
	rule, trunks := r.RuleFor(branch), r.RuleFor(DefaultTrunk)
	if keepsItsRule := r.TrunkUnsettled || branch == DefaultTrunk || rule.Refs == Pattern(branch); keepsItsRule {
		return nil
	}
	rule.Refs, rule.NoForce, rule.NoDelete = Pattern(branch), rule.NoForce || trunks.NoForce, rule.NoDelete || trunks.NoDelete
	r.Rules = append([]Rule{rule}, r.Rules...)
	return nil
}

// TrunkTerm says until when a ref was trunk.
type TrunkTerm struct {
	Ref   string    `json:"ref"`
	Until time.Time `json:"until"`
}

// EndTrunkTerm notes that trunk is about to give way to another branch.
func (r *Repo) EndTrunkTerm(now time.Time) {
	all := append(slices.Clip(r.TrunkTerms), TrunkTerm{r.Trunk, now.UTC()})
	r.TrunkTerms = all[max(len(all)-maxFormerTrunks, 0):]
}

// TimeToLive returns how long a ref may be idle, or zero if it never expires. No ref that is or has been trunk does.
func (r *Repo) TimeToLive(ref string) time.Duration {
	rule := r.RuleFor(ref)
	if r.HasBeenTrunk(ref) || rule.NoDelete {
		return 0
	}
	return rule.TTL
}

// TrunkAt returns the ref that was trunk at some time.
func (r *Repo) TrunkAt(then time.Time) string {
	for _, term := range r.TrunkTerms {
		if !then.After(term.Until) {
			return term.Ref
		}
	}
	return r.Trunk
}
