package cluster

import "slices"

// ContentRule says what an update of a ref may bring. Every rule that binds an update applies to it. Package rules judges them.
//
// A repository has none at first, since each refuses what stock Git would take. See journal/rules-on-content.md.
type ContentRule struct {
	// ID is new for each version of a rule, so that whatever passed an earlier one is judged again.
	ID   string `json:"id,omitempty"`
	Name string `json:"name"`
	// Refs, if any, match the only refs that it binds.
	Refs []Pattern `json:"refs,omitempty"`
	// Except match the names of the credentials that it does not bind.
	Except []Pattern `json:"except,omitempty"`
	// LogOnly reports what the rule would refuse, and refuses nothing. Use it to try a rule on real pushes.
	LogOnly bool `json:"log_only,omitempty"`

	// Exactly one of the rest is set.
	MaxFileBytes int64 `json:"max_file_bytes,omitempty"`
	Secrets      bool  `json:"secrets,omitempty"`
	// DenyPaths are globs for the files that may not change.
	DenyPaths []string `json:"deny_paths,omitempty"`
	// Message is a regular expression that each commit's message must match.
	Message string `json:"message,omitempty"`
	// SignedBy has the public keys that may sign commits: lines of SSH keys, and armored blocks of OpenPGP keys.
	SignedBy string `json:"signed_by,omitempty"`
	// Ask is the operator's service, which must agree to each update. It is signed and sealed as a webhook is.
	Ask Webhook `json:"ask,omitzero"`
}

// Asks reports whether the rule calls the operator's service.
func (r *ContentRule) Asks() bool { return r.Ask.URL != "" }

// Covers reports whether the rule is for a ref.
func (r *ContentRule) Covers(ref string) bool { return len(r.Refs) == 0 || matchesAny(r.Refs, ref) }

// Exempts reports whether the rule leaves a credential alone.
func (r *ContentRule) Exempts(credential string) bool { return matchesAny(r.Except, credential) }

func matchesAny(patterns []Pattern, name string) bool {
	return slices.ContainsFunc(patterns, func(p Pattern) bool { return p.Match(name) })
}

// EditServices gives a repository, which must be a copy or a draft, other addresses for the services that its rules ask.
func (r *Repo) EditServices(edit func(Webhook) (Webhook, error)) (err error) {
	r.ContentRules = slices.Clone(r.ContentRules)
	for i := 0; i < len(r.ContentRules) && err == nil; i++ {
		if rule := &r.ContentRules[i]; rule.Asks() {
			rule.Ask, err = edit(rule.Ask)
		}
	}
	return err
}

// ExtendContentRules has the rules that are for trunk cover the branch that is to take its place.
func (r *Repo) ExtendContentRules(trunk string) {
	r.ContentRules = slices.Clone(r.ContentRules)
	for i := range r.ContentRules {
		if rule := &r.ContentRules[i]; rule.Covers(r.Trunk) && !rule.Covers(trunk) {
			rule.Refs = append(slices.Clip(rule.Refs), Pattern(trunk))
		}
	}
}

// EscapesRules reports whether some enforced rule is for a trunk, and leaves out another branch.
func (r *Repo) EscapesRules(branch, trunk string) bool {
	return slices.ContainsFunc(r.ContentRules, func(rule ContentRule) bool { return rule.leavesOut(branch, trunk) })
}

func (r *ContentRule) leavesOut(branch, trunk string) bool {
	return !r.LogOnly && r.Covers(trunk) && !r.Covers(branch)
}

// TrunkExcuses reports whether what trunk has passes some rules on another ref. Any writer may have chosen a stand-in. So that
// excuses nothing on a branch that would replace it, nor from a rule for the real trunk that it does not obey itself.
func (r *Repo) TrunkExcuses(ref string, rules []*ContentRule) bool {
	if !r.HasStandIn() {
		return true
	}
	isUnheeded := func(rule *ContentRule) bool { return rule.leavesOut(r.Trunk, DefaultTrunk) }
	return !slices.Contains(usualTrunks, ref) && !slices.ContainsFunc(rules, isUnheeded)
}

// TrunkOnlyGrows reports whether trunk can be neither forced nor deleted, so that an old record of it excuses no more than the truth.
func (r *Repo) TrunkOnlyGrows() bool {
	rule := r.RuleFor(r.Trunk)
	return rule.NoForce && rule.NoDelete
}
