package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/crypto/ssh"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/client/bench/report"
)

func benchCommand() *cobra.Command {
	c := bench.Defaults()
	cmd := &cobra.Command{
		Use:   "bench [URL...]",
		Short: "Put a load on a repository, and report its latency",
		Long: "Push to and fetch from any repository, by HTTP or SSH, as a crowd of stock Git clients would, and check\n" +
			"every answer. It adds commits to trunk, and unlists agents/ and codex/, so do not aim it at a\n" +
			"repository that matters.",
		Example: "  coppice bench --cluster .coppice/cluster.json --rate 1000 --users 5000\n" +
			"  coppice bench http://me:TOKEN@a:7400/demo.git http://me:TOKEN@b:7400/demo.git --clients 256",
		Args: cobra.ArbitraryArgs,
	}
	aim, asJSON := targetFlags(cmd, &c), cmd.Flags().Bool("json", false, "print the result as JSON")
	loadFlags(cmd, &c)
	cmd.RunE = func(cmd *cobra.Command, urls []string) error {
		if err := aim(urls); err != nil {
			return err
		}
		result, err := bench.Run(cmd.Context(), c)
		if err != nil {
			return err
		}
		return printResult(cmd, result, *asJSON)
	}
	cmd.AddCommand(benchPopulateCommand(), benchMergeCommand(), benchStockCommand(),
		benchFetchesCommand(), benchHistoryCommand(), benchMonorepoCommand())
	return cmd
}

func loadFlags(cmd *cobra.Command, c *bench.Config) {
	f := cmd.Flags()
	f.SortFlags = false
	f.DurationVar(&c.Duration, "duration", c.Duration, "how long to measure")
	f.DurationVar(&c.Warmup, "warmup", c.Warmup, "how long to run before that")
	f.DurationVar(&c.Cooldown, "cooldown", 0, "how long to run on after that")
	f.DurationVar(&c.Timeout, "timeout", c.Timeout, "the wait after which an operation is a miss")
	f.BoolVar(&c.Audit, "audit", false, "at the end, fetch every branch of the run whole, and compare it with what was acknowledged")
	f.IntVar(&c.MaxCommands, "max-commands", c.MaxCommands, "commands under way at once, past which one is a miss; each holds about 150 KiB")
	f.BoolVar(&c.Ordinary, "ordinary", false, "play an ordinary day: users own many branches, CI has a few names, and there are reviews and plain fetches")
	f.IntVar(&c.Own, "own", c.Own, "with --ordinary, the `branches` that a user owns on average, which the run first creates")
	f.Float64Var(&c.Plain, "plain", c.Plain, "with --ordinary, plain fetches for each push; a third of them come in herds when trunk moves")
	f.Float64Var(&c.Rate, "rate", c.Rate, "pushes a second, arriving at random")
	f.Float64Var(&c.Surge, "surge", 1, "multiply --rate and --reads by this in the measured time")
	f.IntVar(&c.Herd, "herd", 0, "further `pushes`, all due as the measured time begins")
	f.IntVar(&c.Clients, "clients", 0, "saturate the server instead: so many clients push without pause")
	f.IntVar(&c.Users, "users", c.Users, "users, each working on one branch at a time")
	f.Float64Var(&c.Skew, "skew", c.Skew, "1 spreads pushes evenly; at 3, 1% of users make a fifth of them")
	f.Float64Var(&c.Force, "force", c.Force, "the chance that a push is forced")
	f.Float64Var(&c.Finish, "finish", c.Finish, "the chance that a user leaves a branch for a new one")
	f.Float64Var(&c.Keep, "keep", c.Keep, "the fraction of those branches that are not deleted")
	f.Float64Var(&c.Fetches, "fetches", c.Fetches, "fetches of a branch after each push to it")
	f.Float64Var(&c.Reads, "reads", 0, "such fetches a second of the branch that was pushed last, however few pushes succeed")
	f.BoolVar(&c.NoTags, "no-tags", false, "fetch with --no-tags")
	f.Float64Var(&c.Scatter, "scatter", 0, "the fraction of those fetches that send each request to another node")
	f.Float64Var(&c.Polls, "polls", 0, "plain fetches a second, of all branches and tags, that find nothing new")
	f.Float64Var(&c.TrunkRate, "trunk", c.TrunkRate, "changes a minute to trunk, by fetch, rebase and push")
	f.Float64Var(&c.QueueRate, "queue", 0, "changes a minute to refs/for/main, from stale clones")
	f.IntVar(&c.Racers, "racers", 0, "writers that race for trunk without pause")
	f.StringVar(&c.RacerName, "racer-name", "", "the user `name` that all racers share (default: one each)")
	f.Float64Var(&c.ReleaseRate, "releases", 0, "new annotated tags a minute")
	f.StringVar(&c.Fleet, "fleet", "", "give each user a confined token and each reader a read token, of this `kind`: stored or minted")
	f.BoolVar(&c.SSH, "ssh", false, "with --cluster, add a key and use SSH")
	f.IPVar(&c.From, "from", nil, "the local `address` to call from")
	f.IntVar(&c.GitClients, "git", 0, "stock git processes among the load, each pushing once a second")
	f.Float64Var(&c.Starts, "starts", 0, "sparse, shallow, blobless clones a second, by stock git")
	f.Float64Var(&c.Pulls, "pulls", 0, "pulls a second in such clones, by stock git")
	f.Float64Var(&c.Simulate, "simulate", 0, "the fraction of starts and pulls that send git's requests without running it")
	f.IntVar(&c.Behind, "behind", c.Behind, "how many `commits` a clone that pulls lacks when the run starts, on average")
	f.StringVar(&c.ReadToken, "read-token", "", "the `token` for readers' fetches of branches, if not the same; with --ordinary it is CI's, and should be shared")
	f.IntSliceVar(&c.PIDs, "pid", nil, "report the CPU and memory of these server processes")
	f.StringSliceVar(&c.Dirs, "dir", nil, "report the disk that these folders take")
}

