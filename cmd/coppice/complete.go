package main

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/server/api"
)

const (
	// completionTimeout is how long a shell is kept waiting for the cluster.
	completionTimeout = 2 * time.Second
	maxCompletedRefs  = "1000"
)

// A lister returns what an argument could be, given those before it and its own start. It returns
// nothing if the cluster cannot be asked, as a shell has nowhere to show why.
type lister func(cmd *cobra.Command, args []string, typed string) []string

// listers are keyed by what a command's usage line calls the argument.
var listers = map[string]lister{
	"REPO": repoNames, "REF": refNames, "PREFIX": refNames, "NODE": nodeNames, "ID|NAME": credentialNames,
	"ID|NAME|TOKEN": credentialNames, "SETTING": settingNames,
}

// completeArguments has shells complete the arguments of every command, going by its usage line.
func completeArguments(cmd *cobra.Command) {
	names := strings.Fields(cmd.Use)[1:]
	cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		var name string
		if len(args) < len(names) {
			name = strings.Trim(names[len(args)], "[].")
		}
		if slices.Contains([]string{"FILE", "PATH", "DEST"}, name) {
			return nil, cobra.ShellCompDirectiveDefault
		}
		return listers[name].complete(cmd, args, typed)
	}
	if cmd.Flags().Lookup("repo") != nil {
		_ = cmd.RegisterFlagCompletionFunc("repo", lister(repoNames).complete) // It exists, and has no other.
	}
	for _, child := range cmd.Commands() {
		completeArguments(child)
	}
}

func (list lister) complete(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if list == nil {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
	defer cancel()
	cmd.SetContext(ctx)
	names := slices.DeleteFunc(list(cmd, args, typed), func(name string) bool { return !strings.HasPrefix(name, typed) })
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, "/") }) {
		return names, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

func repoNames(cmd *cobra.Command, _ []string, _ string) (names []string) {
	list, _ := call[api.Repos](cmd, http.MethodGet, api.ReposEvenIfStale, nil)
	for _, repo := range list.Repos {
		names = append(names, repo.Name)
	}
	return names
}

// refNames completes a ref as far as its next slash, as a shell does a path.
func refNames(cmd *cobra.Command, args []string, typed string) (names []string) {
	prefix := "refs/heads/" + typed
	if strings.HasPrefix(typed, "refs/") {
		prefix = typed
	}
	query := url.Values{"prefix": {prefix}, "limit": {maxCompletedRefs}}
	page, _ := call[api.Refs](cmd, http.MethodGet, repoPath(args[0], "/refs?"+query.Encode()), nil)
	for _, ref := range page.Refs {
		names = append(names, typed+strings.SplitAfter(strings.TrimPrefix(ref.Ref, prefix), "/")[0])
	}
	if page.Next != "" {
		names = append(names, typed) // or the shell would fill in all that this page has in common
	}
	return slices.Compact(names)
}

func nodeNames(cmd *cobra.Command, _ []string, _ string) (names []string) {
	status, _ := getStatus(cmd)
	for _, node := range status.Nodes {
		names = append(names, node.Name)
	}
	return names
}

func settingNames(cmd *cobra.Command, _ []string, _ string) (names []string) {
	all, _ := getSettings(cmd)
	for _, setting := range all.Settings {
		names = append(names, setting.Name)
	}
	return names
}

func credentialNames(cmd *cobra.Command, _ []string, _ string) (names []string) {
	all, _ := call[api.Credentials](cmd, http.MethodGet, "/"+cmd.Parent().Name()+"s", nil)
	for _, c := range all.Credentials {
		names = append(names, c.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
