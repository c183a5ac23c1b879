package cluster

import (
	"net/url"
	"strings"
	"testing"
)

// repoURLs has the zero RepoURL for a path that is refused.
var repoURLs = map[string]RepoURL{
	"/demo.git":         {Repo: "demo"},
	"demo/":             {Repo: "demo"},
	"/acme/app.git":     {Repo: "acme/app"},
	"/coppice/demo.git": {Repo: "demo"},
	"/coppice.git":      {Repo: "coppice"},

	"/demo.git/~":                {Repo: "demo", Prefix: "refs/"},
	"/demo.git/~/":               {Repo: "demo", Prefix: "refs/"},
	"/demo/~/agents/":            {Repo: "demo", Prefix: "refs/heads/agents/"},
	"/demo.git/~/other.git":      {Repo: "demo", Prefix: "refs/heads/other.git"},
	"/branch.git/~/x":            {Repo: "branch", Prefix: "refs/heads/x"},
	"/branch/~/x":                {Repo: "branch", Prefix: "refs/heads/x"},
	"/acme/app.git/~/refs/tags/": {Repo: "acme/app", Prefix: "refs/tags/"},

	"/~/demo.git":                        {Repo: "demo", Prefix: "refs/"},
	"~/acme/app.git":                     {Repo: "acme/app", Prefix: "refs/"},
	"/prefix/agents/7/~/demo.git":        {Repo: "demo", Prefix: "refs/heads/agents/7"},
	"/prefix/agents/7//~/demo.git":       {Repo: "demo", Prefix: "refs/heads/agents/7/"},
	"/prefix/refs/tags/v/~/coppice/demo": {Repo: "demo", Prefix: "refs/tags/v"},
	"/branch/agents/7/fix/~/acme/app":    {Repo: "acme/app", Branch: "agents/7/fix"},
	"/branch/x.git/~/demo.git/":          {Repo: "demo", Branch: "x.git"},
	"/branch/refs/heads/x/~/demo.git":    {Repo: "demo", Branch: "x"},
	"/branch/fix#1 %/~/demo.git":         {},
	"/branch/fix#1%/~/demo.git":          {Repo: "demo", Branch: "fix#1%"},

	"/demo.git/x":             {},
	"/demo.git/~x":            {},
	"/a/b/c.git":              {},
	"/coppice/acme/app.git":   {},
	"/branch/x/demo.git":      {},
	"/branch/x/~/demo.git/~":  {},
	"/branch/a..b/~/demo.git": {},
	"/branch/x//~/demo.git":   {},
	"/branch/*/~/demo.git":    {},
	"/branch//~/demo.git":     {}, // as a script makes it of a variable that is not set
	"/prefix//~/demo.git":     {},
}

func TestWhatARepositorysURLSays(t *testing.T) {
	for path, want := range repoURLs {
		if got, err := ParseRepoURL(path); got != want || (err != nil) != (want == RepoURL{}) {
			t.Errorf("%s is %+v, %v; want %+v", path, got, err, want)
		}
	}
	if allocations := testing.AllocsPerRun(10, func() { ParseRepoURL("/demo.git") }); allocations > 0 {
		t.Errorf("a plain URL takes %v allocations", allocations)
	}
}

func FuzzParseRepoURL(f *testing.F) {
	for path := range repoURLs {
		f.Add(path)
	}
	f.Fuzz(func(t *testing.T, path string) {
		u, err := ParseRepoURL(path)
		if u.Prefix != "" && (u.Branch != "" || !strings.HasPrefix(u.Prefix, "refs/")) {
			t.Errorf("%q is %+v", path, u)
		}
		if err != nil || u.Branch == "" || CheckRepoName(u.Repo) != nil {
			return
		}
		written, _ := url.PathUnescape(BranchPath(u.Repo, branchPrefix+u.Branch))
		if again, err := ParseRepoURL(written); again != u {
			t.Errorf("%+v is written as %q, which is %+v, %v", u, written, again, err)
		}
	})
}
