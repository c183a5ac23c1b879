// Faultcheck is the fault checker's command line. See docs/faults.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coppice.dev/coppice/test/faults"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/workload"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{
		Use: "faultcheck", Short: "Check that Coppice keeps its promises while machines fail", SilenceUsage: true,
	}
	root.AddCommand(runCommand(), loadCommand(), judgeCommand())
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func judgeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "judge RECORD...",
		Short: "Judge records again, such as those of several recorders of one cluster",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (err error) {
			for _, path := range paths {
				err = errors.Join(err, verdict(faults.Judge(cmd.OutOrStdout(), path)))
			}
			return err
		},
	}
}

func verdict(violations []*record.Violation, err error) error {
	if err == nil && len(violations) > 0 {
		err = fmt.Errorf("%d violations", len(violations))
	}
	return err
}

func loadFlags(flags *pflag.FlagSet, c *workload.Config) {
	usual := faults.UsualLoad
	flags.Float64Var(&c.Rate, "rate", usual.Rate, "actions a second, of which four in five are pushes")
	flags.Float64Var(&c.TrunkRate, "trunk-rate", usual.TrunkRate, "changes to trunk a second")
	flags.Float64Var(&c.LogRate, "log-rate", usual.LogRate, "reads of the ref log a second")
	flags.Float64Var(&c.LargeShare, "large-share", usual.LargeShare, "the share of commits that write a file of 2 MiB")
	flags.IntVar(&c.Users, "users", usual.Users, "how many user names there are")
	flags.IntVar(&c.Stock, "stock", usual.Stock, "how many clients run stock Git")
}
