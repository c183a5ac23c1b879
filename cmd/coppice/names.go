package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/server/api"
)

func namesCommand() *cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List the credentials whose names take the most room", Args: cobra.NoArgs}
	printing(list, func([]string) (api.Namers, error) {
		return call[api.Namers](list, http.MethodGet, "/names", nil)
	}, func(w io.Writer, all api.Namers) {
		fmt.Fprintln(w, "ID\tCREDENTIAL\tSIZE")
		for _, n := range all.Credentials {
			fmt.Fprintf(w, "%s\t%s\t%s\n", n.ID, cmp.Or(n.Name, "(gone)"), humanize.IBytes(uint64(n.Bytes)))
		}
	})

	forget := &cobra.Command{
		Use:   "forget ID",
		Short: "Drop the names that a revoked credential has left",
		Long: "Drop the names that a revoked credential has left. A plain fetch then no longer lists the unlisted refs that its holders\n" +
			"fetched by name, until they do so again. No ref is changed. If this fails, run it again.",
		Args: cobra.ExactArgs(1),
	}
	printing(forget, func(args []string) (api.Namer, error) {
		return call[api.Namer](forget, http.MethodDelete, "/names/"+url.PathEscape(args[0]), nil)
	}, func(w io.Writer, n api.Namer) {
		fmt.Fprintf(w, "Dropped %s of names\n", humanize.IBytes(uint64(n.Bytes)))
	})
	return group("names", "Free the room that fetches by name have taken in the shards", list, forget)
}
