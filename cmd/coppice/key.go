package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

func keyCommand() *cobra.Command {
	add := &cobra.Command{
		Use:     "add FILE --repo NAME --read|--write",
		Short:   "Let the holder of an SSH key in",
		Example: "  coppice key add ~/.ssh/id_ed25519.pub --repo demo --write",
		Args:    cobra.ExactArgs(1),
	}
	permission := permissionFlags(add)
	printing(add, func(args []string) (api.Credential, error) {
		line, err := os.ReadFile(args[0])
		if err != nil {
			return api.Credential{}, err
		}
		asked := permission()
		asked.PublicKey = string(line)
		if strings.Contains(asked.PublicKey, "PRIVATE KEY") {
			return api.Credential{}, errors.New("that is a private key, and was not sent; give the file that ends in .pub")
		}
		return call[api.Credential](add, http.MethodPost, "/keys", asked)
	}, showAdded)
	return credentialGroup(auth.KindKey, "Add, list and revoke SSH keys", add)
}

func showAdded(w io.Writer, c api.Credential) { fmt.Fprintf(w, "Added %s (%s)\n", c.Name, c.ID) }
