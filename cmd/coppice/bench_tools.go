package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/bench"
	"coppice.dev/coppice/internal/client/bench/report"
)

func benchPopulateCommand() *cobra.Command {
	c, p, assets := bench.Defaults(), bench.Population{}, bench.Assets{}
	cmd := &cobra.Command{
		Use:     "populate [URL...]",
		Short:   "Fill a repository with idle branches, tags and large files",
		Example: "  coppice bench populate --cluster .coppice/cluster.json --branches 3000000 --tags 100000",
	}
	aim := targetFlags(cmd, &c)
	cmd.Flags().IntVar(&p.Branches, "branches", 0, "branches to create, half nested and half in one folder")
	cmd.Flags().IntVar(&p.Tags, "tags", 0, "tags to create")
	cmd.Flags().IntVar(&p.From, "from", 0, "number them from here, to add to an earlier population")
	cmd.Flags().BoolVar(&p.Commits, "commits", false, "give each branch a commit of its own")
	cmd.Flags().BoolVar(&p.People, "people", false, "make people's branches and release tags, not agents' and builds'")
	cmd.Flags().Float64Var(&assets.Gigabytes, "gigabytes", 0, "history to add, in large files that do not compress")
	cmd.Flags().IntVar(&assets.Streams, "streams", 1, "branches that take those side by side")
	cmd.Flags().StringVar(&assets.Place, "place", bench.Merged, "`where` they go: trunk, branches, or merged from branches into trunk")
	cmd.RunE = func(cmd *cobra.Command, urls []string) error {
		if err := aim(urls); err != nil {
			return err
		}
		assets.From = p.From
		if assets.Gigabytes != 0 {
			if err := bench.AddAssets(cmd.Context(), c, assets); err != nil || p.Branches+p.Tags == 0 {
				return err
			}
		}
		return bench.Populate(cmd.Context(), c, p)
	}
	return cmd
}

func benchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the --json results of generators that ran side by side",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		sum := report.NewResult()
		for _, path := range paths {
			var one report.Result
			text, err := os.ReadFile(path)
			if err == nil {
				err = json.Unmarshal(text, &one)
			}
			if err != nil {
				return fmt.Errorf("reading %s: %w", path, err)
			}
			sum.Merge(&one)
		}
		return printResult(cmd, sum, *asJSON)
	}
	return cmd
}

func benchStockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stock",
		Short: "Serve a repository with stock Git, to compare against",
		Long: "Serve DIR/demo.git on loopback with `git http-backend`, with fsync and object checks on and garbage\n" +
			"collection off. Like `coppice dev`, it writes DIR/cluster.json for `coppice bench --cluster`.",
		Args: cobra.NoArgs,
	}
	dir := cmd.Flags().String("dir", ".coppice/stock", "the folder for the repository")
	port := cmd.Flags().Int("port", 7400, "the port to listen on")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		token, address := rand.Text(), fmt.Sprintf("127.0.0.1:%d", *port)
		handler, err := bench.Stock(*dir, token)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		manifest := bench.Manifest{Token: token, Nodes: []bench.Node{{URL: "http://" + address, PID: os.Getpid(), Dir: *dir}}}
		if err := manifest.Write(filepath.Join(*dir, "cluster.json")); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "git clone http://me:%s@%s/demo.git\n", token, address)
		server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
		stopWatching := context.AfterFunc(cmd.Context(), func() { server.Close() })
		defer stopWatching()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	}
	return cmd
}
