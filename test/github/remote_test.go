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

	"coppice.dev/coppice/test/knownbug"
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
	git.Write("unended", []byte("a日"))
	attributes += "unended working-tree-encoding=ISO-2022-JP\n"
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

	git.Write("version", []byte("$Format:%(trailers:only)$"))
	git.Run("add", "version")
	commitWithAttributes(git, "version export-subst\ndocs.md working-tree-encoding=unheard-of\n")
	git.Run("push", url, "main")
	for form, words := range map[string]string{
		"main version": "%(trailers:only)", "main docs.md": "unheard-of", "main *.c": "no path", "main ../docs": "outside", "main:docs.md": "no folder", "-9 main": "no level",
		"--add-file=docs.md main": "add-file", "--mtime=20200101 main docs": "give a time",
	} {
		_, err := git.Try(nil, append([]string{"archive", "--remote", url}, strings.Fields(form)...)...)
		if _, said, _ := strings.Cut(fmt.Sprint(err), "exit status"); !strings.Contains(said, words) {
			t.Errorf("%s gave %v", form, err)
		}
	}
}

func TestPatternsChooseWhatStockGitsDo(t *testing.T) {
	recent.Use(t)
	c, git, random := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t), rand.New(rand.NewPCG(3, 4))
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	pattern := func() string {
		set := pick("[", "[", "[!", "[^")
		for range 1 + random.IntN(3) {
			set += pick("a", "B", "c", "-", "-", "]", "[", "/", ".-_", "c-a", "A-C", `\]`, `\-`, "[:punct:]", "[:upper:]", "[:word:]", "[:", "é")
		}
		return pick("x", "x", "x", "X", `\X`, "*", "**/", "x/") + pick(set+"]", set+"]", set+"]", set+"]", set, "?", "É", "") + pick("y", "y", "*y", "?*", "y/", "y/**/")
	}
	fill := func(folder string) {
		for _, name := range []string{"x/y", "xay", "xBy", "xcy/z", "x-y", "x]y", "x[y", "x_y", "x:y", "xéy", "xÉy"} {
			git.Write(folder+name, nil)
		}
	}
	for i := range 300 {
		fill(fmt.Sprint("all/", i, "/"))
		git.Write(fmt.Sprint("all/", i, "/.gitattributes"), []byte(pick(pattern(), pattern(), pattern(), "/"+pattern(), pick("/", "**/", "x/**/"))+" export-ignore\n"))
	}
	fill("plain/")
	git.Commit()
	url := c.GitURL(0, "u", devcluster.Repo)
	git.Run("push", url, "main")
	compare := func(args ...string) {
		names := func(args ...string) string {
			out, err := git.Try(nil, append([]string{"archive"}, args...)...)
			if err != nil {
				return "refused"
			}
			return listTar(out)
		}
		same(t, fmt.Sprint(args), names(append([]string{"--remote", url}, args...)...), names(args...))
	}
	compare("main")
	for range 100 {
		compare("main:plain", pick("", ":(icase)", ":(glob)", ":(glob,icase)")+strings.TrimSuffix(pattern(), "/"))
	}
	for range 100 {
		spec := pick("", "", "x", "xc", "X", "x/") + pick("*", "**", "**", "**/y", "?", "*y") + pick("", "", "/", "/.")
		compare("main:plain", pick("", ":(glob)", ":(glob)", ":(glob,icase)", ":!", ":(glob,exclude)")+spec)
	}
}

func TestARemoteArchiveNamesItsCommitAsStockGitDoes(t *testing.T) {
	recent.Use(t)
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	files := []string{"", ":tags", ":tags=true,match=*[0-9]*", ":exclude=v2*,abbrev=12", ":abbrev=0"}
	for i, options := range files {
		git.Write(fmt.Sprint(i), []byte("$Format:%(describe"+options+")|%d|%D|%(describe)$"))
	}
	git.Write(".gitattributes", []byte("* export-subst\n"))
	git.Commit()
	for _, step := range []string{
		"commit --allow-empty -m a", "tag -m one v1", "tag also", "branch side", "commit --allow-empty -m b", "tag light/1", "commit --allow-empty -m c", "tag plain",
		"switch side", "commit --allow-empty -m d", "tag -m two v2", "tag renamed v2", "switch main", "merge side", "branch twin",
	} {
		git.Run(strings.Fields(step)...)
	}
	url := c.GitURL(0, "u", devcluster.Repo)
	git.Run("push", url, "refs/*:refs/*")
	for _, commit := range strings.Fields(git.Run("rev-list", "main")) {
		for i, options := range files {
			file := fmt.Sprint(i)
			same(t, commit+options, listTar(git.Pipe(nil, "archive", "--remote", url, commit, file)), listTar(git.Pipe(nil, "archive", commit, file)))
		}
	}
}

