package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/api"
)

const whatOutlastsAPurge = `Change any secret all the same:
- Clones, backups, restored copies, mirrors and CDNs keep what they have, and whoever has the commits can push them again.
- No import or mirror creates the ref again, but they bring any other ref that has its commits on their old server.
- The bytes stay on the nodes' disks until workers delete the packs and their space is used again.
- Files in Git LFS stay until ` + "`coppice lfs delete`" + `, and the ref's log keeps the commits' ids.
- The same content in other commits, as after a cherry-pick, is not looked for.
`

func refPurgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "purge REPO REF",
		Short: "Delete a ref and its history, so that no one can restore or fetch it",
		Long: "Delete a ref, and drop all that it has or had, with no grace period. It names the other refs that still hold any of that.\n" +
			whatOutlastsAPurge,
		Example: "  coppice ref purge demo agents/leak --yes\n  coppice ref purge demo main --former --yes    # after a force-push",
		Args:    cobra.ExactArgs(2),
	}
	yes := cmd.Flags().Bool("yes", false, "do not ask first")
	former := cmd.Flags().Bool("former", false, "keep the ref, and drop only what it has been forced away from")
	return printing(cmd, func(args []string) (purged api.Purge, _ error) {
		if !*yes {
			fmt.Fprintf(cmd.ErrOrStderr(), "This cannot be undone. Type %s to go on: ", args[1])
			if typed, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n'); strings.TrimSpace(typed) != args[1] {
				return purged, errors.New("nothing was purged; type the ref's name, or give --yes")
			}
		}
		client, err := dial()
		if err != nil {
			return purged, err
		}
		path := fmt.Sprint(refPath(args[0], "/purge", args[1]), "?former=", *former)
		err = api.Persist(func() error { return client.Do(cmd.Context(), http.MethodPost, path, nil, &purged) }) // It reads every ref.
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("%s may be purged only in part; run the same command again once every shard is up: %w", args[1], err)
		}
		return purged, err
	}, showPurge)
}

func showPurge(w io.Writer, purged api.Purge) {
	fmt.Fprintf(w, "Purged %s.\n", purged.Ref)
	if len(purged.Refs) > 0 {
		fmt.Fprintln(w, "Some of its history CAN STILL BE FETCHED, since these refs reach or carry it:")
	}
	for _, holder := range purged.Refs {
		advice := "purge it, or force-push it without that history and purge it with --former"
		if holder.Former {
			advice = "before a force-push or a deletion; purge it with --former"
		} else if cluster.MadeByQueue(holder.Ref) {
			advice = "the merge queue's; withdraw its change with `coppice queue withdraw`, and then purge it"
		}
		fmt.Fprintf(w, "  %s\t%s\n", holder.Ref, advice)
	}
	if purged.More {
		fmt.Fprintln(w, "  and more")
	}
	switch {
	case purged.Unsure != "":
		fmt.Fprintf(w, "It could not be told whether other refs hold that history: %s\n", purged.Unsure)
	case len(purged.Refs) == 0:
		fmt.Fprintln(w, "No other ref holds its own commits. They cannot be restored, and within a minute no new fetch gets them.")
	}
	fmt.Fprint(w, whatOutlastsAPurge)
}
