package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/wait"
)

const reconnectDelay = time.Second

var errSilent = errors.New("the node has gone silent")

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch REPO [PREFIX]",
		Short: "Print updates of refs as they happen",
		Long: "Print updates of refs as they happen, each as its old id, its new id and its name. Those of one ref are in\n" +
			"order. A broken connection is resumed where it stopped; if updates were missed, the command fails.",
		Args: cobra.RangeArgs(1, 2),
	}
	asJSON := cmd.Flags().Bool("json", false, "print each update as JSON, with its cursor")
	cursor := cmd.Flags().String("cursor", "", "resume after the update that had this cursor")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		client, err := dial()
		if err != nil {
			return err
		}
		w := watcher{cmd: cmd, client: client, repo: args[0], cursor: *cursor, asJSON: *asJSON}
		if len(args) > 1 {
			w.prefix = fullRef(args[1])
		}
		return w.run(cmd.Context())
	}
	return cmd
}

type watcher struct {
	cmd                  *cobra.Command
	client               *api.Client
	repo, prefix, cursor string
	asJSON, connected    bool
}

func (w *watcher) run(ctx context.Context) error {
	for {
		err := w.follow(ctx)
		refusal, refused := errors.AsType[*api.Error](err)
		switch {
		case ctx.Err() != nil:
			return nil
		case !w.connected, refused && refusal.Status < http.StatusInternalServerError:
			return err
		}
		fmt.Fprintln(w.cmd.ErrOrStderr(), "Resuming, after:", err)
		wait.For(ctx, reconnectDelay)
	}
}

func (w *watcher) follow(ctx context.Context) error {
	// A node that is frozen or cut off closes nothing.
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	silent := time.AfterFunc(api.SilenceLimit, func() { hangUp(errSilent) })
	defer silent.Stop()
	query := url.Values{"prefix": {w.prefix}, "cursor": {w.cursor}}
	stream, err := w.client.Open(ctx, http.MethodGet, repoPath(w.repo, "/events?"+query.Encode()), nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	for event, err := range api.ReadEvents(stream) {
		if err != nil {
			return err
		}
		silent.Stop() // Printing may block.
		w.cursor = event.Cursor
		if !w.connected {
			w.connected = true
			fmt.Fprintln(w.cmd.ErrOrStderr(), "Watching from cursor", w.cursor)
		}
		switch {
		case event.Ref == "":
		case w.asJSON:
			_ = json.NewEncoder(w.cmd.OutOrStdout()).Encode(event) // A closed pipe ends the process.
		default:
			showUpdate(w.cmd.OutOrStdout(), event.Update)
		}
		silent.Reset(api.SilenceLimit)
	}
	return nil
}
