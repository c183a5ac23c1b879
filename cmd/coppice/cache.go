package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/client/cache"
	"coppice.dev/coppice/internal/server/gateway"
)

func cacheCommand() *cobra.Command {
	var config cache.Config
	var address, disk, certFile, keyFile string
	cmd := &cobra.Command{
		Use:   "cache",
		Short: "Run a cache for clients that are far from the cluster",
		Long: `Run a cache for clients that are far from the cluster, until SIGINT or SIGTERM.

Git's URLs are the same at its address. It needs no secret and no token: the cluster judges every
request, and gives every tip. It keeps the bytes of packs and of LFS files, and may lose them at any time.`,
		Example: "  coppice cache --upstream https://git.example.com --dir /var/cache/coppice --http :7400",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			bytes, err := parseSize(disk)
			switch {
			case err != nil:
				return fmt.Errorf("--disk takes a size such as 200GiB, and not %q", disk)
			case config.Dir == "" || address == "":
				return pointToHelp(cmd, errors.New("give --upstream, --dir and --http"))
			case (certFile == "") != (keyFile == ""):
				return errors.New("--tls-cert and --tls-key go together")
			}
			var certificate *tls.Config
			if certFile != "" {
				if certificate, err = gateway.LoadTLS(certFile, keyFile); err != nil {
					return err
				}
			}
			outliveHangups()
			config.DiskBytes = bytes
			c, err := cache.New(cmd.Context(), config)
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			slog.Info("serving", "http", listener.Addr(), "upstream", config.Upstream)
			return c.Serve(cmd.Context(), listener, certificate)
		},
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&config.Upstream, "upstream", "", "the cluster's `URL`")
	flags.StringVar(&config.Dir, "dir", "", "the `folder` for what it keeps")
	flags.StringVar(&address, "http", "", "the `address` to serve on")
	flags.StringVar(&disk, "disk", "50GiB", "the most to keep there, as a `size`")
	flags.StringVar(&certFile, "tls-cert", "", "a certificate `file`, to serve HTTPS")
	flags.StringVar(&keyFile, "tls-key", "", "the `file` of its key")
	return cmd
}
