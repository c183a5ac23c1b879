package api

import (
	"fmt"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/service/rules"
)

// checkPattern refuses a pattern that could match no ref, since its author meant something else.
func checkPattern(pattern cluster.Pattern) error {
	isName := func(star string) bool {
		return protocol.CheckRefName(strings.ReplaceAll(string(pattern), "*", star)) == nil
	}
	if pattern == "*" || slices.ContainsFunc([]string{"x", "x/x"}, isName) {
		return nil
	}
	return invalid("%.100q matches no ref: write patterns in full, with * as the only wildcard, such as refs/heads/agents/*", pattern)
}

// checkRulePattern is checkPattern for a rule's.
func checkRulePattern(pattern cluster.Pattern) error {
	if strings.HasPrefix(string(pattern), cluster.QueuePrefix) || cluster.KeptForQueue(string(pattern)) {
		return invalid("no rule governs %.100q, which is the merge queue's; set the rule on the branch itself", pattern)
	}
	if strings.Contains(string(pattern), ",") {
		return invalid("%.100q is one pattern, and matches only a ref with a comma in its name; give each pattern by itself", pattern)
	}
	if strings.Count(string(pattern), "{") != strings.Count(string(pattern), "}") {
		return invalid("%.100q has a lone brace; braces make no list in a pattern of refs, so give each pattern by itself", pattern)
	}
	return checkPattern(pattern)
}

// checkReach refuses a rule on content that has a pattern which matches nothing that its author can have meant, or that binds no one.
func checkReach(rule *cluster.ContentRule) error {
	for _, pattern := range rule.Refs {
		if err := checkRulePattern(pattern); err != nil {
			return err
		}
	}
	if slices.Contains(rule.Except, "*") {
		return invalid("a rule that exempts * binds no one; to refuse nothing, use --log-only")
	}
	if err := rules.CheckTyping(rule.DenyPaths); err != nil {
		return invalid("%v", err)
	}
	return nil
}

// checkPatterns is checkPattern for those of a credential, which may name claims.
func checkPatterns(patterns []cluster.Pattern) error {
	for _, pattern := range patterns {
		if err := checkPattern(auth.WithAnyClaims(pattern)); err != nil {
			return err
		}
	}
	return nil
}

const maxIdleRulesShown = 10

// adviseOnRules names rules that were stored before their patterns were checked, and govern nothing.
func adviseOnRules(state *cluster.State) (advice []string) {
	for repo := range state.Repos.All() {
		for _, rule := range repo.Rules {
			if repo.Served() && checkRulePattern(rule.Refs) != nil {
				advice = append(advice, fmt.Sprintf("In %s, the rule for %.100q protects no ref. Set it again for the refs themselves, with "+
					"* as its only wildcard, and remove this one with `coppice policy unset`.", repo.Name, rule.Refs))
			}
		}
		for _, rule := range repo.ContentRules {
			if flaw := checkReach(&rule); flaw != nil && repo.Served() {
				advice = append(advice, fmt.Sprintf("In %s, the rule %s guards less than it says: %v. Add it again with "+
					"`coppice rule add --replace`.", repo.Name, rule.Name, flaw))
			}
		}
	}
	slices.Sort(advice)
	return advice[:min(len(advice), maxIdleRulesShown)]
}
