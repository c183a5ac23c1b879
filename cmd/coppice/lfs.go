package main

import (
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"
)

func lfsCommand() *cobra.Command {
	remove := &cobra.Command{
		Use:   "delete REPO OID",
		Short: "Delete a file for good, by its full SHA-256; commits keep their pointers to it",
		Args:  cobra.ExactArgs(2),
	}
	printing(remove, func(args []string) (struct{}, error) {
		return call[struct{}](remove, http.MethodDelete, repoPath(args[0], "/lfs/"+url.PathEscape(args[1])), nil)
	}, func(w io.Writer, _ struct{}) {
		fmt.Fprintln(w, "Deleted. Its space comes back after the grace period.")
	})
	return group("lfs", "Look after the files in Git LFS", remove)
}
