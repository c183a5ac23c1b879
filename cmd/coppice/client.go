package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/server/api"
)

// dial returns a client for the node that the environment names.
func dial() (*api.Client, error) {
	client := &api.Client{URL: os.Getenv("COPPICE_URL"), Token: os.Getenv("COPPICE_TOKEN")}
	if client.URL == "" || client.Token == "" {
		return nil, errors.New("set COPPICE_URL to any node's URL and COPPICE_TOKEN to a token; `coppice dev` prints both")
	}
	if parsed, err := url.Parse(client.URL); err != nil || parsed.Host == "" || parsed.User != nil {
		return nil, errors.New("COPPICE_URL must look like http://127.0.0.1:7400, with no user name or token in it")
	}
	return client, nil
}

// call makes one call to the API, and returns its answer.
func call[T any](cmd *cobra.Command, method, path string, in any) (out T, err error) {
	client, err := dial()
	if err == nil {
		err = client.Do(cmd.Context(), method, path, in, &out)
	}
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Status == http.StatusUnauthorized {
		err = fmt.Errorf("%w\nIf COPPICE_TOKEN came from `coppice node token`, check that it was given this cluster's secret", err)
	}
	return out, err
}

// printing completes a command that gets one answer, and prints it for people or, with --json, as
// JSON. In the form for people, tabs separate columns.
func printing[T any](cmd *cobra.Command, get func(args []string) (T, error), show func(io.Writer, T)) *cobra.Command {
	asJSON := cmd.Flags().Bool("json", false, "print the answer as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		answer, err := get(args)
		if err != nil {
			return err
		}
		if *asJSON {
			encoder := json.NewEncoder(cmd.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(answer)
		}
		table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		show(table, answer)
		return table.Flush()
	}
	return cmd
}

// group returns a command that only holds others.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	// Without Args and RunE, cobra answers a misspelt subcommand with help and success.
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	cmd.AddCommand(commands...)
	return cmd
}

var repoPath = api.RepoPath

func timeOr(t time.Time, unset string) string {
	if t.IsZero() {
		return unset
	}
	return t.Local().Format(time.DateTime)
}
