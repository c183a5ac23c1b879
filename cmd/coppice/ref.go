package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/server/api"
)

func refCommand() *cobra.Command {
	return group("ref", "List, move and restore refs, without a clone", refListCommand(), refShowCommand(),
		refSetCommand(), refDeleteCommand(), refLogCommand(), refRestoreCommand(), refPurgeCommand())
}

// refPath is the API's path for a ref as it was typed, below one of a repository's collections.
func refPath(repo, collection, typed string) string {
	return api.RefPath(repo, collection, fullRef(typed))
}

func refListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list REPO [PREFIX]", Short: "List a page of refs", Args: cobra.RangeArgs(1, 2)}
	limit := cmd.Flags().Int("limit", 1000, "list at most this many")
	after := cmd.Flags().String("after", "", "start after this `ref`")
	return printing(cmd, func(args []string) (api.Refs, error) {
		query := url.Values{"limit": {strconv.Itoa(*limit)}, "after": {*after}}
		if len(args) > 1 {
			query.Set("prefix", fullRef(args[1]))
		}
		return call[api.Refs](cmd, http.MethodGet, repoPath(args[0], "/refs?"+query.Encode()), nil)
	}, func(w io.Writer, page api.Refs) {
		for _, ref := range page.Refs {
			fmt.Fprintf(w, "%v\t%s\n", ref.ID, ref.Ref)
		}
		if page.Next != "" {
			fmt.Fprintf(w, "There are more: add --after %s\n", page.Next)
		}
	})
}

func refShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show REPO REF", Short: "Show a ref's tip, and who moved it last", Args: cobra.ExactArgs(2)}
	return printing(cmd, func(args []string) (api.Ref, error) {
		return call[api.Ref](cmd, http.MethodGet, refPath(args[0], "", args[1]), nil)
	}, func(w io.Writer, ref api.Ref) {
		fmt.Fprintf(w, "%v\t%s\t%s\t%s\n", ref.ID, ref.Ref, timeOr(ref.Time, ""), ref.Pusher)
	})
}

func refSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set REPO REF NEW [OLD]",
		Short: "Create a ref, or move it if its tip is OLD",
		Long: "Create a ref, or move it if its tip is OLD. NEW is the full id of an object that the repository has.\n" +
			"Without OLD, a ref that exists is refused even if it is at NEW, unless this token put it there.",
		Args: cobra.RangeArgs(3, 4),
	}
	return printing(cmd, func(args []string) (_ api.Update, err error) {
		var swap api.Swap
		if swap.New, err = object.ParseID(args[2]); err == nil && len(args) > 3 {
			swap.Old, err = object.ParseID(args[3])
		}
		if err != nil {
			return api.Update{}, err
		}
		return call[api.Update](cmd, http.MethodPut, refPath(args[0], "", args[1]), swap)
	}, showSwap)
}

func refDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete REPO REF OLD", Short: "Delete a ref if its tip is OLD", Args: cobra.ExactArgs(3)}
	return printing(cmd, func(args []string) (api.Update, error) {
		return call[api.Update](cmd, http.MethodDelete, refPath(args[0], "", args[1])+"?old="+url.QueryEscape(args[2]), nil)
	}, showSwap)
}

func refLogCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "log REPO REF", Short: "Show who moved a ref, when and from what", Args: cobra.ExactArgs(2)}
	limit := cmd.Flags().Int("limit", 100, "show at most this many updates")
	before := cmd.Flags().String("before", "", "show only updates before a `time` such as 2027-01-31T12:00:00Z")
	var lostBefore time.Time
	cmd.PostRunE = func(*cobra.Command, []string) error {
		if lostBefore.IsZero() {
			return nil
		}
		return fmt.Errorf("a part of the log was lost, so updates from before %s may be missing", timeOr(lostBefore, ""))
	}
	return printing(cmd, func(args []string) (api.Log, error) {
		query := url.Values{"limit": {strconv.Itoa(*limit)}, "before": {*before}, "partial": {"true"}}
		log, err := call[api.Log](cmd, http.MethodGet, refPath(args[0], "/log", args[1])+"?"+query.Encode(), nil)
		lostBefore = log.LostBefore
		return log, err
	}, func(w io.Writer, log api.Log) {
		fmt.Fprintln(w, "TIME\tACTION\tFROM\tTO\tBY")
		for _, e := range log.Entries {
			action := "push"
			switch {
			case e.Old.IsZero():
				action = "create"
			case e.New.IsZero():
				action = "delete"
			case e.Forced:
				action = "force"
			}
			from, to := object.Ends(e.Old, e.New)
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", timeOr(e.Time, ""), action, from, to, e.Pusher)
		}
	})
}

func refRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore REPO REF [ID]",
		Short: "Undo a force-push or a deletion",
		Long: "Put a ref back where it was before its last force-push or deletion, or at an ID from `coppice ref log`.\n" +
			"It works within the cluster's grace period, and follows the rules of a push. A repeat changes nothing.\n" +
			"To undo a restore, give the ID that the ref had before it.",
		Args: cobra.RangeArgs(2, 3),
	}
	return printing(cmd, func(args []string) (_ api.Update, err error) {
		asked := api.Restore{Ref: fullRef(args[1])}
		if len(args) > 2 {
			if asked.To, err = object.ParseID(args[2]); err != nil {
				return api.Update{}, err
			}
		}
		return call[api.Update](cmd, http.MethodPost, repoPath(args[0], "/restore"), asked)
	}, showSwap)
}

// showUpdate prints an update as Git gives it to a hook.
func showUpdate(w io.Writer, u api.Update) {
	from, to := object.Ends(u.Old, u.New)
	fmt.Fprintln(w, from, to, u.Ref)
}

// showSwap prints the answer to a compare-and-swap, which may have found nothing to do.
func showSwap(w io.Writer, u api.Update) {
	switch {
	case u.Old != u.New:
		showUpdate(w, u)
	case u.New.IsZero():
		fmt.Fprintf(w, "Nothing was changed: there is no %s.\n", u.Ref)
	default:
		fmt.Fprintf(w, "Nothing was changed: %s is at %v, and has what was asked for already.\n", u.Ref, u.New)
	}
}
