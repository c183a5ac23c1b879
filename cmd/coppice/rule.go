package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/activity"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/typed"
)

func ruleCommand() *cobra.Command {
	list := &cobra.Command{Use: "list REPO", Short: "List the rules", Args: cobra.ExactArgs(1)}
	printing(list, func(args []string) (api.ContentRules, error) {
		return call[api.ContentRules](list, http.MethodGet, repoPath(args[0], "/rules"), nil)
	}, showRules)

	log := &cobra.Command{Use: "log REPO", Short: "Show what the rules have lately refused, or would have", Args: cobra.ExactArgs(1)}
	printing(log, func(args []string) (activity.Violations, error) {
		return call[activity.Violations](log, http.MethodGet, repoPath(args[0], "/violations"), nil)
	}, showViolations)

	remove := &cobra.Command{Use: "remove REPO NAME", Short: "Remove a rule", Args: cobra.ExactArgs(2)}
	printing(remove, func(args []string) (api.ContentRule, error) {
		return call[api.ContentRule](remove, http.MethodDelete, rulePath(args), nil)
	}, sayOfRule("Removed"))
	return group("rule", "Refuse pushes for what they contain", ruleAddCommand(), list, log, remove)
}

func rulePath(args []string) string { return repoPath(args[0], "/rules/"+url.PathEscape(args[1])) }

func sayOfRule(verb string) func(io.Writer, api.ContentRule) {
	return func(w io.Writer, rule api.ContentRule) {
		fmt.Fprintf(w, "%s the rule %s: %s\n", verb, rule.Name, demandOf(rule))
	}
}

func ruleAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add REPO NAME",
		Short: "Add a rule, of one kind",
		Long: "Add a rule, of one kind. It judges each commit that is new to a ref, unless trunk has it, however that arrives.\n" +
			"It binds administrators too, unless it names their credentials.",
		Example: "  coppice rule add demo small --max-file-size 10MiB\n" +
			"  coppice rule add demo no-secrets --secrets --log-only\n" +
			"  coppice rule add demo ci --deny-path '.github/**' --except platform\n" +
			"  coppice rule add demo signed --refs main --signed-by allowed_signers",
		Args: cobra.ExactArgs(2),
	}
	var asked api.ContentRule
	flags := cmd.Flags()
	refs := refsFlag(cmd, "only the refs that match these `globs`, whose * also matches / (default all)")
	except := flags.StringSlice("except", nil, "exempt the credentials with these `names`")
	replace := flags.Bool("replace", false, "take the place of any rule that has this name")
	flags.BoolVar(&asked.LogOnly, "log-only", false, "refuse nothing, and only log what would be refused")
	size := flags.String("max-file-size", "", "refuse a file of over this `size`, such as 10MiB")
	flags.BoolVar(&asked.Secrets, "secrets", false, "refuse private keys, and the tokens of well-known services")
	flags.StringArrayVar(&asked.DenyPaths, "deny-path", nil, "refuse changes to the paths that match this `glob`, in which ** crosses folders; repeatable")
	flags.StringVar(&asked.Message, "message", "", "refuse a commit whose message does not match this `regexp`")
	signers := flags.String("signed-by", "", "refuse a commit that none of the SSH or OpenPGP public keys in this `file` has signed")
	flags.StringVar(&asked.Ask.URL, "ask", "", "post each update to this `URL`, and refuse it unless the answer is 2xx")
	flags.StringVar(&asked.Ask.Secret, "secret", "", "the `text` that signs each request to --ask")
	kinds := []string{"max-file-size", "secrets", "deny-path", "message", "signed-by", "ask"}
	cmd.MarkFlagsOneRequired(kinds...)
	cmd.MarkFlagsMutuallyExclusive(kinds...)
	cmd.MarkFlagsRequiredTogether("ask", "secret")
	return printing(cmd, func(args []string) (_ api.ContentRule, err error) {
		asked.Name, asked.Refs = args[1], refPatterns(*refs)
		for _, name := range *except {
			asked.Except = append(asked.Except, cluster.Pattern(name))
		}
		if flags.Changed("max-file-size") {
			if asked.MaxFileBytes, err = parseSize(*size); err != nil || asked.MaxFileBytes == 0 {
				return asked, errors.New("--max-file-size takes a size above zero, such as 10MiB")
			}
		}
		if flags.Changed("signed-by") {
			if asked.SignedBy, err = readSigners(*signers); err != nil {
				return asked, err
			}
		}
		if *replace {
			return call[api.ContentRule](cmd, http.MethodPut, rulePath(args), asked)
		}
		return call[api.ContentRule](cmd, http.MethodPost, repoPath(args[0], "/rules"), asked)
	}, sayOfRule("Added"))
}

// readSigners checks the file here, so that a private key which is given by mistake goes nowhere.
func readSigners(path string) (string, error) {
	text, err := typed.ReadFile(path)
	if err != nil {
		return "", err
	}
	signers := text + "\n" // An empty file is then one with no key, and not the lack of a rule.
	return signers, rules.Check(&cluster.ContentRule{SignedBy: signers})
}

func demandOf(rule api.ContentRule) string {
	switch rule.Kind {
	case rules.Size:
		return "no file over " + rules.ShowSize(rule.MaxFileBytes)
	case rules.Secrets:
		return "no secrets"
	case rules.Paths:
		return "no change to " + strings.Join(rule.DenyPaths, " ")
	case rules.Messages:
		return fmt.Sprintf("messages match %#q", rule.Message)
	case rules.Signatures:
		return "commits are signed by a listed key"
	default:
		return "ask " + rule.Ask.URL
	}
}

func showRules(w io.Writer, all api.ContentRules) {
	joined := func(patterns []cluster.Pattern, none string) string {
		if len(patterns) == 0 {
			return none
		}
		text := fmt.Sprint(patterns)
		return text[1 : len(text)-1]
	}
	fmt.Fprintln(w, "NAME\tREFS\tEXCEPT\tMODE\tRULE")
	for _, rule := range all.Rules {
		mode := "enforced"
		if rule.LogOnly {
			mode = "log-only"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", rule.Name, joined(rule.Refs, "all"), joined(rule.Except, "-"), mode, demandOf(rule))
	}
}

func showViolations(w io.Writer, all activity.Violations) {
	fmt.Fprintln(w, "TIME\tREF\tCREDENTIAL\tOUTCOME\tWHY")
	for _, v := range all.Violations {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", v.Time.Format(time.RFC3339), v.Ref, v.Credential, v.Outcome(), v.Message)
	}
	if all.Silent > 0 {
		fmt.Fprintf(w, "Some may be missing, since %d of the nodes did not answer.\n", all.Silent)
	}
}
