package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/faults"
)

func runCommand() *cobra.Command {
	var c faults.Config
	var tiny bool
	cmd := &cobra.Command{
		Use:   "run",
		Short: "Run a cluster on this machine under load and faults, and judge it",
		Long: "Run a cluster on this machine under load and faults, and judge it. The faults are:\n\n" +
			strings.Join(faults.Names(), ", "),
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if c.Cluster.Binary == "" {
				if c.Cluster.Binary, err = devcluster.Binary(); err != nil {
					return err
				}
			}
			if c.Cluster.Dir, err = os.MkdirTemp(c.Cluster.Dir, fmt.Sprintf("faults-%d-", c.Seed)); err != nil {
				return err
			}
			if tiny {
				c.Cluster.Env = []string{faults.TinyLimits}
			}
			c.Out = cmd.OutOrStdout()
			fmt.Fprintln(c.Out, "the record and the logs are in", c.Cluster.Dir)
			if err := verdict(faults.Run(cmd.Context(), c)); err != nil {
				return err
			}
			return removeData(c.Cluster.Dir)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&c.Cluster.Binary, "binary", "", "the coppice binary to check (default: built from this module)")
	flags.StringVar(&c.Cluster.Dir, "dir", os.TempDir(), "the folder in which the run makes its own")
	flags.IntVar(&c.Cluster.Port, "port", 1100, "the first of 200 ports, below those given to outgoing connections")
	flags.IntVar(&c.Cluster.Nodes, "nodes", 3, "how many nodes to start with")
	flags.IntVar(&c.Cluster.Replicas, "replicas", 3, "3 or 5, which is also the number of zones")
	flags.BoolVar(&c.Cluster.Disks, "disks", os.Geteuid() == 0, "give each node its own file system, which needs root")
	flags.BoolVar(&c.Cluster.OneZone, "one-zone", false, "found the cluster in one zone, then add the others and lose the first")
	flags.BoolVar(&c.Cluster.OwnHosts, "own-hosts", false, "give each node an address of its own, so that from six on each leads a shard")
	flags.BoolVar(&c.TrustDisks, "trust-disks", false, "turn that setting on, and roll no disk back")
	flags.BoolVar(&c.Fleet, "fleet", false, "add a checked queue and a webhook")
	flags.BoolVar(&c.Load.AllStories, "all-stories", false, "tell the extra stories too")
	flags.BoolVar(&tiny, "tiny", false, "run the nodes with tiny size limits")
	flags.StringArrayVar(&c.Cluster.Flags, "node-flag", nil, "a flag for every node")
	flags.Uint64Var(&c.Seed, "seed", 1, "decides the faults, their order, victims and lengths")
	flags.StringSliceVar(&c.Faults, "faults", nil, "the faults to draw from (default: all)")
	flags.DurationVar(&c.Duration, "duration", 0, "how long to go on drawing faults (default: each once)")
	flags.DurationVar(&c.Grace, "grace", 2*time.Second, "the cluster's grace period")
	flags.DurationVar(&c.ReplaceAfter, "replace-after", 30*time.Second, "when the cluster replaces a silent node")
	flags.DurationVar(&c.Timeout, "timeout", 30*time.Second, "how long to wait for what is promised")
	loadFlags(flags, &c.Load)
	return cmd
}

// removeData deletes the nodes' disks, and leaves their logs and the record.
func removeData(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension != ".log" && extension != ".gz" && err == nil {
			err = os.RemoveAll(filepath.Join(dir, entry.Name()))
		}
	}
	return err
}
