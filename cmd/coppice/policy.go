package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/api"
	"coppice.dev/coppice/internal/auth"
	"coppice.dev/coppice/internal/cluster"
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
	cmd.MarkFlagsMutuallyExclusive("allow-force", "no-force")
	cmd.MarkFlagsMutuallyExclusive("allow-delete", "no-delete")
	cmd.MarkFlagsOneRequired("allow-force", "no-force", "allow-delete", "no-delete", "queue-only", "pushers", "ttl")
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
		return nil
	})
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
		Use:     "config REPO",
		Short:   "Choose what a repository lists and logs",
		Example: "  coppice policy config demo --shared 'release/*,develop' --large-after 2000 --log-retention 30d",
		Args:    cobra.ExactArgs(1),
	}
	shared := cmd.Flags().StringSlice("shared", nil, "list refs that match these `globs` to everyone")
	largeAfter := cmd.Flags().Int("large-after", 0, "stop listing every ref once there are more than this")
	var retention api.Duration
	cmd.Flags().Var(&retention, "log-retention", "keep each update in its ref's log this long (0: keep no log)")
	cmd.MarkFlagsOneRequired("shared", "large-after", "log-retention")
	return editingPolicy(cmd, func(policy *api.Policy, _ []string) error {
		setIfGiven(cmd, "shared", &policy.Shared, refPatterns(*shared))
		setIfGiven(cmd, "large-after", &policy.LargeAfter, *largeAfter)
		setIfGiven(cmd, "log-retention", &policy.LogRetention, retention)
		return nil
	})
}

// editingPolicy completes a command that changes the policy of the repository in its first argument.
func editingPolicy(cmd *cobra.Command, edit func(*api.Policy, []string) error) *cobra.Command {
	return printing(cmd, func(args []string) (api.Policy, error) {
		path := repoPath(args[0], "/policy")
		policy, err := call[api.Policy](cmd, http.MethodGet, path, nil)
		if err == nil {
			err = edit(&policy, args)
		}
		if err != nil {
			return policy, err
		}
		return call[api.Policy](cmd, http.MethodPut, path, policy)
	}, showPolicy)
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
	fmt.Fprintf(w, "\nLarge after:\t%d refs\n", policy.LargeAfter)
	fmt.Fprintf(w, "Shared refs:\t%s\n", cmp.Or(joinPatterns(policy.Shared), "trunk alone"))
	fmt.Fprintf(w, "Log retention:\t%v\n", policy.LogRetention)
}
