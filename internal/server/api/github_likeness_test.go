package api

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

func (n *node) gitURL() string {
	return strings.Replace(n.url, "//", "//me:"+n.admin+"@", 1) + "/demo.git"
}

func TestANameMeansWhatItDoesToGit(t *testing.T) {
	n, git, random := start(t, nil), gittest.New(t), rand.New(rand.NewPCG(1, 2))
	var names []string
	for _, prefix := range []string{"refs/heads/", "refs/tags/", "refs/", "refs/remotes/", "refs/heads/tags/", "refs/tags/heads/"} {
		tip := git.Commit()
		for i := range 9 {
			if name := fmt.Sprint("n", i, []string{"/x", "/status", "/statuses"}[i%3]); random.IntN(2) == 0 {
				git.Run("update-ref", prefix+name, tip)
				names = append(names, name, prefix+name, strings.TrimPrefix(prefix, "refs/")+name)
			}
		}
	}
	git.Run("update-ref", "refs/heads/refs/zz", "HEAD")
	names = append(names, "refs/zz")
	git.Run("push", n.gitURL(), "refs/*:refs/*", "^refs/heads/main")
	ids := strings.Fields(git.Run(append([]string{"rev-parse"}, names...)...))
	for i, name := range names {
		if got := n.get(n.admin, demoAtGitHub+"/commits/"+name, ".sha").Body.String(); got != ids[i] {
			t.Errorf("%s is %s, and to Git %s", name, got, ids[i])
		}
	}
}

func TestAStatusOfATagsIDIsItsCommits(t *testing.T) {
	n := start(t, nil)
	tag, repos := n.Client.Tag("v1", n.First), n.gitHub(n.admin).Repositories
	n.Cluster.Push("refs/tags/v1", tag, n.Client.PackOf(tag))
	if _, _, err := repos.CreateStatus(t.Context(), "coppice", "demo", tag.String(), github.RepoStatus{State: new("failure")}); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{tag.String(), "v1", n.First.String()} {
		if all, _, err := repos.GetCombinedStatus(t.Context(), "coppice", "demo", name, nil); all.GetState() != "failure" {
			t.Errorf("%s is %s (%v)", name, all.GetState(), err)
		}
	}
}

func TestAReadmeIsFoundInAnyLetterCase(t *testing.T) {
	n := start(t, nil)
	tip := n.commit(topicRef, object.ID{}, writing("readme/x", "a folder"), writing("readmes.md", "another word")).Commit
	for _, better := range []string{"docs/ReadMe.org", "readme.zh.md", "Readme", "readme.txt", "README.MD", ".github/readme.rst"} {
		tip = n.commit(topicRef, tip, writing(better, better)).Commit
		if got := n.get(n.admin, demoAtGitHub+"/readme?ref="+topicRef, ".raw").Body.String(); got != better {
			t.Errorf("got %s, want %s", got, better)
		}
	}
}

func TestADateThatGitCannotShowIsRefused(t *testing.T) {
	n := start(t, nil)
	for date, status := range map[string]int{"1969-12-31T23:00:00-02:00": 400, "1970-01-01T01:00:00+02:00": 400, "1970-01-01T00:00:00-02:00": 200} {
		asked := NewCommit{Ref: topicRef, Message: "m", Files: []NewFile{writing("f", "1")}}
		asked.Author.Date, _ = time.Parse(time.RFC3339, date)
		n.want(status, n.admin, "POST", commitsPath, asked, nil)
	}
}

func TestACommitIsDecodedAsByGit(t *testing.T) {
	n, git := start(t, nil), gittest.New(t)
	tree := git.Run("write-tree")
	for encoding, text := range map[string]string{
		"ISO-8859-1": "\xe9\x80", "latin-1": "\xe9", "iso8859-15": "\xa4", "CP1251": "\xe6", "cp850": "\x82", "koi8-r": "\xd6", "SJIS": "\x93\xfa\x95\x5c",
		"eucJP": "\xc6\xfc", "ISO-2022-JP": "\x1b$BF|\x1b(B", "GB2312": "\xd6\xd0", "US-ASCII": "é", "unheard-of": "é", "utf8": "é",
	} {
		commit := fmt.Appendf(nil, "tree %s\nauthor a%sz <a> 1 +0000\ncommitter c <c> 1 +0000\nencoding %s\n\nm%[2]sz\n", tree, text, encoding)
		id := strings.TrimSpace(string(git.Pipe(commit, "hash-object", "-w", "-tcommit", "--stdin")))
		git.Run("push", n.gitURL(), id+":refs/heads/"+encoding)
		c, _, err := n.gitHub(n.admin).Git.GetCommit(t.Context(), "coppice", "demo", id)
		if got, want := c.GetAuthor().GetName()+c.GetMessage(), git.Run("log", "--format=%an%B", id); got != want {
			t.Errorf("%s: got %q, want %q (%v)", encoding, got, want, err)
		}
	}
}

func TestLinesAreCountedAsByGitHoweverManyThereAre(t *testing.T) {
	n, git := start(t, nil), gittest.New(t)
	var rising, falling strings.Builder
	for i := range 9000 {
		fmt.Fprintln(&rising, i)
		fmt.Fprintln(&falling, 9000-i)
	}
	long := strings.Repeat("a\nb\n", 135_000)
	for side := range 2 {
		for name, sides := range map[string][2]string{
			"long": {long + "1\n", long + "2\n3\n4"}, "longer": {"a\n" + long + "1\n" + long + "b\n", long + "2\n3\n" + long},
			"reversed": {rising.String(), falling.String()},
		} {
			git.Write(name, []byte(sides[side]))
		}
		git.Commit()
	}
	git.Run("push", n.gitURL(), "HEAD:"+topicRef)
	c, _, err := n.gitHub(n.admin).Repositories.GetCommit(t.Context(), "coppice", "demo", topicRef, nil)
	if err != nil {
		t.Fatal(err)
	}
	var got strings.Builder
	for _, f := range c.Files {
		fmt.Fprintf(&got, "%d\t%d\t%s\n", f.GetAdditions(), f.GetDeletions(), f.GetFilename())
	}
	if want := git.Run("diff", "--numstat", "--minimal", "HEAD~") + "\n"; got.String() != want || c.Files[0].GetPatch() == "" {
		t.Errorf("got\n%swant\n%sThe first patch is %q", &got, want, c.Files[0].GetPatch())
	}
}

func TestStatsCountFilesThatAreNotListed(t *testing.T) {
	n := start(t, nil)
	var files []NewFile
	for i := range 3001 {
		files = append(files, writing(fmt.Sprint(i/50, "/", i), "line\n"))
	}
	n.commit(topicRef, n.First, files...)
	if c, _, err := n.gitHub(n.admin).Repositories.GetCommit(t.Context(), "coppice", "demo", topicRef, nil); c.GetStats().GetAdditions() != len(files) {
		t.Errorf("got %v, %v", c.GetStats(), err)
	}
}
