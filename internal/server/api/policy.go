package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"coppice.dev/coppice/internal/cluster"
)

// maxRules bounds the policy that every push consults (I7).
const maxRules = 256

// maxChecks bounds those of one rule, and maxReporters those of one check (I7).
const maxChecks, maxReporters = 16, 64

var errTooManyRules = invalid("a repository may have at most %d rules", maxRules)

// Policy is all that an administrator may change about a repository.
type Policy struct {
	// Version identifies the policy as it was read. If it is sent back, a replacement is refused
	// unless the policy is still the same.
	Version string `json:"version,omitempty"`
	// Rules are tried in order; the first whose pattern matches a ref governs it.
	Rules []Rule `json:"rules"`
	// Listing says which refs a fetch is shown.
	Listing cluster.Listing `json:"listing"`
	// LogRetention is how long a ref's log keeps each update. Zero keeps no log.
	LogRetention Duration `json:"log_retention"`
}

// Rule is cluster.Rule, with durations that people can read.
type Rule struct {
	cluster.Rule
	TTL          Duration `json:"ttl,omitempty"`
	CheckTimeout Duration `json:"check_timeout,omitempty"`
}

// Require adds a check, in place of any that has its name. If it has no list of reporters, it takes that one's.
func (r *Rule) Require(check cluster.Check) {
	r.Checks = slices.Clone(r.Checks) // Another rule may share them.
	at := slices.IndexFunc(r.Checks, func(c cluster.Check) bool { return c.Is(check.Name) })
	if at < 0 {
		r.Checks = append(r.Checks, check)
		return
	}
	if check.Reporters == nil {
		check.Reporters = r.Checks[at].Reporters
	}
	check.SelfApproval = cmp.Or(check.SelfApproval, r.Checks[at].SelfApproval)
	r.Checks[at] = check
}

func (r *Rule) validateChecks() error {
	if len(r.Checks) > maxChecks {
		return invalid("a rule may require at most %d checks", maxChecks)
	}
	for i, check := range r.Checks {
		switch {
		case !strings.HasPrefix(string(r.Refs), branchPrefix):
			return invalid("only branches can require checks, and %.100q matches other refs; all branches are refs/heads/*", r.Refs)
		case !isCheckName(check.Name):
			return invalid("a check's name must be one line of 1 to %d bytes", maxCheckNameBytes)
		case slices.ContainsFunc(r.Checks[:i], func(c cluster.Check) bool { return c.Is(check.Name) }):
			return invalid("a rule names the check %q twice", check.Name)
		case len(check.Reporters) > maxReporters:
			return invalid("a check may have at most %d reporters; a * matches many names", maxReporters)
		}
	}
	return nil
}

// RuleFor returns the rule for exactly this pattern, for the caller to change. A new one starts as
// a copy of the rule that governed those refs until now, and goes just before it.
func (p *Policy) RuleFor(refs cluster.Pattern) *Rule {
	at := slices.IndexFunc(p.Rules, func(rule Rule) bool { return rule.Refs.Match(string(refs)) })
	switch {
	case at < 0:
		at, p.Rules = len(p.Rules), append(p.Rules, Rule{})
	case p.Rules[at].Refs != refs:
		p.Rules = slices.Insert(p.Rules, at, p.Rules[at])
	}
	p.Rules[at].Refs = refs
	return &p.Rules[at]
}

func policyOf(repo *cluster.Repo) Policy {
	p := Policy{
		Rules:        []Rule{},
		Listing:      repo.Listing,
		LogRetention: Duration(repo.LogRetention),
	}
	for _, rule := range repo.Rules {
		p.Rules = append(p.Rules, Rule{rule, Duration(rule.TTL), Duration(rule.CheckTimeout)})
	}
	text, _ := json.Marshal(p) // Nothing in a Policy can fail to encode.
	p.Version = fmt.Sprintf("%.8x", sha256.Sum256(text))
	return p
}

func (p *Policy) applyTo(repo *cluster.Repo) {
	repo.Listing, repo.LogRetention = p.Listing, time.Duration(p.LogRetention)
	repo.Rules = nil
	for _, rule := range p.Rules {
		rule.Rule.TTL, rule.Rule.CheckTimeout = time.Duration(rule.TTL), time.Duration(rule.CheckTimeout)
		repo.Rules = append(repo.Rules, rule.Rule)
	}
}

// settleSelfApproval fills in what a new policy leaves unsaid. An approval that its refs required before keeps its meaning,
// and any other must come from someone other than the pusher.
func settleSelfApproval(repo, old *cluster.Repo) {
	for i, rule := range repo.Rules {
		before := old.RuleFor(string(rule.Refs)).Approvals()
		if same := slices.IndexFunc(old.Rules, func(r cluster.Rule) bool { return r.Refs == rule.Refs }); same >= 0 {
			before = old.Rules[same].Approvals()
		}
		settled := slices.Clone(rule.Checks)
		for k, check := range settled {
			at := slices.IndexFunc(before, func(c cluster.Check) bool { return c.Is(check.Name) })
			switch {
			case !check.Approval:
				settled[k].SelfApproval = nil
			case check.SelfApproval != nil:
			case at >= 0:
				settled[k].SelfApproval = before[at].SelfApproval
			default:
				settled[k].SelfApproval = new(false)
			}
		}
		repo.Rules[i].Checks = settled
	}
}

