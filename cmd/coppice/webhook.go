package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/api"
)

const (
	webhookSecretHelp = "the `text` that signs each delivery"
	webhookOriginHelp = "the `URL` at which the receiver reaches this cluster, if not COPPICE_URL"
)

func webhookCommand() *cobra.Command {
	list := &cobra.Command{Use: "list REPO", Short: "List the webhooks, and how far behind each is", Args: cobra.ExactArgs(1)}
	printing(list, func(args []string) (api.Webhooks, error) {
		return call[api.Webhooks](list, http.MethodGet, repoPath(args[0], "/webhooks"), nil)
	}, func(w io.Writer, all api.Webhooks) { showWebhooks(w, all.Webhooks...) })

	remove := &cobra.Command{Use: "remove REPO ID", Short: "Remove a webhook, and the events that wait for it", Args: cobra.ExactArgs(2)}
	printing(remove, func(args []string) (cluster.Webhook, error) {
		return call[cluster.Webhook](remove, http.MethodDelete, webhookPath(args), nil)
	}, sayOfWebhook("Removed"))
	return group("webhook", "Tell CI and other systems of pushes and landings",
		webhookAddCommand(), list, webhookShowCommand(), webhookSetCommand(), remove)
}

func webhookPath(args []string) string {
	return repoPath(args[0], "/webhooks/"+url.PathEscape(args[1]))
}

func sayOfWebhook(verb string) func(io.Writer, cluster.Webhook) {
	return func(w io.Writer, hook cluster.Webhook) {
		fmt.Fprintf(w, "%s the webhook %s, for %s\n", verb, hook.ID, hook.URL)
	}
}

func webhookAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add REPO URL --secret SECRET",
		Short:   "Send each later event to a URL, as GitHub would",
		Example: "  coppice webhook add demo https://ci.example.com/hook --secret \"$SECRET\" --prefix refs/queue/ --event push",
		Args:    cobra.ExactArgs(2),
	}
	var asked cluster.Webhook
	cmd.Flags().StringVar(&asked.Secret, "secret", "", webhookSecretHelp)
	cmd.Flags().StringVar(&asked.Origin, "origin", "", webhookOriginHelp)
	cmd.Flags().StringSliceVar(&asked.Prefixes, "prefix", nil,
		"only refs that begin with this `text`; repeatable (default refs/heads/, refs/tags/ and refs/queue/)")
	cmd.Flags().StringSliceVar(&asked.Events, "event", nil, "only this `kind`: push, merge_group or queue; repeatable")
	return printing(cmd, func(args []string) (cluster.Webhook, error) {
		asked.URL = args[1]
		return call[cluster.Webhook](cmd, http.MethodPost, repoPath(args[0], "/webhooks"), asked)
	}, sayOfWebhook("Added"))
}

func webhookSetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set REPO ID", Short: "Change a webhook, and keep the events that wait for it", Args: cobra.ExactArgs(2)}
	var asked api.WebhookChange
	cmd.Flags().StringVar(&asked.URL, "to", "", "the receiver's new `URL`")
	cmd.Flags().StringVar(&asked.Secret, "secret", "", webhookSecretHelp)
	cmd.Flags().StringVar(&asked.Origin, "origin", "", webhookOriginHelp)
	cmd.Flags().BoolVar(&asked.On, "on", false, "switch it on after a restore")
	cmd.Flags().StringSliceVar(&asked.Events, "event", nil, "only this `kind`, even of the events that wait; repeatable")
	cmd.MarkFlagsOneRequired("to", "secret", "origin", "event", "on")
	return printing(cmd, func(args []string) (cluster.Webhook, error) {
		return call[cluster.Webhook](cmd, http.MethodPatch, webhookPath(args), asked)
	}, sayOfWebhook("Changed"))
}

func webhookShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show REPO ID", Short: "Show a webhook's latest failures", Args: cobra.ExactArgs(2)}
	return printing(cmd, func(args []string) (api.Webhook, error) {
		all, err := call[api.Webhooks](cmd, http.MethodGet, repoPath(args[0], "/webhooks"), nil)
		for _, hook := range all.Webhooks {
			if hook.ID == args[1] {
				return hook, nil
			}
		}
		return api.Webhook{}, cmp.Or(err, errors.New("there is no such webhook; `coppice webhook list` shows them"))
	}, func(w io.Writer, hook api.Webhook) {
		showWebhooks(w, hook)
		if len(hook.Failures) > 0 {
			fmt.Fprintln(w, "\nFAILED\tEVENT\tREF\tDROPPED\tERROR")
		}
		for _, f := range hook.Failures {
			fmt.Fprintf(w, "%s\t%s\t%s\t%t\t%s\n", f.Time.Format(time.RFC3339), f.Event, f.Ref, f.Dropped, f.Error)
		}
	})
}

func showWebhooks(w io.Writer, hooks ...api.Webhook) {
	fmt.Fprintln(w, "ID\tURL\tEVENTS\tPREFIXES\tDELIVERED\tDROPPED\tWAITING")
	for _, h := range hooks {
		waiting := fmt.Sprint(h.Waiting)
		if h.Off {
			waiting = "(switched off)"
		} else if h.Waiting > 0 {
			waiting += " since " + h.Oldest.Format(time.RFC3339)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%s\n",
			h.ID, h.URL, strings.Join(h.Events, ","), strings.Join(h.Prefixes, " "), h.Delivered, h.Dropped, waiting)
	}
}
