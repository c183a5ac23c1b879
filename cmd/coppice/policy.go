package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

func policyCommand() *cobra.Command {
	show := &cobra.Command{Use: "show REPO", Short: "Show a repository's rules and settings", Args: cobra.ExactArgs(1)}
	printing(show, func(args []string) (api.Policy, error) {
		return call[api.Policy](show, http.MethodGet, repoPath(args[0], "/policy"), nil)
	}, showPolicy)
	return group("policy", "Protect refs, and choose what a repository lists and logs",
		show, policySetCommand(), policyUnsetCommand(), policyConfigCommand())
}

func policySetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set REPO GLOB",
		Short: "Change the rule for the refs that match a pattern",
		Long: "Change the rule for the refs that match a pattern. The first rule that matches a ref governs it, and\n" +
			"a new rule goes before any wider one. What no flag mentions stays as it was.",
		Example: "  coppice policy set demo main --allow-force\n" +
			"  coppice policy set demo 'release/*' --no-force --no-delete --pushers releaser\n" +
			"  coppice policy set demo main --require-check tests=ci --require-approval review=ann,bob\n" +
			"  coppice policy set demo 'agents/*' --ttl 14d",
		Args: cobra.ExactArgs(2),
	}
	flags := cmd.Flags()
	allowForce := flags.Bool("allow-force", false, "allow force-pushes")
	noForce := flags.Bool("no-force", false, "refuse force-pushes")
	allowDelete := flags.Bool("allow-delete", false, "allow deletion")
	noDelete := flags.Bool("no-delete", false, "refuse deletion")
	queueOnly := flags.Bool("queue-only", false, "take changes only through refs/for/")
	pushers := flags.StringSlice("pushers", nil, "let only credentials with these `names` push (\"\": anyone)")
	var ttl api.Duration
	flags.Var(&ttl, "ttl", "delete a ref this long after its last push (0: never)")
	tests := flags.StringArray("require-check", nil,
		"move only to commits that have passed a check, which administrators and these credentials may report: `NAME[=WHO,...]`")
	approvals := flags.StringArray("require-approval", nil, "the same, for a check that is asked of each pushed commit: `NAME[=WHO,...]`")
	selfApproval := flags.Bool("self-approval", false, "let a change's pusher give the rule's approvals")
	dropped := flags.StringArray("drop-check", nil, "no longer require the check or approval of this `name`")
	var timeout api.Duration
	flags.Var(&timeout, "check-timeout", "drop a change whose checks take longer than this (0: one hour)")
	cmd.MarkFlagsMutuallyExclusive("allow-force", "no-force")
	cmd.MarkFlagsMutuallyExclusive("allow-delete", "no-delete")
	cmd.MarkFlagsOneRequired("allow-force", "no-force", "allow-delete", "no-delete", "queue-only", "pushers", "ttl",
		"require-check", "require-approval", "self-approval", "drop-check", "check-timeout")
	return editingPolicy(cmd, func(policy *api.Policy, args []string) error {
		rule := policy.RuleFor(auth.RefPattern(args[1]))
		setIfGiven(cmd, "allow-force", &rule.NoForce, !*allowForce)
		setIfGiven(cmd, "no-force", &rule.NoForce, *noForce)
		setIfGiven(cmd, "allow-delete", &rule.NoDelete, !*allowDelete)
		setIfGiven(cmd, "no-delete", &rule.NoDelete, *noDelete)
		setIfGiven(cmd, "queue-only", &rule.QueueOnly, *queueOnly)
		setIfGiven(cmd, "ttl", &rule.TTL, ttl)
		var names []cluster.Pattern
		for _, name := range *pushers {
			names = append(names, cluster.Pattern(name))
		}
		setIfGiven(cmd, "pushers", &rule.Pushers, names)
		setIfGiven(cmd, "check-timeout", &rule.CheckTimeout, timeout)
		for _, name := range *dropped {
			kept := slices.DeleteFunc(slices.Clone(rule.Checks), func(c cluster.Check) bool { return c.Is(name) })
			if len(kept) == len(rule.Checks) {
				return fmt.Errorf("that rule requires no check %q; `coppice policy show %s` lists them", name, args[0])
			}
			rule.Checks = kept
		}
		for _, typed := range *tests {
			rule.Require(parseCheck(typed, false))
		}
		for _, typed := range *approvals {
			rule.Require(parseCheck(typed, true))
		}
		if flags.Changed("self-approval") && len(rule.Approvals()) == 0 {
			return errors.New("that rule requires no approval; add --require-approval")
		}
		for _, approval := range rule.Approvals() {
			setIfGiven(cmd, "self-approval", &approval.SelfApproval, selfApproval)
			rule.Require(approval)
		}
		return nil
	})
}

