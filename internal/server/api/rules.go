package api

import (
	"context"
	"crypto/rand"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/activity"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/budget"
)

// These bound what the catalog keeps for a repository, and what a push consults (I7).
const (
	maxContentRules      = 64
	maxRulePatterns      = 64
	maxRuleTextBytes     = 1024
	maxContentRulesBytes = 512 << 10
)

var ruleName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ContentRule is cluster.ContentRule as the API has it.
type ContentRule struct {
	cluster.ContentRule
	Kind rules.Kind `json:"kind,omitempty"`
	Ask  RuleAsk    `json:"ask,omitzero"`
}

// RuleAsk is the operator's service. An answer has only the scheme and host of its URL, and no secret.
type RuleAsk struct {
	URL    string `json:"url"`
	Secret string `json:"secret,omitempty"`
}

// ContentRules are all those of a repository.
type ContentRules struct {
	Rules []ContentRule `json:"rules"`
}

func shownRule(stored cluster.ContentRule) ContentRule {
	shown := ContentRule{ContentRule: stored, Kind: rules.KindOf(&stored)}
	if stored.Asks() {
		shown.ContentRule.Ask, shown.Ask.URL = cluster.Webhook{}, stored.Ask.Logged().URL
	}
	return shown
}

func (s *server) listRules(ctx context.Context, r request) (ContentRules, error) {
	all := ContentRules{[]ContentRule{}}
	_, err := s.readPolicy(ctx, r)
	for _, rule := range r.Repo.ContentRules {
		all.Rules = append(all.Rules, shownRule(rule))
	}
	return all, err
}

func (s *server) listViolations(ctx context.Context, r request) (activity.Violations, error) {
	return s.Gateway.Activity.Violations(ctx, r.Repo.ID), nil
}

// addRule refuses to change a rule. A repeat of the request adds no second one.
func (s *server) addRule(ctx context.Context, r request) (ContentRule, error) {
	return s.saveRule(ctx, r, "")
}

// replaceRule adds a rule, or changes it with no moment at which neither version holds.
func (s *server) replaceRule(ctx context.Context, r request) (ContentRule, error) {
	return s.saveRule(ctx, r, r.http.PathValue("name"))
}

// saveRule answers once no node can ignore the rule.
func (s *server) saveRule(ctx context.Context, r request, replaces string) (ContentRule, error) {
	asked := ContentRule{ContentRule: cluster.ContentRule{Name: replaces}}
	if err := r.decode(&asked); err != nil {
		return ContentRule{}, err
	}
	if replaces != "" && asked.Name != replaces {
		return ContentRule{}, invalid("the rule's name is not the one in the address")
	}
	rule := asked.ContentRule
	rule.ID = strings.ToLower(rand.Text()[:10])
	if asked.Ask != (RuleAsk{}) {
		rule.Ask = cluster.Webhook{URL: asked.Ask.URL, Secret: asked.Ask.Secret}
	}
	if err := checkRule(&rule); err != nil {
		return ContentRule{}, err
	}
	saved := rule
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		switch at := slices.IndexFunc(repo.ContentRules, named(rule.Name)); {
		case at < 0:
			repo.ContentRules = append(repo.ContentRules, rule)
		case s.isSameRule(repo.ContentRules[at], rule):
			saved = repo.ContentRules[at]
		case replaces == "":
			return conflict("another rule is named %q; to change it, run the same command with --replace", rule.Name)
		default:
			repo.ContentRules[at] = rule
		}
		if len(repo.ContentRules) > maxContentRules || budget.EncodedBytes(repo.ContentRules) > maxContentRulesBytes {
			return conflict("a repository may have at most %d rules on content, of %d KiB in all", maxContentRules, maxContentRulesBytes>>10)
		}
		return nil
	})
	if err != nil {
		return ContentRule{}, err
	}
	return shownRule(saved), s.enforce(ctx)
}

func named(name string) func(cluster.ContentRule) bool {
	return func(rule cluster.ContentRule) bool { return rule.Name == name }
}

func (s *server) isSameRule(stored, asked cluster.ContentRule) bool {
	opened, _ := s.Catalog.Keys().OpenWebhook(stored.Ask) // One that cannot be opened has no secret, and so differs.
	sameService := opened.URL == asked.Ask.URL && opened.Secret == asked.Ask.Secret
	stored.ID, stored.Ask = asked.ID, asked.Ask
	return sameService && reflect.DeepEqual(stored, asked)
}

func (s *server) removeRule(ctx context.Context, r request) (removed ContentRule, _ error) {
	name := r.http.PathValue("name")
	err := s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		at := slices.IndexFunc(repo.ContentRules, named(name))
		if at < 0 {
			return notFound("there is no rule %.100q; `coppice rule list` shows them", name)
		}
		removed = shownRule(repo.ContentRules[at])
		repo.ContentRules = slices.Delete(repo.ContentRules, at, at+1)
		return nil
	})
	if err == nil {
		_ = s.enforce(ctx) // It hurries the news. A node that has yet to hear only refuses more.
	}
	return removed, err
}

func checkRule(rule *cluster.ContentRule) error {
	if !ruleName.MatchString(rule.Name) {
		return invalid("a rule's name has 1 to 64 letters, digits, dots, dashes and underscores, and begins with a letter or a digit")
	}
	texts := append([]string{rule.Message, rule.Ask.URL, rule.Ask.Secret}, rule.DenyPaths...)
	for _, pattern := range slices.Concat(rule.Refs, rule.Except) {
		texts = append(texts, string(pattern))
	}
	isLong := func(text string) bool { return len(text) > maxRuleTextBytes }
	if max(len(rule.Refs), len(rule.Except), len(rule.DenyPaths)) > maxRulePatterns || slices.ContainsFunc(texts, isLong) {
		return invalid("a rule has at most %d patterns of each kind, and no text but its signers of over %d bytes", maxRulePatterns, maxRuleTextBytes)
	}
	if err := checkReach(rule); err != nil {
		return err
	}
	if rule.Asks() || rule.Ask.Secret != "" {
		if address, err := url.Parse(rule.Ask.URL); err != nil || !isWebAddress(address) || rule.Ask.Secret == "" {
			return invalid("a service needs an address that begins with http:// or https://, and a secret with which it checks each request")
		}
	}
	if err := rules.Check(rule); err != nil {
		return invalid("%v", err)
	}
	return nil
}

func isWebAddress(address *url.URL) bool {
	return (address.Scheme == "http" || address.Scheme == "https") && address.Hostname() != ""
}
