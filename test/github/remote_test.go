package github

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/recent"
)

// commitWithAttributes adds the attributes last, so that they change nothing on the way in.
func commitWithAttributes(git *gittest.Repo, attributes string) {
	id := strings.TrimSpace(string(git.Pipe([]byte(attributes), "hash-object", "-w", "--stdin")))
	git.Run("update-index", "--add", "--cacheinfo", "100644,"+id+",.gitattributes")
	text := fmt.Sprintf("tree %s\nparent %s\nauthor Zoë <z@example.com> 1699000000 -0330\ncommitter C <c> 1700000000 +0200\n"+
		"\nTwo \nlinés\n\n\nA body.\n", git.Run("write-tree"), git.Run("rev-parse", "HEAD"))
	git.Run("update-ref", "HEAD", strings.TrimSpace(string(git.Pipe([]byte(text), "hash-object", "-w", "-tcommit", "--stdin"))))
}

func TestRemoteArchivesAreThoseOfStockGit(t *testing.T) {
	recent.Use(t)
	c, git, random := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t), rand.New(rand.NewPCG(1, 2))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	attributes := "secret export-ignore\n"
	for i := range 400 {
		var text string
		for range random.IntN(7) {
			text += pick("\n", "\n", "a\n", "\r\n", "\r", "\x00", "\x01", "\x1a", "\t", "é", "日", "\xe9", strings.Repeat("x", 128), " $Id$ ", " $Id: old $ ",
				" $Id: a b $ ", " $Format:%H %h %T %t %P %p$ ", " $Format:%an %ae %al %ad %aD %ai %aI %as %ct %cI%n%%%x41$ ", " $Format:%s|%b|%B$ ")
		}
		git.Write(fmt.Sprint("mixed/", i), []byte(text))
		attributes += fmt.Sprintln(i, pick("", "text", "-text", "text=auto", "text=auto", "-crlf"), pick("eol=lf", "eol=crlf", "eol=crlf"), pick("", "ident"),
			pick("", "export-subst", "working-tree-encoding="+pick("UTF-16LE-BOM", "utf-16le", "UTF-16BE-BOM", "UTF-32BE", "ISO-8859-1", "SHIFT-JIS", "UTF-8")))
	}
	for _, name := range []string{"docs/a.md", "docs/deep/b.md", "docs/c.txt", "docs.md", "-v", "one/secret", "two/secret/x"} {
		git.Write(name, []byte(name))
	}
	git.Commit()
	commitWithAttributes(git, attributes)
	url, stock := c.GitURL(0, "u", devcluster.Repo), t.TempDir()
	git.Run("push", url, "main")
	git.Run("clone", "--bare", ".", stock)

	for _, form := range []string{
		"main", "main:docs", "main: mixed", "main:docs/ deep", "main -- docs -v", "--format tar --prefix p/ main docs/", "--format=zip -9 main docs", "--format=zip -0 main docs",
		"--format=tgz -1 --mtime=2020-02-03T04:05:06Z main docs", "main *.md", "main docs/*.md", "main :(glob)docs/*.md", "main :(icase)DOCS", "main :!mixed :^*.txt",
		"main ./docs/../docs.md", "-v main one two", "--worktree-attributes main", "--list",
	} {
		list := listTar
		if strings.Contains(form, "zip") {
			list = listZip
		} else if strings.Contains(form, "tgz") {
			list = listTarball
		} else if form == "--list" {
			list = func(out []byte) string { return string(out) }
		}
		got, err := git.Try(nil, append([]string{"archive", "--remote", url}, strings.Fields(form)...)...)
		if err != nil {
			t.Error(err)
			continue
		}
		same(t, form, list(got), list(git.Pipe(nil, append([]string{"archive", "--remote", stock}, strings.Fields(form)...)...)))
	}

	git.Write("version", []byte("$Format:%(describe)$"))
	git.Run("add", "version")
	commitWithAttributes(git, "version export-subst\ndocs.md working-tree-encoding=unheard-of\n")
	git.Run("push", url, "main")
	for form, words := range map[string]string{
		"main version": "%(describe)", "main docs.md": "unheard-of", "main *.c": "no path", "main ../docs": "outside", "main:docs.md": "no folder", "-9 main": "no level",
		"--add-file=docs.md main": "add-file",
	} {
		_, err := git.Try(nil, append([]string{"archive", "--remote", url}, strings.Fields(form)...)...)
		if _, said, _ := strings.Cut(fmt.Sprint(err), "exit status"); !strings.Contains(said, words) {
			t.Errorf("%s gave %v", form, err)
		}
	}
}

// listTar leaves out dates, since the archive of a tree has the present one.
func listTar(data []byte) string {
	var list strings.Builder
	for in := tar.NewReader(bytes.NewReader(data)); ; {
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			return list.String()
		}
		fmt.Fprintln(&list, must(h, err).Name, h.Typeflag, h.Mode, h.PAXRecords["comment"], string(must(io.ReadAll(in))))
	}
}
