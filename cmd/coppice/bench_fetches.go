package main

import (
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/client/bench/fetches"
)

func benchFetchesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetches PATH",
		Short: "Compare each kind of fetch with stock git upload-pack",
		Long: "Compare each kind of fetch from a cluster with the same from the bare repository at PATH.\n" +
			"Import PATH first, and give stock Git its best with `git repack -adfb` and a commit graph.",
		Example: "  coppice import big big.git && coppice bench fetches big.git --cluster .coppice/cluster.json --repo big",
		Args:    cobra.ExactArgs(1),
	}
	manifest := cmd.Flags().String("cluster", ".coppice/cluster.json", "use and watch the nodes in this `file`")
	repo := cmd.Flags().String("repo", "demo", "the repository that PATH was imported into")
	only := cmd.Flags().String("only", "", "measure only the fetches whose name has this `prefix`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var target bench.Target
		if err := target.AddCluster(*manifest, *repo); err != nil {
			return err
		}
		return fetches.Compare(cmd.Context(), target, args[0], *only, cmd.OutOrStdout())
	}
	return cmd
}
