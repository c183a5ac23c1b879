// Coppice is a Git server for one huge repository that thousands push to at once. This command runs
// its nodes, and administers them.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "coppice",
		Short: "A Git server for one huge repository that thousands push to at once",
		Long: `A Git server for one huge repository that thousands push to at once.

Start with "coppice dev". The commands that administer a cluster read COPPICE_URL and COPPICE_TOKEN.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return fmt.Errorf("%w; see `%s --help`", err, cmd.CommandPath())
	})
	root.AddCommand(
		devCommand(), nodeCommand(), statusCommand(), recoverCommand(), fsckCommand(),
		repoCommand(), importCommand(), policyCommand(), tokenCommand(), keyCommand(), trustCommand(),
		refCommand(), explainCommand(), watchCommand(),
		benchCommand(), versionCommand(),
	)
	return root
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "coppice:", err)
		os.Exit(1)
	}
}