// targetFlags adds the flags that name a repository, and returns what completes c from them.
func targetFlags(cmd *cobra.Command, c *bench.Config) func(urls []string) error {
	f := cmd.Flags()
	manifest := f.String("cluster", "", "use and watch every node in this cluster.json `file`")
	repo := f.String("repo", "demo", "the repository, with --cluster or COPPICE_URL")
	f.StringVar(&c.Token, "token", "", "the password to send (default: the URL's, or COPPICE_TOKEN)")
	f.IntVar(&c.Files, "files", c.Files, "files in the first commit, if the repository is empty")
	f.Func("ssh-key", "the `file` of the private key for ssh:// URLs, with no passphrase", func(path string) error {
		text, err := os.ReadFile(path)
		if err == nil {
			c.Key, err = ssh.ParsePrivateKey(text)
		}
		return err
	})
	return func(urls []string) (err error) {
		c.Progress = cmd.ErrOrStderr()
		if *manifest != "" {
			err = c.AddCluster(*manifest, *repo)
		} else if node := os.Getenv("COPPICE_URL"); len(urls) == 0 && node != "" {
			urls = []string{node + "/" + *repo + ".git"}
		}
		for _, address := range urls {
			err = errors.Join(err, c.AddURL(address))
		}
		if err == nil && len(c.URLs) == 0 {
			err = errors.New("give a repository's URL, or --cluster with the cluster.json of `coppice dev`")
		}
		c.Token = cmp.Or(c.Token, os.Getenv("COPPICE_TOKEN"))
		return err
	}
}

func printResult(cmd *cobra.Command, result *report.Result, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	} else {
		_, err = fmt.Fprint(cmd.OutOrStdout(), result)
	}
	if result.Wrong > 0 {
		return fmt.Errorf("the server gave %d wrong answers", result.Wrong)
	}
	return err
}