func TestARemoteArchiveFillsInTheRarerPlaceholders(t *testing.T) {
	recent.Use(t)
	c, git, random := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t), rand.New(rand.NewPCG(7, 8))
	git.Write("version", []byte("$Format:%N|%(trailers)|%f|%S|%m$"))
	git.Write(".gitattributes", []byte("* export-subst\n"))
	git.Commit()
	lines := []string{
		"\n", "\n", "\n", " \n", "Fix a..b, é (x).\n", "-- text\n", "Key: a\n", "Key-2 : b\n", "Signed-off-by: A\n", " more\n", "\tfile\n", "# note\n", "Conflicts:\n",
		"(cherry picked from commit a)\n", "# ------------------------ >8 ------------------------\n",
	}
	const commits = 60
	script := []byte("reset refs/heads/many\nfrom refs/heads/main\n")
	for range commits {
		message := []string{"", "Subject\n\n", "Subject\n\n"}[random.IntN(3)]
		for range random.IntN(6) {
			message += lines[random.IntN(len(lines))]
		}
		script = fmt.Appendf(script, "commit refs/heads/many\ncommitter C <c> 1700000000 +0000\ndata %d\n%s\n", len(message), message)
	}
	git.Pipe(script, "fast-import", "--quiet")
	url := c.GitURL(0, "u", devcluster.Repo)
	git.Run("push", url, "refs/*:refs/*")
	for _, commit := range strings.Fields(git.Run("rev-list", "many")) {
		same(t, commit, listTar(git.Pipe(nil, "archive", "--remote", url, commit)), listTar(git.Pipe(nil, "archive", commit)))
	}
}

func TestARemoteArchiveLaysOutItsPlaceholders(t *testing.T) {
	recent.Use(t)
	knownbug.Expect(t, "remote-archive-differs-from-git", `export-subst with "%<", which is not served`)
	c, git := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t)
	git.Write("version", []byte("$Format:%<(20)%s|%(trailers:only)$"))
	git.Write(".gitattributes", []byte("* export-subst\n"))
	git.Commit()
	url := c.GitURL(0, "u", devcluster.Repo)
	git.Run("push", url, "main")
	same(t, "the archive", listTar(git.Pipe(nil, "archive", "--remote", url, "main")), listTar(git.Pipe(nil, "archive", "main")))
}

func TestARemoteArchiveCountsFromATagAsStockGitDoesWhateverTheDates(t *testing.T) {
	recent.Use(t)
	c, git, random := devcluster.Start(t, "--nodes=1", "--replicas=1"), gittest.New(t), rand.New(rand.NewPCG(5, 6))
	const commits = 40
	files := []string{"", ":tags", ":match=*[05]"}
	for i, options := range files {
		git.Write(fmt.Sprint(i), []byte("$Format:%(describe"+options+")$"))
	}
	git.Write(".gitattributes", []byte("* export-subst\n"))
	git.Commit()
	var script []byte
	marks := []string{git.Run("rev-parse", "HEAD")}
	for i := 1; i <= commits; i++ {
		who := fmt.Sprintf("C <c> %d +0000", 1700000000+random.IntN(3))
		script = fmt.Appendf(script, "commit refs/heads/b%d\nmark :%[1]d\ncommitter %s\ndata 4\n%04[1]d\nfrom %[3]s\n", i, who, marks[max(0, i-1-random.IntN(3))])
		if random.IntN(2) == 0 {
			script = fmt.Appendf(script, "merge %s\n", marks[random.IntN(i)])
		}
		switch random.IntN(5) {
		case 0:
			script = fmt.Appendf(script, "tag v%d\nfrom :%[1]d\ntagger %s\ndata 0\n", i, who)
		case 1:
			script = fmt.Appendf(script, "reset refs/tags/v%d\nfrom :%[1]d\n", i)
		}
		marks = append(marks, fmt.Sprint(":", i))
	}
	git.Pipe(script, "fast-import", "--quiet")
	url := c.GitURL(0, "u", devcluster.Repo)
	git.Run("push", url, "refs/*:refs/*")
	for i := range commits * len(files) {
		branch, file := fmt.Sprint("b", 1+i/len(files)), fmt.Sprint(i%len(files))
		same(t, branch, listTar(git.Pipe(nil, "archive", "--remote", url, branch, file)), listTar(git.Pipe(nil, "archive", branch, file)))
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
