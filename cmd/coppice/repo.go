package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

func repoCommand() *cobra.Command {
	return group("repo", "Create, list, rename and delete repositories", repoCreateCommand(), repoListCommand(),
		repoRenameCommand(), repoTrunkCommand(), repoDeleteCommand(), repoUndeleteCommand(), repoHiddenCommand())
}

func repoCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME",
		Short: "Create an empty repository",
		Long:  "Create an empty repository. Its trunk refuses force-pushes and deletion; see `coppice policy`.",
		Args:  cobra.ExactArgs(1),
	}
	trunk := cmd.Flags().String("trunk", "", "the `branch` that a clone checks out (default main, unless the first push is of another)")
	format := cmd.Flags().String("object-format", "", "the `hash` that names objects, sha1 or sha256 (default that of the first push)")
	unlist := unlistFlag(cmd)
	return printing(cmd, func(args []string) (api.Repo, error) {
		asked := api.NewRepo{Repo: api.Repo{Name: args[0], ObjectFormat: *format}, Unlist: *unlist}
		if cmd.Flags().Changed("trunk") {
			asked.Trunk = fullRef(*trunk)
		}
		return call[api.Repo](cmd, http.MethodPost, "/repos", asked)
	}, func(w io.Writer, repo api.Repo) {
		fmt.Fprintf(w, "Created %s/%s.git\n", strings.TrimSuffix(os.Getenv("COPPICE_URL"), "/"), repo.Name)
		fmt.Fprintf(w, "For a token to push with: coppice token create --repo %s --write\n", repo.Name)
	})
}

func repoListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the repositories that the token may read", Args: cobra.NoArgs}
	return printing(cmd, func([]string) (api.Repos, error) {
		list, err := call[api.Repos](cmd, http.MethodGet, api.ReposEvenIfStale, nil)
		if !list.Unconfirmed {
			return list, err
		}
		var names []string
		for _, repo := range list.Repos {
			names = append(names, repo.Name)
		}
		return list, fmt.Errorf("the node cannot reach the catalog group, so its list may be out of date: %q; see `coppice status`", names)
	}, func(w io.Writer, list api.Repos) {
		fmt.Fprintln(w, "NAME\tTRUNK")
		for _, repo := range list.Repos {
			fmt.Fprintf(w, "%s\t%s\n", repo.Name, repo.Trunk)
		}
	})
}

// fullRef reads a ref's name as people type it: one that does not start with refs/ is a branch.
func fullRef(typed string) string { return string(auth.RefPattern(typed)) }
