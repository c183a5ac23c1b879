package api

import (
	"context"
	"strings"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/auth"
	"coppice.dev/coppice/internal/server/gateway"
)

const branchPrefix = "refs/heads/"

type repository struct {
	ID            cluster.RepoID  `json:"id"`
	Name          string          `json:"name"`
	FullName      string          `json:"full_name"`
	Owner         account         `json:"owner"`
	Private       bool            `json:"private"`
	Visibility    string          `json:"visibility"`
	Fork          bool            `json:"fork"`
	Archived      bool            `json:"archived"`
	DefaultBranch string          `json:"default_branch"`
	URL           string          `json:"url"`
	HTMLURL       string          `json:"html_url"`
	CloneURL      string          `json:"clone_url"`
	Permissions   map[string]bool `json:"permissions"`
}

type account struct {
	Login string `json:"login"`
	Type  string `json:"type"`
}

// apiURL returns the address of something of the request's repository, given the rest of its path.
func (r request) apiURL(rest string) string {
	return gateway.Origin(r.http) + gitHubRoot + "repos/" + r.Repo.FullName() + escapePath(rest)
}

// htmlURL is apiURL for a page of the console.
func (r request) htmlURL(rest string) string {
	return gateway.Origin(r.http) + "/" + r.Repo.FullName() + escapePath(rest)
}

func (s *server) readRepository(_ context.Context, r request) (repository, error) {
	owner, name, _ := strings.Cut(r.Repo.FullName(), "/")
	return repository{
		ID: r.Repo.ID, Name: name, FullName: r.Repo.FullName(), Owner: account{owner, "Organization"},
		Private: true, Visibility: "private", DefaultBranch: strings.TrimPrefix(r.Repo.Trunk, branchPrefix),
		URL: r.apiURL(""), HTMLURL: r.htmlURL(""), CloneURL: r.htmlURL(".git"),
		Permissions: map[string]bool{"pull": true, "push": r.Who.Allows(r.Repo.ID, auth.Write), "admin": r.Who.Access == auth.Admin},
	}, nil
}
