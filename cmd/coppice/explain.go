package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/service/fetch"
)

func explainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain REPO REF",
		Short: "Show a ref's record, and the packs and ranges that a fetch of it would use",
		Args:  cobra.ExactArgs(2),
	}
	haves := cmd.Flags().StringSlice("have", nil, "the full `id` of a commit that the client has (default: a clone)")
	return printing(cmd, func(args []string) (fetch.Explanation, error) {
		path := url.URL{Path: "/explain/" + fullRef(args[1]), RawQuery: url.Values{"have": *haves}.Encode()}
		return call[fetch.Explanation](cmd, http.MethodGet, repoPath(args[0], path.String()), nil)
	}, showExplanation)
}

func showExplanation(w io.Writer, e fetch.Explanation) {
	fmt.Fprintf(w, "%s is at %s\nVersion %d, pushed by %s at %s\n", e.Ref, e.Tip, e.Version, e.Pusher, timeOr(e.Time, ""))
	for i, l := range e.Lines {
		role, sharing := "Base", fmt.Sprint("shared, rank ", l.Rank)
		if i == 0 {
			role = "Line"
		}
		if l.Rank == line.Private {
			sharing = "private"
		}
		fmt.Fprintf(w, "\n%s %s of %s (%s): needed to position %d, covered to %d\n",
			role, l.ID, l.Ref, sharing, l.Needed, l.Covered)
		if len(l.Packs) > 0 {
			fmt.Fprintln(w, "  PACK\tBYTES\tON\tPOSITIONS\tA FETCH READS")
		}
		for _, p := range l.Packs {
			place, reads := "the bucket", "nothing"
			if len(p.Nodes) > 0 {
				place = fmt.Sprint("nodes ", p.Nodes)
			}
			if p.Entries > 0 {
				reads = fmt.Sprintf("%d bytes, %d entries", p.Bytes, p.Entries)
			}
			fmt.Fprintf(w, "  %s\t%d\t%s\t%d-%d\t%s\n", p.Name, p.Size, place, p.First, p.Last, reads)
		}
	}
	fmt.Fprintf(w, "\nA fetch would send %d objects in %d bytes.\n", e.Objects, e.Bytes)
}
