package main

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

func upgradeCommand() *cobra.Command {
	finish := &cobra.Command{
		Use:   "finish",
		Short: "Move the cluster to the format of the release that its nodes now run",
		Long: `Move the cluster to the format of the release that its nodes now run.

First restart the nodes with the new release, one at a time. Until this command they write nothing
that the earlier release cannot read, so any may go back. After it, the earlier release is refused.

It fails, and names them, if any nodes are down or have yet to be upgraded. The cluster serves
throughout, and carries on if the command is interrupted.`,
		Args: cobra.NoArgs,
	}
	printing(finish, func([]string) (api.Upgrade, error) {
		for told := false; ; told = true {
			upgrade, err := call[api.Upgrade](finish, http.MethodPost, "/upgrade/finish", nil)
			if err != nil || upgrade.Target == 0 {
				return upgrade, err
			}
			if !told {
				fmt.Fprintf(finish.ErrOrStderr(), "Moving from format %d to format %d.\n", upgrade.Format, upgrade.Target)
			}
			wait.For(finish.Context(), time.Second) // If it is interrupted, the next call fails.
		}
	}, func(w io.Writer, upgrade api.Upgrade) {
		fmt.Fprintf(w, "The cluster is in format %d, and nothing is left to do.\n", upgrade.Format)
	})
	return group("upgrade", "Finish a rolling upgrade", finish)
}
