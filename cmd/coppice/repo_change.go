package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/api"
)

func repoDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete REPO",
		Short: "Delete a repository",
		Long: `Delete a repository. Its name is free at once. For one grace period, ` + "`coppice repo undelete`" + ` brings it
back whole. After that its space is given back, and the credentials that opened nothing else are removed.

If no repository has the name, this gives up an unfinished restore to it.`,
		Args: cobra.ExactArgs(1),
	}
	yes := cmd.Flags().Bool("yes", false, "do not ask first")
	return printing(cmd, func(args []string) (api.HiddenRepo, error) {
		if !*yes {
			fmt.Fprintf(cmd.ErrOrStderr(), "This deletes %s, with all its branches and history. Type its name to go on: ", args[0])
			if typed, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n'); strings.TrimSpace(typed) != args[0] {
				return api.HiddenRepo{}, errors.New("nothing was deleted; type the repository's name, or give --yes")
			}
		}
		deleted, err := call[api.HiddenRepo](cmd, http.MethodDelete, repoPath(args[0], ""), nil)
		if api.IsNotFound(err) {
			return call[api.HiddenRepo](cmd, http.MethodDelete, hiddenPath(args[0], "/restore"), nil)
		}
		return deleted, err
	}, func(w io.Writer, repo api.HiddenRepo) {
		if repo.Phase == cluster.Deleted {
			fmt.Fprintf(w, "Deleted %s. To undo that before %s: coppice repo undelete %[1]s\n", repo.Name, timeOr(repo.Until, ""))
		} else {
			fmt.Fprintf(w, "Gave up the restore of %s.\n", repo.Name)
		}
	})
}

func hiddenPath(name, rest string) string { return "/hidden-repos/" + url.PathEscape(name) + rest }

func repoUndeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "undelete NAME", Short: "Bring back a repository that was deleted within the grace period", Args: cobra.ExactArgs(1)}
	return printing(cmd, func(args []string) (api.Repo, error) {
		return call[api.Repo](cmd, http.MethodPost, hiddenPath(args[0], "/undelete"), nil)
	}, func(w io.Writer, repo api.Repo) { fmt.Fprintf(w, "Brought back %s.\n", repo.Name) })
}

func repoHiddenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "hidden", Short: "List deleted repositories that still take space, and unfinished restores", Args: cobra.NoArgs}
	return printing(cmd, func([]string) (api.HiddenRepos, error) {
		return call[api.HiddenRepos](cmd, http.MethodGet, "/hidden-repos", nil)
	}, func(w io.Writer, list api.HiddenRepos) {
		fmt.Fprintln(w, "NAME\tPHASE\tSINCE\tUNDO UNTIL")
		for _, repo := range list.Repos {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", repo.Name, repo.Phase, timeOr(repo.Since, ""), timeOr(repo.Until, "-"))
		}
	})
}

func repoRenameCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rename REPO NAME",
		Short: "Rename a repository",
		Long:  "Rename a repository. Its credentials go on working. Its old URL stops at once, and the old name is free.",
		Args:  cobra.ExactArgs(2),
	}
	return printing(cmd, func(args []string) (api.Repo, error) {
		return call[api.Repo](cmd, http.MethodPut, repoPath(args[0], ""), api.Repo{Name: args[1]})
	}, func(w io.Writer, repo api.Repo) {
		fmt.Fprintf(w, "Renamed it to %s. Give each clone the new URL with `git remote set-url`.\n", repo.Name)
	})
}

func repoTrunkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rename-trunk REPO BRANCH",
		Aliases: []string{"set-trunk"},
		Short:   "Give trunk a new name, or make another branch trunk",
		Long: `Give trunk a new name, or make another branch trunk.

BRANCH is created at trunk's tip if it does not exist. It takes over trunk's rule, and is what a clone
checks out. The old name stays as a branch that does not expire, so that clones go on working until you delete it.`,
		Args: cobra.ExactArgs(2),
	}
	return printing(cmd, func(args []string) (api.Repo, error) {
		return call[api.Repo](cmd, http.MethodPut, repoPath(args[0], ""), api.Repo{Trunk: fullRef(args[1])})
	}, func(w io.Writer, repo api.Repo) {
		fmt.Fprintf(w, "The trunk of %s is %s. No branch was deleted.\n", repo.Name, repo.Trunk)
	})
}
