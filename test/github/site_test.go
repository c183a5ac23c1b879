// Package github reads a cluster with GitHub's usual client, and compares each answer with stock Git's.
//
// The history is made to be awkward. COPPICE_HISTORY=DIR compares that of a real repository instead.
package github

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-github/v93/github"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/devcluster"
)

const owner, repo = "acme", "app"

// site is one history, in a cluster and in stock Git.
type site struct {
	*github.Client
	git *gittest.Repo
}

func TestAnswersAreThoseOfStockGit(t *testing.T) {
	git := gittest.New(t)
	if dir := os.Getenv("COPPICE_HISTORY"); dir != "" {
		git.Dir = dir
	} else {
		makeHistory(t, git)
	}
	c := devcluster.Start(t)
	must(c.Coppice("import", owner+"/"+repo, git.Dir))
	if os.Getenv("COPPICE_HISTORY") == "" {
		for name, object := range map[string]string{"blob": "v1:README.md", "commit": "team/x/topic~", "tree": "v1:src"} {
			git.Run("update-ref", "refs/odd/"+name, object)
		}
		git.Run("push", c.GitURL(0, "u", owner+"/"+repo), "refs/odd/*")
	}
	token := strings.TrimSpace(must(c.Coppice("token", "create", "--repo", owner+"/"+repo, "--read")))
	s := site{must(github.NewClient(github.WithEnterpriseURLs(c.Nodes[1].URL, c.Nodes[1].URL), github.WithAuthToken(token))), git}
	for name, check := range map[string]func(*testing.T){
		"refs": s.checkRefs, "trees": s.checkTrees, "contents": s.checkContents, "commits": s.checkCommits,
		"logs": s.checkLogs, "comparisons": s.checkComparisons, "archives": s.checkArchives, "short ids": s.checkShortIDs,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t)
		})
	}
}

