package main

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
	"coppice.dev/coppice/internal/support/typed"
)

func trustCommand() *cobra.Command {
	add := &cobra.Command{
		Use:   "add ISSUER --audience NAME --claim NAME=GLOB --repo NAME --read|--write",
		Short: "Accept the short-lived tokens of an OpenID Connect issuer",
		Long: "Accept the short-lived tokens of an OpenID Connect issuer, such as a CI system, wherever a token is\n" +
			"asked for. The audience selects the permissions, so use one audience for each set of them.\n" +
			"In --refs, a claim's name in braces stands for its value, as in 'agents/{sub}/*'.",
		Example: "  coppice trust add https://token.actions.githubusercontent.com --audience coppice-ci \\\n" +
			"      --claim 'sub=repo:acme/app:*' --repo app --read",
		Args: cobra.ExactArgs(1),
	}
	permission := permissionFlags(add)
	audience := add.Flags().String("audience", "", "the audience that tokens are issued for")
	claims := add.Flags().StringArray("claim", nil, "require a claim to match, as `name=glob`; given a name twice, either will do")
	keys := add.Flags().String("keys", "", "a `file` with the issuer's JSON Web Key Set, if nodes cannot call the issuer")
	printing(add, func(args []string) (_ api.Credential, err error) {
		asked := permission()
		asked.Trust = &auth.Trust{Issuer: args[0], Audience: *audience}
		asked.Trust.Claims, err = claimPatterns(*claims)
		if err == nil && *keys != "" {
			asked.Trust.Keys, err = readJSON(*keys)
		}
		if err != nil {
			return api.Credential{}, err
		}
		return call[api.Credential](add, http.MethodPost, "/trusts", asked)
	}, showAdded)
	return credentialGroup(auth.KindTrust, "Map the tokens of CI systems to permissions", add)
}

// claimPatterns reads the values of --claim. One with several = is a list of them, in CSV.
func claimPatterns(flags []string) (_ map[string]auth.List[cluster.Pattern], err error) {
	claims := map[string]auth.List[cluster.Pattern]{}
	for _, flag := range flags {
		pairs := []string{strings.Trim(flag, `"`)}
		if strings.Count(flag, "=") > 1 {
			if pairs, err = csv.NewReader(strings.NewReader(flag)).Read(); err != nil {
				return nil, fmt.Errorf("--claim %s: %w", flag, err)
			}
		}
		for _, pair := range pairs {
			name, pattern, ok := strings.Cut(pair, "=")
			if !ok {
				return nil, fmt.Errorf("--claim %s: write it as name=glob", pair)
			}
			claims[name] = append(claims[name], cluster.Pattern(pattern))
		}
	}
	return claims, nil
}

func readJSON(path string) ([]byte, error) {
	text, err := typed.ReadFile(path)
	if err == nil && !json.Valid([]byte(text)) {
		err = fmt.Errorf("%s is not JSON", path)
	}
	return []byte(text), err
}
