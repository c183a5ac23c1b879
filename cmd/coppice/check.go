package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/api"
)

func checkCommand() *cobra.Command {
	return group("check", "Report and show the checks of a commit", checkSetCommand(), checkShowCommand())
}

// gitHubPath is repoPath for the routes that follow GitHub's.
func gitHubPath(repo string, parts ...string) string {
	return (&url.URL{Path: "/api/v3/repos/" + (&cluster.Repo{Name: repo}).FullName()}).JoinPath(parts...).EscapedPath()
}

var checkStates = map[string]checks.State{"pass": checks.Success, "fail": checks.Failure, "pending": checks.Pending}

func checkSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set REPO COMMIT NAME pass|fail|pending",
		Short:   "Report a check or an approval of a commit, by its full id",
		Example: "  coppice check set demo $(git rev-parse HEAD) tests pass --url https://ci.example.com/runs/7",
		Args:    cobra.ExactArgs(4),
	}
	var status api.NewStatus
	cmd.Flags().StringVar(&status.Description, "description", "", "a few `words` for the change's author")
	cmd.Flags().StringVar(&status.TargetURL, "url", "", "where to read more")
	return printing(cmd, func(args []string) (api.Status, error) {
		if status.Context, status.State = args[2], checkStates[args[3]]; status.State == "" {
			return api.Status{}, fmt.Errorf("say pass, fail or pending, and not %q", args[3])
		}
		return call[api.Status](cmd, http.MethodPost, gitHubPath(args[0], "statuses", args[1]), status)
	}, showCheck)
}

func checkShowCommand() *cobra.Command {
	type combined struct {
		State    checks.State `json:"state"`
		Statuses []api.Status `json:"statuses"`
	}
	cmd := &cobra.Command{Use: "show REPO COMMIT", Short: "Show the latest report of each check of a commit or a ref", Args: cobra.ExactArgs(2)}
	return printing(cmd, func(args []string) (combined, error) {
		return call[combined](cmd, http.MethodGet, gitHubPath(args[0], "commits", args[1], "status")+"?per_page=100", nil)
	}, func(w io.Writer, all combined) {
		for _, status := range all.Statuses {
			showCheck(w, status)
		}
	})
}

func showCheck(w io.Writer, s api.Status) {
	fmt.Fprintf(w, "%s\t%s\t%s\t%s", s.Context, s.State, timeOr(s.CreatedAt, ""), s.Creator.Login)
	for _, text := range []*string{s.Description, s.TargetURL} {
		if text != nil {
			fmt.Fprintf(w, "\t%q", *text)
		}
	}
	fmt.Fprintln(w)
}
