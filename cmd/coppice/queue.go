package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/repo/checks"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

// maxOutage is how long `queue wait` goes on asking a node that has stopped answering.
const maxOutage = time.Minute

func queueCommand() *cobra.Command {
	cmd := group("queue", "List, wait for, approve and withdraw the changes that wait for a branch's checks",
		queueListCommand(), changeCommand("show", "Show a change and its checks", http.MethodGet), queueWaitCommand(),
		queueApproveCommand(), changeCommand("withdraw", "Take a change out of the queue", http.MethodDelete))
	cmd.PersistentFlags().String("branch", "", "the queue of this `branch` (default: trunk)")
	return cmd
}

// queuePath is the API's path for a queue, given REPO, or for a change, given REPO and COMMIT. More parameters may follow it.
func queuePath(cmd *cobra.Command, args []string) string {
	path := "/queue"
	if len(args) > 1 {
		path += "/" + url.PathEscape(args[1])
	}
	return repoPath(args[0], path) + "?branch=" + url.QueryEscape(cmd.Flag("branch").Value.String())
}

func queueListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list REPO", Short: "List the changes that wait, the oldest first", Args: cobra.ExactArgs(1)}
	ended := cmd.Flags().Bool("ended", false, "list those that have landed or been dropped, the latest first")
	limit := cmd.Flags().Int("limit", 1000, "list at most this many")
	after := cmd.Flags().String("after", "", "go on from the page that gave this `cursor`")
	return printing(cmd, func(args []string) (api.Changes, error) {
		query := url.Values{"ended": {strconv.FormatBool(*ended)}, "limit": {strconv.Itoa(*limit)}, "after": {*after}}
		return call[api.Changes](cmd, http.MethodGet, queuePath(cmd, args)+"&"+query.Encode(), nil)
	}, func(w io.Writer, page api.Changes) {
		fmt.Fprintln(w, "COMMIT\tQUEUED\tBY\tSTATE\tSUBJECT")
		for _, c := range page.Changes {
			fmt.Fprintf(w, "%v\t%s\t%s\t%s\t%q\n", c.Commit, timeOr(c.Queued, ""), c.Pusher, stateOf(c), c.Subject)
		}
		if page.Next != "" {
			fmt.Fprintf(w, "There are more: add --after %s\n", page.Next)
		}
	})
}

func stateOf(c api.Change) string {
	if c.Held != "" {
		return "held"
	}
	for _, check := range c.Checks {
		if check.State == checks.Pending {
			return "waiting for " + check.Name
		}
	}
	return strings.TrimSuffix(string(c.State)+": "+string(c.Reason), ": ")
}

func changeCommand(verb, short, method string) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " REPO COMMIT", Short: short, Args: cobra.ExactArgs(2)}
	return printing(cmd, func(args []string) (api.Change, error) {
		return call[api.Change](cmd, method, queuePath(cmd, args), nil)
	}, showChange)
}

func queueApproveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "approve REPO COMMIT", Short: "Approve every commit of a change", Args: cobra.ExactArgs(2)}
	var approval api.NewApproval
	cmd.Flags().StringVar(&approval.Name, "name", "", "give only this `approval` (default: each that you may)")
	cmd.Flags().StringVar(&approval.Description, "description", "", "a few `words` for the change's author")
	return printing(cmd, func(args []string) (api.Change, error) {
		return call[api.Change](cmd, http.MethodPost, strings.Replace(queuePath(cmd, args), "?", "/approvals?", 1), approval)
	}, showChange)
}

func queueWaitCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "wait REPO COMMIT", Short: "Wait until a change has landed, and fail if it is dropped", Args: cobra.ExactArgs(2)}
	var change api.Change
	cmd.PostRunE = func(*cobra.Command, []string) error {
		switch change.State {
		case checks.Landed:
			return nil
		case checks.Unknown:
			return errors.New(change.Message)
		}
		return fmt.Errorf("the change was dropped: %s", change.Message)
	}
	return printing(cmd, func(args []string) (_ api.Change, err error) {
		var told string
		for answered := (time.Time{}); ; {
			change, err = call[api.Change](cmd, http.MethodGet, queuePath(cmd, args)+"&wait=5s", nil)
			refusal, refused := errors.AsType[*api.Error](err)
			if refused && answered.IsZero() { // The address is right, so an outage is worth waiting out.
				answered = time.Now()
			}
			switch mayPass := !refused || refusal.Status >= http.StatusInternalServerError; {
			case err == nil && change.State == checks.Waiting:
				answered = time.Now()
				if change.Held != "" && change.Held != told {
					fmt.Fprintf(cmd.ErrOrStderr(), "The change is held: %s\n", change.Held)
					told = change.Held
				}
				_ = cmd.Flag("branch").Value.Set(change.Branch) // Trunk may be renamed. Any string is a valid value.
			case err == nil, !mayPass, time.Since(answered) > maxOutage, !wait.For(cmd.Context(), time.Second):
				return change, err
			}
		}
	}, showChange)
}

func showChange(w io.Writer, c api.Change) {
	fmt.Fprintf(w, "Change:\t%v %q\nQueued:\t%s, for %s, by %s\n", c.Commit, c.Subject, timeOr(c.Queued, ""), c.Branch, c.Pusher)
	switch c.State {
	case checks.Landed:
		fmt.Fprintf(w, "Landed as:\t%v\n", c.LandedAs)
	case checks.Dropped:
		fmt.Fprintf(w, "Dropped:\t%s\n", c.Message)
	case checks.Unknown:
		fmt.Fprintf(w, "Unknown:\t%s\n", c.Message)
	default:
		fmt.Fprintf(w, "Kept at:\t%s\n", c.Ref)
		if c.Held != "" {
			fmt.Fprintf(w, "Held:\t%s\n", c.Held)
		}
		if c.Candidate != nil {
			fmt.Fprintf(w, "Candidate:\t%v %s\n", c.Candidate.Commit, c.Candidate.Ref)
		}
	}
	for _, check := range c.Checks {
		fmt.Fprintf(w, "Check %s:\t%s on %v %s", check.Name, check.State, check.Commit, check.URL)
		if check.By != "" {
			fmt.Fprintf(w, " by %q", check.By)
		}
		fmt.Fprintln(w)
	}
}
