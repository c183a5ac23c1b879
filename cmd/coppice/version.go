package main

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/node"
)

func versionCommand() *cobra.Command {
	type build struct {
		Version  string `json:"version"`
		Go       string `json:"go"`
		Platform string `json:"platform"`
		Format   int    `json:"format"`
	}
	cmd := &cobra.Command{Use: "version", Short: "Print this program's version", Args: cobra.NoArgs}
	return printing(cmd, func([]string) (build, error) {
		return build{node.Version(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH, cluster.NewestFormat}, nil
	}, func(w io.Writer, b build) {
		fmt.Fprintf(w, "coppice %s (%s, %s), format %d\n", b.Version, b.Go, b.Platform, b.Format)
	})
}