// parseCheck reads NAME, which says nothing of the reporters, or NAME=WHO,...
func parseCheck(typed string, approval bool) cluster.Check {
	name, who, given := strings.Cut(typed, "=")
	check := cluster.Check{Name: name, Approval: approval}
	if given {
		check.Reporters = []cluster.Pattern{}
	}
	for reporter := range strings.FieldsFuncSeq(who, func(r rune) bool { return r == ',' }) {
		check.Reporters = append(check.Reporters, cluster.Pattern(strings.TrimSpace(reporter)))
	}
	return check
}

func policyUnsetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unset REPO GLOB", Short: "Remove the rule for a pattern", Args: cobra.ExactArgs(2)}
	return editingPolicy(cmd, func(policy *api.Policy, args []string) error {
		at := slices.IndexFunc(policy.Rules, func(rule api.Rule) bool { return rule.Refs == auth.RefPattern(args[1]) })
		if at < 0 {
			return fmt.Errorf("no rule has that pattern; `coppice policy show %s` lists them", args[0])
		}
		policy.Rules = slices.Delete(policy.Rules, at, at+1)
		return nil
	})
}

func policyConfigCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "config REPO",
		Short: "Choose what a repository lists and logs",
		Long: "Choose what a repository lists and logs. A fetch is shown every ref, except under unlisted prefixes,\n" +
			"where it is shown the caller's own. The longest prefix of a name decides, and trunk is always listed.\n" +
			"A prefix that does not start with refs/ names branches.",
		Example: "  coppice policy config demo --unlist agents/,refs/tags/build- --list release/ --log-retention 30d",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	unlist := unlistFlag(cmd)
	list := flags.StringSlice("list", nil, "always list the refs with these `prefixes`, however many")
	forget := flags.StringSlice("forget", nil, "treat these `prefixes` like any other again")
	limit := flags.Int("list-limit", 0, "past this many listed refs, advise unlisting some")
	var retention api.Duration
	flags.Var(&retention, "log-retention", "keep each update in its ref's log this long (0: keep no log)")
	cmd.MarkFlagsOneRequired("unlist", "list", "forget", "list-limit", "log-retention")
	return editingPolicy(cmd, func(policy *api.Policy, args []string) error {
		for _, typed := range *forget {
			if !policy.Listing.Forget(refPrefix(typed)) {
				return fmt.Errorf("the policy does not name %s; `coppice policy show %s` lists its prefixes", refPrefix(typed), args[0])
			}
		}
		for _, prefix := range *unlist {
			policy.Listing.Unlist(cluster.Unlisted{Prefix: prefix})
		}
		for _, typed := range *list {
			policy.Listing.ListAlways(refPrefix(typed))
		}
		setIfGiven(cmd, "list-limit", &policy.Listing.Limit, *limit)
		setIfGiven(cmd, "log-retention", &policy.LogRetention, retention)
		return nil
	})
}

// prefixList is the value of a flag that takes prefixes of refs. It holds them in full.
type prefixList []string

func (l *prefixList) String() string { return strings.Join(*l, ",") }

func (*prefixList) Type() string { return "prefixes" }

func (l *prefixList) Set(list string) error {
	if list == "" {
		return nil
	}
	for typed := range strings.SplitSeq(list, ",") {
		if typed = strings.TrimSpace(typed); typed == "" { // A stray comma must not hide every branch.
			return errors.New("a prefix is empty; for all branches, write refs/heads/")
		}
		*l = append(*l, refPrefix(typed))
	}
	return nil
}

