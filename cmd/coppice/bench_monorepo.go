package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/bench/monorepo"
)

func benchMonorepoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "monorepo PATH",
		Short: "Compare what agents cost in a huge repository with stock Git",
		Long: `Serve the history of HEAD in the bare repository at PATH from a fresh cluster and from stock Git, and
have real Git clients start, pull and push as agents do while trunk moves. Every answer is checked.

If PATH does not exist it is generated, and kept for the next run. If it is a real history, give stock
Git its best first, with ` + "`git repack -adfb`" + ` and a commit graph. PATH is not changed.`,
		Example: "  coppice bench monorepo small.git --scale 0.01\n" +
			"  coppice bench monorepo wide.git --files 3000000 --commits 100 --only 'clone$'",
		Args: cobra.ExactArgs(1),
	}
	var c monorepo.Config
	f, shape := cmd.Flags(), shapeFlags(cmd)
	only := f.String("only", "", "play only the cases whose name matches this `regexp`")
	server := f.String("server", "dev", "the `command` that runs the cluster; its --grace must outlast the longest fetch")
	f.StringVar(&c.Binary, "binary", "", "the coppice `program` to measure (default: this one)")
	f.StringVar(&c.Dir, "dir", os.TempDir(), "the `folder` under which servers and clients keep their data meanwhile")
	f.IntVar(&c.Port, "port", 7400, "the first of the 1,000 `ports` that the servers may use")
	asJSON := f.Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		c.Source, c.Server, c.Progress = args[0], strings.Fields(*server), cmd.ErrOrStderr()
		if c.Only, err = regexp.Compile(*only); err != nil {
			return err
		}
		if _, err = os.Stat(c.Source); errors.Is(err, fs.ErrNotExist) {
			fmt.Fprintln(c.Progress, "generating", c.Source)
			err = monorepo.Generate(cmd.Context(), c.Source, shape())
		}
		if err != nil {
			return err
		}
		result, err := monorepo.Compare(cmd.Context(), c)
		if *asJSON {
			return errors.Join(err, json.NewEncoder(cmd.OutOrStdout()).Encode(result))
		}
		return errors.Join(err, result.Print(cmd.OutOrStdout()))
	}
	return cmd
}

func benchHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history PATH",
		Short: "Generate a large bare repository, to import and to fetch from",
		Args:  cobra.ExactArgs(1),
	}
	shape := shapeFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return monorepo.Generate(cmd.Context(), args[0], shape())
	}
	return cmd
}

// shapeFlags adds the flags that describe a generated repository, and returns their reader.
func shapeFlags(cmd *cobra.Command) func() monorepo.Shape {
	shape, f := monorepo.FullSize, cmd.Flags()
	f.IntVar(&shape.Files, "files", shape.Files, "files in the first commit")
	f.IntVar(&shape.Commits, "commits", shape.Commits, "commits on trunk")
	f.Uint64Var(&shape.Seed, "seed", shape.Seed, "the same seed and size give the same commits")
	scale := f.Float64("scale", 1, "multiply the files and the commits by this")
	objects := f.Int("objects", 0, "instead of --commits, make as many as give about so many objects")
	return func() monorepo.Shape {
		if *objects > 0 {
			return shape.Scaled(*scale).WithObjects(*objects)
		}
		return shape.Scaled(*scale)
	}
}
