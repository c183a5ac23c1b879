package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

func trustCommand() *cobra.Command {
	add := &cobra.Command{
		Use:   "add ISSUER --audience NAME --claim NAME=GLOB --repo NAME --read|--write",
		Short: "Accept the short-lived tokens of an OpenID Connect issuer",
		Long: "Accept the short-lived tokens of an OpenID Connect issuer, such as a CI system, wherever a token is\n" +
			"asked for. The audience selects the permissions, so use one audience for each set of them.",
		Example: "  coppice trust add https://token.actions.githubusercontent.com --audience coppice-ci \\\n" +
			"      --claim 'sub=repo:acme/app:*' --repo app --read",
		Args: cobra.ExactArgs(1),
	}
	permission := permissionFlags(add)
	audience := add.Flags().String("audience", "", "the audience that tokens are issued for")
	claims := add.Flags().StringToString("claim", nil, "require a claim to match, as `name=glob`")
	printing(add, func(args []string) (api.Credential, error) {
		asked := permission()
		asked.Trust = &auth.Trust{Issuer: args[0], Audience: *audience, Claims: map[string]cluster.Pattern{}}
		for name, pattern := range *claims {
			asked.Trust.Claims[name] = cluster.Pattern(pattern)
		}
		return call[api.Credential](add, http.MethodPost, "/trusts", asked)
	}, showAdded)
	return credentialGroup(auth.KindTrust, "Map the tokens of CI systems to permissions", add)
}
