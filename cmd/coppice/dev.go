package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/client/dev"
	"coppice.dev/coppice/internal/node"
)

func devCommand() *cobra.Command {
	var options dev.Options
	var cfg node.Config
	shared := pflag.NewFlagSet("", pflag.ContinueOnError)
	cfg.SharedFlags(shared)
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, until SIGINT or SIGTERM.

Each node is its own process, with its own folder and loopback ports. DIR/cluster.json lists them,
with the administrator's token and the command that brings each back. Started again on the same DIR,
the cluster has all its data.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shared.VisitAll(func(flag *pflag.Flag) {
				if flag.Changed {
					options.NodeFlags = append(options.NodeFlags, "--"+flag.Name+"="+flag.Value.String())
				}
			})
			options.Settings = cfg.Settings()
			ctx, stop := untilHangup(cmd.Context())
			defer stop()
			return dev.Run(ctx, options, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.Nodes, "nodes", 0, "how `many` nodes to run (default 3, or as last time)")
	flags.IntVar(&options.Replicas, "replicas", 0,
		"how `many` copies to keep of everything: 1, 3 or 5 (default 3, or 1 with fewer nodes)")
	flags.StringVar(&options.Dir, "dir", ".coppice", "the `folder` for the cluster's data and logs")
	flags.IntVar(&options.Port, "port", 0,
		"the first of the 1,000 `ports` that it may use (default 7400, or as last time)")
	flags.AddFlagSet(shared)
	return cmd
}
