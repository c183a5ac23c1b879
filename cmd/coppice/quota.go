package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/server/api"
)

func quotaCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the quotas, in the order that they are tried", Args: cobra.NoArgs}
	printing(list, func([]string) (api.Quotas, error) {
		return call[api.Quotas](list, http.MethodGet, "/quotas", nil)
	}, func(w io.Writer, all api.Quotas) { showQuotas(w, all.Quotas...) })

	remove := &cobra.Command{Use: "remove GLOB", Short: "Remove a quota", Args: cobra.ExactArgs(1)}
	printing(remove, func(args []string) (cluster.Quota, error) {
		return call[cluster.Quota](remove, http.MethodDelete, "/quotas/"+url.PathEscape(args[0]), nil)
	}, func(w io.Writer, q cluster.Quota) { fmt.Fprintf(w, "Removed the quota for %s\n", q.Credentials) })
	return group("quota", "Limit what each credential may push", quotaSetCommand(), list, remove)
}

func quotaSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set GLOB",
		Short:   "Limit each token, key or trust whose name matches, over the whole cluster",
		Example: "  coppice quota set 'agent-*' --pushes-per-second 2 --bytes-per-day 5GB --refs-per-day 1000",
		Args:    cobra.ExactArgs(1),
	}
	var asked cluster.Quota
	cmd.Flags().Float64Var(&asked.PushesPerSecond, "pushes-per-second", 0, "0 is no limit, as for the others, except that a reader then has 10GB a day")
	bytes := cmd.Flags().String("bytes-per-day", "0", "the `size` of the packs sent, such as 5GB; it also bounds the names that fetches leave")
	cmd.Flags().Int64Var(&asked.RefsPerDay, "refs-per-day", 0, "branches and tags created")
	return printing(cmd, func(args []string) (cluster.Quota, error) {
		size, err := parseSize(*bytes)
		if err != nil {
			return asked, fmt.Errorf("--bytes-per-day takes a size such as 5GB: %w", err)
		}
		asked.BytesPerDay = size
		return call[cluster.Quota](cmd, http.MethodPut, "/quotas/"+url.PathEscape(args[0]), asked)
	}, func(w io.Writer, q cluster.Quota) { showQuotas(w, q) })
}

func showQuotas(w io.Writer, quotas ...cluster.Quota) {
	limit := func(set bool, value any) any {
		if !set {
			return "-"
		}
		return value
	}
	fmt.Fprintln(w, "CREDENTIALS\tPUSHES A SECOND\tBYTES A DAY\tNEW REFS A DAY")
	for _, q := range quotas {
		fmt.Fprintf(w, "%s\t%v\t%v\t%v\n", q.Credentials, limit(q.PushesPerSecond > 0, q.PushesPerSecond),
			limit(q.BytesPerDay > 0, humanize.Bytes(uint64(q.BytesPerDay))), limit(q.RefsPerDay > 0, q.RefsPerDay))
	}
}