func (p *Policy) validate() error {
	if len(p.Rules) > maxRules {
		return errTooManyRules
	}
	if err := checkListing(&p.Listing); err != nil {
		return err
	}
	for _, rule := range p.Rules {
		if err := rule.validateChecks(); err != nil {
			return err
		}
	}
	return nil
}

// DropChecks is the parameter that lets a replacement remove a policy's last check. A program that does not know of checks
// leaves them all out of the policy that it sends back.
const DropChecks = "drop_checks"

func (p Policy) hasChecks() bool {
	return slices.ContainsFunc(p.Rules, func(rule Rule) bool { return len(rule.Checks) > 0 })
}

// checkNewPatterns judges only the patterns that are new, or a bad one that is stored would block every change.
func (p *Policy) checkNewPatterns(old Policy) error {
	for _, rule := range p.Rules {
		isNew := !slices.ContainsFunc(old.Rules, func(stored Rule) bool { return stored.Refs == rule.Refs })
		if err := checkRulePattern(rule.Refs); err != nil && isNew {
			return err
		}
	}
	return nil
}

// checkListing also puts the unlisted prefixes in order.
func checkListing(l *cluster.Listing) error {
	if l.Limit < 1 || l.Limit > cluster.MaxListingLimit {
		return invalid("the limit of a listing must be between 1 and %d", cluster.MaxListingLimit)
	}
	if l.Bytes() > cluster.MaxListingBytes {
		return invalid("the prefixes and exceptions of a listing may take at most %d bytes", cluster.MaxListingBytes)
	}
	slices.SortFunc(l.Unlisted, func(a, b cluster.Unlisted) int { return strings.Compare(a.Prefix, b.Prefix) })
	prefixes := slices.Clone(l.Always)
	for _, u := range l.Unlisted {
		prefixes = append(prefixes, u.Prefix)
	}
	slices.Sort(prefixes)
	for i, prefix := range prefixes {
		if !strings.HasPrefix(prefix, "refs/") || strings.Contains(prefix, "*") {
			return invalid("%.100q starts no ref: write prefixes in full and with no *, such as refs/heads/agents/", prefix)
		}
		if i > 0 && prefix == prefixes[i-1] {
			return invalid("the listing names %.100q twice", prefix)
		}
	}
	return nil
}

// readPolicy can do without the catalog group, since every shard knows how recent a copy must be.
func (s *server) readPolicy(ctx context.Context, r request) (Policy, error) {
	if !s.Gateway.TryCatchUp(ctx) {
		if _, err := s.ObjectDB.RefDB.Read(ctx, r.Repo.ID, r.Repo.Trunk); err != nil {
			return Policy{}, err
		}
	}
	_, err := s.Gateway.Renew(ctx, r.Call)
	return policyOf(r.Repo), err
}

func (s *server) replacePolicy(ctx context.Context, r request) (stored Policy, err error) {
	var asked Policy
	if err := r.decode(&asked); err != nil {
		return Policy{}, err
	}
	if err := asked.validate(); err != nil {
		return Policy{}, err
	}
	var changed bool
	s.renewTrunksCopy(ctx, r.Repo)
	err = s.editRepo(ctx, r, func(_ *cluster.State, repo *cluster.Repo) error {
		if err := asked.checkNewPatterns(policyOf(repo)); err != nil {
			return err
		}
		if changed = asked.Version != "" && asked.Version != policyOf(repo).Version; changed {
			return conflict("the policy has changed since it was read; read it again")
		}
		if losesChecks := policyOf(repo).hasChecks() && !asked.hasChecks(); losesChecks && r.query(DropChecks) != "true" {
			return invalid("this would remove every required check; use the newest coppice program, or add ?%s=true if that is meant", DropChecks)
		}
		old := *repo
		asked.applyTo(repo)
		settleSelfApproval(repo, &old)
		if repo.TrunkOnlyGrows() && !old.TrunkOnlyGrows() { // Rules on content will now believe a cached record of it.
			repo.Purges++
		}
		stored = policyOf(repo)
		return nil
	})
	// This may be the repeat of a request that was saved, and not enforced.
	if changed && s.enforce(ctx) != nil {
		err = unfinished("the policy has changed since it was read, perhaps by this very request, and is not yet enforced on " +
			"every shard; try again")
	}
	if err != nil {
		return Policy{}, err
	}
	return stored, s.enforce(ctx)
}

// enforce binds every node to the catalog as this one has it, so that a restriction is acknowledged only once no
// node can ignore it. One that has not heard, because it is paused or cut off, is stopped by the shards.
func (s *server) enforce(ctx context.Context) error {
	err := s.Catalog.Sync(ctx)
	if err == nil {
		err = s.ObjectDB.RefDB.Enforce(ctx, s.Catalog.State().Revision)
	}
	if err != nil {
		return unfinished("the change is saved, and every node in touch obeys it, "+
			"but a node that is paused or cut off may not until this is run again with every shard up: %v", err)
	}
	return nil
}
