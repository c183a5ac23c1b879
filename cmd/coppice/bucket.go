package main

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"
)

func bucketCommand() *cobra.Command {
	adopt := &cobra.Command{
		Use:   "adopt",
		Short: "Use the bucket as it is, after a restore or after it was emptied",
		Long: `Use the bucket as it is, after a restore or after it was emptied.

Nodes neither write to a bucket nor delete from it if it lacks the cluster's marker, or is newer than their
own folders. This ends that. Workers will then delete every pack there that the cluster does not know,
after which newer folders of the nodes are of no use. Without --accept-loss, nothing is changed.`,
		Args: cobra.NoArgs,
	}
	accepted := adopt.Flags().Bool("accept-loss", false, "go ahead, though packs that the cluster does not know are deleted")
	adopt.RunE = func(cmd *cobra.Command, _ []string) error {
		if !*accepted {
			return errors.New("this deletes the bucket's packs that the cluster does not know; to go ahead, add --accept-loss")
		}
		if _, err := call[struct{}](cmd, http.MethodPost, "/bucket/adopt", nil); err != nil {
			return err
		}
		fmt.Fprintln(cmd.ErrOrStderr(), "The bucket is in use again. Run `coppice fsck` on each repository.")
		return nil
	}
	cmd := &cobra.Command{Use: "bucket", Short: "Look after the bucket for bulk history"}
	cmd.AddCommand(adopt)
	return cmd
}