func makeHistory(t *testing.T, git *gittest.Repo) {
	date, random := 1_700_000_000, rand.NewChaCha8([32]byte{})
	dated := func(args ...string) {
		date += 100
		cmd := git.Command(args...)
		cmd.Env = append(cmd.Env, fmt.Sprintf("GIT_COMMITTER_DATE=%d +0200", date))
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatal(err, string(out))
		}
	}
	commit := func(files map[string]string, config ...string) {
		for name, text := range files {
			os.RemoveAll(filepath.Join(git.Dir, name))
			if target, isLink := strings.CutPrefix(text, "-> "); isLink {
				os.Symlink(target, filepath.Join(git.Dir, name))
			} else if text != "deleted" {
				git.Write(name, []byte(text))
			}
		}
		git.Run("add", "--all")
		dated(append(config, "commit", "--allow-empty", "--message=caf\xc3\xa9\n\nA body.\n")...)
	}
	code := func(name string, numbers ...int) (text string) {
		for _, n := range numbers {
			text += fmt.Sprintf("/*\n * Part %d of %s.\n */\nint %[2]s%[1]d(void)\n{\n\tbegin();\n\n\tmiddle(%[1]d);\n\tend();\n}\n\n", n, name)
		}
		return text
	}
	submodule := func(digit string) {
		os.MkdirAll(filepath.Join(git.Dir, "lib"), 0o700)
		git.Run("update-index", "--add", "--cacheinfo", "160000,"+strings.Repeat(digit, 40)+",lib")
	}
	noise := string(must(io.ReadAll(io.LimitReader(random, 1200<<10))))
	commit(map[string]string{
		"README.md": "hello\n", "empty": "", "src/a.c": code("a", 1, 2, 3, 4, 5), "src/b.c": code("b", 1, 2, 3), "src.c": "no newline",
		"src/deep/er/c.c": code("c", 7, 8), "twin/1": "twin\n", "twin/2": "twin\n", "shape": "a file\n", "image.png": "\x89PNG\x00\x01",
		"odd/a b+c%20#?&.txt": "1\n", "odd/\"tab\there\n\\": "2\n", "odd/日本語": "3\n", "odd/latin\xe9": "d\xe9j\xe0\n", "odd/<b>": "4\r\n",
		"info/refs": "5\n", "odd/" + strings.Repeat("long", 50): "6\n", "link": "-> src/a.c", "dangling": "-> ../out", "large.bin": noise,
		".gitattributes": "secret* export-ignore\nprivate/ export-ignore\n*.bat text eol=crlf\n", "run.bat": "a\nb\n",
		"src/secret.txt": "7\n", "src/private/x": "8\n", "secrets/x": "9\n", "odd/private": "10\n",
		".gitmodules": "[submodule \"l\"]\n\tpath = lib\n\turl = ../lib.git\n",
	})
	git.Run("tag", "--annotate", "--message=one", "v1")
	submodule("1")
	os.Chmod(filepath.Join(git.Dir, "src/b.c"), 0o700)
	commit(map[string]string{"src/a.c": code("a", 1, 2, 9, 3, 4, 6), "src.c": "still none", "image.png": "\x89PNG\x00\x02", "large.bin": noise + "!"})
	git.Run("tag", "release/light")

	git.Run("switch", "--create", "team/x/topic", "v1")
	commit(map[string]string{"src/deep/er/c.c": "deleted", "src/d.c": code("c", 7, 8, 9), "twin": "deleted", "pair/2": "twin\n", "pair/3": "twin\n"})
	date -= 10_000 // Clocks are wrong.
	commit(map[string]string{"shape": "-> README.md", "odd/日本語": "deleted", "odd/new name": "3\n"}, "-c", "i18n.commitEncoding=ISO-8859-1")
	git.Run("switch", "main")
	dated("merge", "--no-edit", "team/x/topic")
	git.Run("switch", "team/x/topic")
	commit(map[string]string{"README.md": "dropped by the merge\n"})
	git.Run("switch", "main")
	dated("merge", "--no-edit", "--strategy=ours", "team/x/topic")

	wide := map[string]string{"huge.bin": strings.Repeat("\x00", 9<<20), "empty": "deleted", "odd/latin\xe9": "d\xe9j\xe0 vu\n"}
	for i := range 1010 {
		wide[fmt.Sprint("wide/", i)] = fmt.Sprintln(i)
	}
	submodule("2")
	commit(wide)
	commit(map[string]string{"empty/now a folder": "11\n", "huge.bin": "deleted"})
	commit(nil)
	git.Run("switch", "team/x/topic")
	commit(map[string]string{"src/b.c": code("b", 0, 1, 2, 3)})
	git.Run("switch", "main")

	for i, tree, texts := 0, git.Run("rev-parse", "v1^{tree}"), map[string][]byte{}; ; i++ {
		text := fmt.Appendf(nil, "tree %s\nauthor a <a> 1 +0000\ncommitter a <a> 1 +0000\n\n%d\n", tree, i)
		short := must(object.SHA1.Hash(object.TypeCommit, text)).String()[:4]
		if twin := texts[short]; twin != nil {
			for n, text := range [][]byte{text, twin} {
				git.Run("tag", fmt.Sprint("twin", n), strings.TrimSpace(string(git.Pipe(text, "hash-object", "-w", "-tcommit", "--stdin"))))
			}
			return
		}
		texts[short] = text
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprint(err, value))
	}
	return value
}

// answer is must for a call of the client.
func answer[T any](value T, _ *github.Response, err error) T { return must(value, err) }

// download has no token.
func download(url string) []byte {
	response := must(http.Get(url))
	defer response.Body.Close()
	return must(io.ReadAll(response.Body))
}

// same shows where two texts begin to differ.
func same(t *testing.T, what, got, want string) {
	t.Helper()
	at := 0
	for at < min(len(got), len(want)) && got[at] == want[at] {
		at++
	}
	if at = max(0, at-150); got != want {
		t.Errorf("%s:\n got %.400q\nwant %.400q", what, got[at:], want[at:])
	}
}

// sample returns some items, evenly spread.
func sample[T any](all []T, most int) (some []T) {
	for i := range min(most, len(all)) {
		some = append(some, all[i*len(all)/min(most, len(all))])
	}
	return some
}

// asJSON replaces each byte that is not UTF-8.
func asJSON(text string) string { return string([]rune(text)) }

func (s site) fields(args ...string) []string {
	return strings.FieldsFunc(string(s.git.Pipe(nil, args...)), func(c rune) bool { return c == 0 })
}
