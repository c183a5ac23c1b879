package main

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/test/faults"
	"coppice.dev/coppice/test/faults/record"
	"coppice.dev/coppice/test/faults/workload"
)

func loadCommand() *cobra.Command {
	var c workload.Config
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "load RECORD",
		Short: "Load a running cluster whose faults come from outside, and judge it",
		Long: `Load a running cluster whose faults come from outside, and judge it.

When the time is up, or on SIGINT, it reads everything back. The faults must have ended by then.
Several may run at once, under different names. Run "coppice fsck" afterwards.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if c.Dir, err = os.MkdirTemp("", "faults-"); err != nil {
				return err
			}
			defer os.RemoveAll(c.Dir)
			if c.Log, err = record.Create(args[0]); err != nil {
				return err
			}
			if err := errors.Join(load(cmd.Context(), c, duration), c.Log.Close()); err != nil {
				return err
			}
			return verdict(faults.Judge(cmd.OutOrStdout(), args[0]))
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&c.URLs, "urls", nil, "the URL of each node")
	flags.StringVar(&c.Token, "token", "", "a token that may write (default $COPPICE_TOKEN)")
	flags.StringVar(&c.Repo, "repo", "demo", "the repository, whose trunk only recorders may move")
	flags.StringVar(&c.Name, "name", "r"+time.Now().Format("150405"), "a name that no other recorder has had")
	flags.DurationVar(&duration, "duration", time.Minute, "how long to keep the load up")
	flags.DurationVar(&c.Stall, "stall", 6*time.Second, "how long some uploads pause: make it more than the grace period")
	flags.DurationVar(&c.Timeout, "timeout", 2*time.Minute, "how long to try each read at the end")
	flags.BoolVar(&c.Unlisted, "unlisted", true, "a plain fetch may leave out branches; turn it off if the policy lists them all")
	loadFlags(flags, &c)
	_ = cmd.MarkFlagRequired("urls") // the flag exists
	return cmd
}

func load(ctx context.Context, c workload.Config, duration time.Duration) error {
	if c.Token == "" {
		c.Token = os.Getenv("COPPICE_TOKEN")
	}
	l := workload.New(c)
	if err := l.Prepare(ctx); err != nil {
		return err
	}
	loading, stop := context.WithTimeout(ctx, duration)
	defer stop()
	l.Run(loading)
	l.Finish(context.WithoutCancel(ctx))
	return nil
}
