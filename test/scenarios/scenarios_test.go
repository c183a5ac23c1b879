// Package scenarios drives real clusters with the stock git binary. Most scenarios are scripts in
// testdata; README.md there lists what they can use.
package scenarios

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/test/devcluster"
	"coppice.dev/coppice/test/lyingbucket"
	"coppice.dev/coppice/test/seaweed"
)

// gitEnv is a user with no configuration but a name.
var gitEnv = []string{
	"GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0", "GIT_EDITOR=true", "LC_ALL=C",
	"GIT_AUTHOR_NAME=Alice", "GIT_AUTHOR_EMAIL=alice@example.com",
	"GIT_COMMITTER_NAME=Alice", "GIT_COMMITTER_EMAIL=alice@example.com",
}

// world is what one script works on.
type world struct {
	t       *testing.T
	cluster *devcluster.Cluster
	repo    string
	stalled chan struct{}
	bucket  *seaweed.Engine
	liar    *lyingbucket.Proxy
}

type worldKey struct{}

func worldOf(ts *testscript.TestScript) *world { return ts.Value(worldKey{}).(*world) }

// commands are added to those of testscript, each from the file that holds it.
var commands = map[string]func(ts *testscript.TestScript, negated bool, args []string){}

// scriptFormat is the hash with which scripts make their repositories. COPPICE_SCRIPT_FORMAT may be sha256.
var scriptFormat = cmp.Or(os.Getenv("COPPICE_SCRIPT_FORMAT"), "sha1")

// TestScripts has a crowd of scripts share one cluster.
func TestScripts(t *testing.T) { runScripts(t, scriptsThat(t, false), scriptFormat, 12) }

// TestScriptsWithTheirOwnClusters is apart, so that the crowd's cores are not held while these wait for theirs.
func TestScriptsWithTheirOwnClusters(t *testing.T) {
	runScripts(t, scriptsThat(t, true), scriptFormat, 3)
}

func scriptsThat(t *testing.T, startClusters bool) []string {
	paths, _ := filepath.Glob(filepath.Join("testdata", "*.txtar"))
	return slices.DeleteFunc(paths, func(path string) bool {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return strings.Contains("\n"+string(text), "\ncluster start") != startClusters
	})
}

// TestSHA256 runs again a script for each part of the server that stores, parses or makes ids.
func TestSHA256(t *testing.T) {
	var files []string
	for _, name := range strings.Fields(`backup bad-objects fetch-by-id fetch-partial fetch-shallow glob-in-last-place-unlisted import
		landing-as-git mirror-both-ways ref-log ref-restore revised-changes ssh`) {
		files = append(files, filepath.Join("testdata", name+".txtar"))
	}
	runScripts(t, files, "sha256", 5)
}

// runScripts gives each script a new repository on one shared cluster, which has so many cores.
func runScripts(t *testing.T, scripts []string, format string, cores int) {
	t.Parallel()
	if strings.Contains(flag.Lookup("test.run").Value.String(), "/") { // Some were chosen, as one with a known bug is in a process of its own.
		cores = 3
	}
	shared := devcluster.StartOn(t, cores)
	bin := boundedGit(t)
	binary, err := devcluster.Binary()
	if err != nil {
		t.Fatal(err)
	}
	var repos atomic.Int32
	testscript.RunT(scriptT{t}, testscript.Params{
		Files: scripts,
		Cmds:  commands,
		Setup: func(env *testscript.Env) error {
			w := &world{t: env.T().(scriptT).T, cluster: shared, repo: fmt.Sprint("repo", repos.Add(1))}
			env.Values[worldKey{}] = w
			shared.Witness(w.t)
			env.Vars = append(append(env.Vars, gitEnv...), devcluster.QuickExit)
			// With no keys, the S3 client would ask the machine's metadata service for some.
			env.Vars = append(env.Vars, "AWS_EC2_METADATA_DISABLED=true",
				"AWS_ACCESS_KEY_ID="+seaweed.AccessKey, "AWS_SECRET_ACCESS_KEY="+seaweed.SecretKey)
			env.Setenv("HOME", env.WorkDir)
			env.Setenv("PATH", bin+":"+env.Getenv("PATH"))
			env.Setenv("PROGRAM", binary)
			env.Setenv("GIT_DEFAULT_HASH", format)
			w.export(env.Setenv)
			create := []string{"repo", "create", w.repo}
			if format != "sha1" { // A clone of the empty repository must be told.
				create = append(create, "--object-format", format)
			}
			_, err := shared.Coppice(create...)
			return err
		},
	})
}

// boundedGit returns a folder whose git may take 2 GiB. A malformed answer can make stock Git
// allocate without end, and that must fail one script and not the machine.
func boundedGit(t *testing.T) string {
	dir := t.TempDir()
	git, err := exec.LookPath("git")
	if err == nil {
		script := fmt.Appendf(nil, "#!/bin/sh\nulimit -d %d\nexec '%s' \"$@\"\n", 2<<20, git)
		err = os.WriteFile(filepath.Join(dir, "git"), script, 0o755)
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

// export tells the script where its repository is.
func (w *world) export(setenv func(name, value string)) {
	setenv("REPO", w.repo)
	setenv("URL", w.cluster.GitURL(0, "alice", w.repo))
	setenv("COPPICE_URL", w.cluster.Nodes[0].URL)
	setenv("COPPICE_TOKEN", w.cluster.Token)
	for i, n := range w.cluster.Nodes {
		setenv("URL"+strconv.Itoa(i+1), w.cluster.GitURL(i, "alice", w.repo))
		setenv("HOST"+strconv.Itoa(i+1), strings.TrimPrefix(n.URL, "http://"))
		setenv("SSH"+strconv.Itoa(i+1), n.SSH)
	}
}

// scriptT lets a script reach its own *testing.T, which a cluster of its own is tied to.
type scriptT struct{ *testing.T }

func (t scriptT) Run(name string, f func(testscript.T)) {
	t.T.Run(name, func(t *testing.T) { f(scriptT{t}) })
}

func (t scriptT) Verbose() bool { return testing.Verbose() }

// long skips a test unless `make long` asked for it.
func long(t *testing.T) {
	if os.Getenv("COPPICE_LONG") == "" {
		t.Skip("run by `make long`")
	}
}
