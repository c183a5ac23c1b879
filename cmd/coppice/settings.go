package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster/catalog"
	"coppice.dev/coppice/internal/server/api"
)

func settingsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "settings",
		Short: "Show and change the settings of the whole cluster",
		Long: `Show and change the settings of the whole cluster.

The founders' flags give the first values. After that a node's flags change nothing, and "coppice status"
names any node whose flags disagree.`,
		Args: cobra.NoArgs,
	}
	cmd.AddCommand(settingsSetCommand())
	return printing(cmd, func([]string) (api.Settings, error) { return getSettings(cmd) }, showSettings)
}

func getSettings(cmd *cobra.Command) (api.Settings, error) {
	return call[api.Settings](cmd, http.MethodGet, "/settings", nil)
}

func showSettings(w io.Writer, all api.Settings) {
	fmt.Fprintln(w, "SETTING\tVALUE\tMEANING")
	for _, setting := range all.Settings {
		fmt.Fprintf(w, "%s\t%s\t%s\n", setting.Name, cmp.Or(setting.Value, "-"), setting.Help)
	}
}

func settingsSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set SETTING VALUE",
		Short:   "Change a setting on every node, with no restart",
		Example: "  coppice settings set grace 4h",
		Args:    cobra.ExactArgs(2),
	}
	return printing(cmd, func(args []string) (catalog.Setting, error) {
		return call[catalog.Setting](cmd, http.MethodPut, "/settings/"+url.PathEscape(args[0]), api.NewValue{Value: args[1]})
	}, func(w io.Writer, setting catalog.Setting) {
		fmt.Fprintf(w, "%s is now %s.\n", setting.Name, setting.Value)
	})
}