func unlistFlag(cmd *cobra.Command) *prefixList {
	var prefixes prefixList
	cmd.Flags().Var(&prefixes, "unlist", "under these `prefixes`, such as agents/, list to each caller only their own refs")
	return &prefixes
}

// refPrefix reads a prefix as people type it, which may be as a pattern.
func refPrefix(typed string) string {
	return string(auth.RefPattern(strings.TrimSuffix(typed, "*")))
}

// editingPolicy completes a command that changes the policy of the repository in its first argument.
func editingPolicy(cmd *cobra.Command, edit func(*api.Policy, []string) error) *cobra.Command {
	return printing(cmd, func(args []string) (api.Policy, error) {
		path := repoPath(args[0], "/policy")
		policy, err := call[api.Policy](cmd, http.MethodGet, path, nil)
		if err != nil {
			return policy, err
		}
		if err := edit(&policy, args); err != nil {
			// What it would remove may be gone because an earlier run saved its change, and failed to enforce it.
			return policy, errors.Join(err, enforcePolicy(cmd, path))
		}
		return call[api.Policy](cmd, http.MethodPut, path+"?"+api.DropChecks+"=true", policy)
	}, showPolicy)
}

// enforcePolicy stores a policy as it is, which binds every node to it.
func enforcePolicy(cmd *cobra.Command, path string) error {
	policy, err := call[api.Policy](cmd, http.MethodGet, path, nil)
	if err == nil {
		_, err = call[api.Policy](cmd, http.MethodPut, path, policy)
	}
	return err
}

func setIfGiven[T any](cmd *cobra.Command, flag string, field *T, value T) {
	if cmd.Flags().Changed(flag) {
		*field = value
	}
}

func showPolicy(w io.Writer, policy api.Policy) {
	verdict := map[bool]string{false: "allowed", true: "refused"}
	fmt.Fprintln(w, "REFS\tFORCE\tDELETE\tDIRECT PUSH\tPUSHERS\tEXPIRES AFTER")
	for _, rule := range policy.Rules {
		ttl := "never"
		if rule.TTL > 0 {
			ttl = rule.TTL.String()
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", rule.Refs, verdict[rule.NoForce], verdict[rule.NoDelete],
			verdict[rule.QueueOnly], cmp.Or(joinPatterns(rule.Pushers), "anyone"), ttl)
	}
	showChecks(w, policy.Rules)
	if len(policy.Listing.Always)+len(policy.Listing.Unlisted) > 0 {
		fmt.Fprintln(w, "\nPREFIX\tLISTED\tBECAUSE OF")
	}
	for _, prefix := range policy.Listing.Always {
		fmt.Fprintf(w, "%s\talways\tan administrator\n", prefix)
	}
	for _, u := range policy.Listing.Unlisted {
		listed := "unlisted"
		if len(u.Except) > 0 {
			listed = fmt.Sprintf("unlisted, but for %d", len(u.Except))
		}
		fmt.Fprintf(w, "%s\t%s\t%s\n", u.Prefix, listed, cmp.Or(u.Reason, "an administrator"))
	}
	fmt.Fprintf(w, "\nList limit:\t%d refs\n", policy.Listing.Limit)
	fmt.Fprintf(w, "Log retention:\t%v\n", policy.LogRetention)
}

func showChecks(w io.Writer, rules []api.Rule) {
	heading := "\nREFS\tREQUIRE\tOF\tREPORTED BY\n"
	for _, rule := range rules {
		for _, check := range rule.Checks {
			of := fmt.Sprintf("what lands, within %v", cmp.Or(rule.CheckTimeout, api.Duration(cluster.DefaultCheckTimeout)))
			if check.Approval {
				of = "each pushed commit"
			}
			if check.ExcludesPusher() {
				of += ", by another"
			}
			fmt.Fprintf(w, "%s%s\t%s\t%s\t%s\n", heading, rule.Refs, check.Name, of, cmp.Or(joinPatterns(check.Reporters), "administrators only"))
			heading = ""
		}
	}
}
