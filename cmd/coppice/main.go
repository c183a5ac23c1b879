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

// root is the command that all others add themselves to, each from its own file.
var root = &cobra.Command{
	Use:           "coppice",
	Short:         "A Git server for one huge repository that thousands push to at once",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "coppice:", err)
		os.Exit(1)
	}
}
