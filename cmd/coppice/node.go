package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/node"
	"coppice.dev/coppice/internal/server/api"
)

// lastWordsTimeout is how long a node may take to print why it failed. Its log may be on a disk that hangs.
const lastWordsTimeout = 5 * time.Second

func nodeCommand() *cobra.Command {
	var cfg node.Config
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a cluster",
		Long: `Run one node of a cluster, until SIGINT or SIGTERM.

Every flag may also be a variable (--secret-file is COPPICE_SECRET_FILE) or a key in the --config
file. A flag beats a variable, and a variable beats the file.

The same command founds a cluster, joins one, and brings a node back whatever became of its disk.`,
		Example: `  # On git1, git2 and git3, and on any machine added later:
  coppice node --peers git1:7700,git2:7700,git3:7700 --secret-file /etc/coppice/secret`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			outliveHangups()
			if err := cfg.Load(cmd.Flags()); err != nil {
				return err
			}
			if err := cfg.Complete(); err != nil {
				return err
			}
			signals := make(chan os.Signal, 2)
			signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
			cfg.Hurried = func() bool { return len(signals) == cap(signals) }
			node.SetUpProcess(&cfg)
			err := node.Run(cmd.Context(), &cfg)
			if err != nil {
				time.AfterFunc(lastWordsTimeout, func() { os.Exit(1) })
			}
			return err
		},
	}
	configFlags(cmd, &cfg)
	cmd.AddCommand(nodeTokenCommand(), nodeRemoveCommand(), nodeAdmitCommand(), nodeCanStopCommand())
	return cmd
}

func configFlags(cmd *cobra.Command, cfg *node.Config) {
	cmd.Flags().SortFlags = false
	cmd.Flags().String("config", "", "a YAML `file` whose keys are the names of these flags")
	cfg.Flags(cmd.Flags())
	cfg.SharedFlags(cmd.Flags())
}

func nodeTokenCommand() *cobra.Command {
	var cfg node.Config
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Print the administrator's token that follows from the cluster's secret",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := cfg.Load(cmd.Flags()); err != nil {
				return err
			}
			if err := cfg.LoadSecret(); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), auth.FirstToken(cfg.Secret))
			return nil
		},
	}
	configFlags(cmd, &cfg)
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Name != "config" && flag.Name != "secret-file" })
	return cmd
}

func nodeRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NODE",
		Short: "Drain a node, and then forget it",
		Long: `Drain a node, and then forget it.

Its shards and packs move to other nodes while it goes on serving. Leave it running: it stops by
itself when nothing needs it. A node that is down is replaced at once. The removal is refused if
too few nodes would be left, and can be called off until the node has gone.`,
		Args: cobra.ExactArgs(1),
	}
	cancel := cmd.Flags().Bool("cancel", false, "call off the node's removal")
	return printing(cmd, func(args []string) (api.Leaving, error) {
		if *cancel {
			return call[api.Leaving](cmd, http.MethodPost, nodePath(args[0], "/keep"), nil)
		}
		return call[api.Leaving](cmd, http.MethodDelete, nodePath(args[0], ""), nil)
	}, func(w io.Writer, answer api.Leaving) {
		if answer.Leaving {
			fmt.Fprintf(w, "%s is leaving. `coppice status` lists it until it has been drained.\n", answer.Node)
		} else {
			fmt.Fprintf(w, "%s is staying.\n", answer.Node)
		}
	})
}

func nodeCanStopCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "can-stop NODE",
		Short: "Check whether a node may be stopped now",
		Long: `Check whether a node may be stopped now.

It succeeds if all that works now would work without the node, and nothing would be lost if the node
never came back. Otherwise it fails, and says why.

If two people or programs may ask at once, give --reserve. A yes then makes the answer no for every other
node, until this one has started again or the time is up.`,
		Example: "  until coppice node can-stop git2; do sleep 5; done && ssh git2 systemctl restart coppice",
		Args:    cobra.ExactArgs(1),
	}
	reserve := cmd.Flags().Duration("reserve", 0, "keep other nodes from being stopped for at most this `long`")
	return printing(cmd, func(args []string) (api.Stoppable, error) {
		if *reserve != 0 {
			return call[api.Stoppable](cmd, http.MethodPost, nodePath(args[0], "/can-stop"), api.Reservation{For: api.Duration(*reserve)})
		}
		return call[api.Stoppable](cmd, http.MethodGet, nodePath(args[0], "/can-stop"), nil)
	}, func(w io.Writer, answer api.Stoppable) {
		fmt.Fprintf(w, "%s may be stopped now.\n", answer.Node)
	})
}

func nodeAdmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "admit NODE",
		Short: "Let a node that was removed join again",
		Long: `Let a node that was removed join again.

A removed node exits whenever it is started under the same name and address, so that a supervisor
cannot bring it back. After this, it joins as a new node.`,
		Args: cobra.ExactArgs(1),
	}
	return printing(cmd, func(args []string) (api.Admitted, error) {
		return call[api.Admitted](cmd, http.MethodPost, nodePath(args[0], "/admit"), nil)
	}, func(w io.Writer, admitted api.Admitted) {
		fmt.Fprintf(w, "%s may join again. Start it.\n", admitted.Node)
	})
}

func nodePath(name, rest string) string { return "/nodes/" + url.PathEscape(name) + rest }
