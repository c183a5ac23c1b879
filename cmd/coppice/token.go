package main

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/api"
)

func tokenCommand() *cobra.Command {
	create := &cobra.Command{
		Use:   "create --repo NAME --read|--write",
		Short: "Create a token and print it, for the only time",
		Long: "Create a token and print it, for the only time. An administrator's is stored. Any other token mints one that\n" +
			"allows no more than itself, shares its quota, dies with it, and by default lasts a day at most.",
		Example: "  coppice token create --repo demo --write --refs 'agents/*' --ttl 30d --name agents\n" +
			"  coppice token create --admin",
		Args: cobra.NoArgs,
	}
	permission := permissionFlags(create)
	printing(create, func([]string) (api.Credential, error) {
		return call[api.Credential](create, http.MethodPost, "/tokens", permission())
	}, func(w io.Writer, c api.Credential) { fmt.Fprintln(w, c.Token) })
	return credentialGroup(auth.KindToken, "Create, list and revoke tokens", create)
}

// permissionFlags adds the flags that every kind of credential takes, and returns their reader.
func permissionFlags(cmd *cobra.Command) func() api.NewCredential {
	var asked api.NewCredential
	flags := cmd.Flags()
	flags.StringSliceVar(&asked.Repos, "repo", nil, "a `repository` that it opens; give this once for each")
	read := flags.Bool("read", false, "allow fetching")
	write := flags.Bool("write", false, "allow fetching and pushing")
	admin := flags.Bool("admin", false, "allow everything, in every repository")
	refs := refsFlag(cmd, "allow pushing only to refs that match a `glob`, whose * also matches /")
	flags.Var(&asked.TTL, "ttl", "expire after this long, such as 12h or 30d (a stored one by default never does)")
	flags.StringVar(&asked.Name, "name", "", "what rules and logs call it")
	flags.BoolVar(&asked.Shared, "shared", false, "many clients will use it under one user name, so list them only that name's latest refs")
	cmd.MarkFlagsOneRequired("read", "write", "admin")
	cmd.MarkFlagsMutuallyExclusive("read", "write", "admin")
	return func() api.NewCredential {
		asked.Refs = refPatterns(*refs)
		switch {
		case *read:
			asked.Access = auth.Read
		case *write:
			asked.Access = auth.Write
		case *admin:
			asked.Access = auth.Admin
		}
		return asked
	}
}

// credentialGroup adds listing, sharing and revoking to the command that creates a kind of credential.
func credentialGroup(kind auth.Kind, short string, create *cobra.Command) *cobra.Command {
	path := "/" + string(kind) + "s"
	list := &cobra.Command{Use: "list", Short: fmt.Sprintf("List %ss", kind), Args: cobra.NoArgs}
	printing(list, func([]string) (api.Credentials, error) { return listCredentials(list, kind) }, printCredentials)
	revoke := &cobra.Command{Use: "revoke ID|NAME", Short: fmt.Sprintf("Revoke a %s", kind), Args: cobra.ExactArgs(1)}
	if kind == auth.KindToken {
		revoke.Use += "|TOKEN"
	}
	printing(revoke, func(args []string) (api.Credential, error) {
		if id, isToken := auth.IDOfToken(args[0]); isToken {
			args[0] = id
		}
		revoked, err := call[api.Credential](revoke, http.MethodDelete, path+"/"+url.PathEscape(args[0]), nil)
		if err == nil && kind == auth.KindKey {
			tellOfNamesakes(revoke, revoked.Name)
		}
		return revoked, err
	}, func(w io.Writer, c api.Credential) {
		fmt.Fprintf(w, "Revoked %s (%s)\n", cmp.Or(c.Name, "a minted token"), c.ID)
	})
	share := &cobra.Command{Use: "share ID|NAME", Short: fmt.Sprintf("Give a %s the effect of --shared", kind), Args: cobra.ExactArgs(1)}
	off := share.Flags().Bool("off", false, "take that away instead, also for the user names that an upgrade has declared")
	printing(share, func(args []string) (api.Credential, error) {
		return call[api.Credential](share, http.MethodPatch, path+"/"+url.PathEscape(args[0]), api.Sharing{Shared: new(!*off)})
	}, func(w io.Writer, c api.Credential) {
		printCredentials(w, api.Credentials{Credentials: []api.Credential{c}})
	})
	return group(string(kind), short, create, list, share, revoke)
}

func refPatterns(typed []string) (patterns []cluster.Pattern) {
	for _, pattern := range typed {
		patterns = append(patterns, auth.RefPattern(pattern))
	}
	return patterns
}

func joinPatterns(patterns []cluster.Pattern) string {
	var texts []string
	for _, pattern := range patterns {
		texts = append(texts, string(pattern))
	}
	return strings.Join(texts, ",")
}

func listCredentials(cmd *cobra.Command, kind auth.Kind) (api.Credentials, error) {
	all := api.Credentials{Credentials: []api.Credential{}}
	for {
		page, err := call[api.Credentials](cmd, http.MethodGet, "/"+string(kind)+"s?limit=1000&after="+url.QueryEscape(all.Next), nil)
		all.Credentials, all.Next = append(all.Credentials, page.Credentials...), page.Next
		if err != nil || page.Next == "" {
			return all, err
		}
	}
}

func printCredentials(w io.Writer, all api.Credentials) {
	fmt.Fprintln(w, "ID\tNAME\tACCESS\tREPO\tREFS\tEXPIRES")
	for _, c := range all.Credentials {
		repos := cmp.Or(strings.Join(c.Repos, ","), "none")
		if c.Access == auth.Admin {
			repos = "*"
		}
		access := c.Access.String()
		if c.Shared {
			access += ",shared"
		} else if c.SharedUsers > 0 {
			access += fmt.Sprintf(",shared-for-%d-names", c.SharedUsers)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", c.ID, c.Name, access, repos,
			cmp.Or(joinPatterns(c.Refs), "*"), timeOr(c.Expires, "never"))
	}
}
