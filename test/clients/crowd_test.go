package clients

import (
	"bytes"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func TestACrowdHidesNothingElse(t *testing.T) {
	c := devcluster.Start(t)
	if _, err := c.Coppice("policy", "config", devcluster.Repo, "--list-limit=400"); err != nil {
		t.Fatal(err)
	}
	newCrowded(t, c, 150, 80, 1200).check(t)
}

func TestLongMillionsHideNothingElse(t *testing.T) {
	if os.Getenv("COPPICE_LONG") == "" {
		t.Skip("run by `make long`")
	}
	newCrowded(t, devcluster.Start(t), 5000, 2000, 3_000_000).check(t)
}

const (
	// theirs is a branch that the client has never touched, and oldTag is among the first of many.
	theirs = "people/bob/feature-7"
	oldTag = "v1.3.0"
	// unlisted is an agent's.
	unlisted = "agents/7/fix"
	module   = "coppice.test/demo.git"
)

// crowded is a repository of releases and people's branches, to which agents then added a crowd.
type crowded struct {
	// author has all its refs but the agents'.
	author       *gittest.Repo
	people, tags int
	// url has a token that may only read.
	url, unlistedTip string
}

func newCrowded(t *testing.T, c *devcluster.Cluster, people, tags, agents int) *crowded {
	coppice := func(args ...string) string {
		out, err := c.Coppice(args...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	r := &crowded{author: gittest.New(t), people: people, tags: tags}
	r.author.Pipe(history(people, tags), "fast-import", "--quiet")
	coppice("import", devcluster.Repo, r.author.Dir)

	coppice("policy", "config", devcluster.Repo, "--unlist=agents/,codex/")
	admin := c.GitURL(0, "agent", devcluster.Repo)
	token := coppice("token", "create", "--repo", devcluster.Repo, "--write", "--refs=agents/*,codex/*")
	coppice("bench", "populate", "--branches", strconv.Itoa(agents), strings.Replace(admin, c.Token, token, 1))
	agent := gittest.New(t)
	agent.Run("pull", "--no-tags", r.author.Dir, "main")
	agent.Write("setup.py", []byte("import setuptools\nsetuptools.setup(name='demo', version='9.0.0', py_modules=[])\n"))
	agent.Write("Cargo.toml", []byte(crate("demo")))
	agent.Write("src/lib.rs", nil)
	r.unlistedTip = agent.Commit()
	agent.Run("push", admin, "HEAD:refs/heads/"+unlisted)
	t.Log(coppice("policy", "show", devcluster.Repo))

	token = coppice("token", "create", "--repo", devcluster.Repo, "--read")
	r.url = strings.Replace(c.GitURL(1, "ci", devcluster.Repo), c.Token, token, 1)
	return r
}

// history is a Go module, a Python package and an npm package in one, released as v1.0.0, v1.1.0 and so
// on. Trunk is two commits past the last release.
func history(people, tags int) []byte {
	var stream bytes.Buffer
	const who = "A <a@example.com> 1700000000 +0000\ndata 0\n"
	file := func(name, format string, args ...any) {
		text := fmt.Sprintf(format, args...)
		fmt.Fprintf(&stream, "M 644 inline %s\ndata %d\n%s\n", name, len(text), text)
	}
	for i := range tags + 2 {
		version := fmt.Sprintf("1.%d.0", i)
		fmt.Fprintf(&stream, "commit refs/heads/main\nmark :%d\ncommitter %s", i+1, who)
		file("go.mod", "module %s\n", module)
		file("demo.go", "package demo\n")
		file("setup.py", "import setuptools\nsetuptools.setup(name='demo', version='%s', py_modules=[])\n", version)
		file("package.json", `{"name": "demo", "version": "%s"}`, version)
		if i < tags {
			fmt.Fprintf(&stream, "tag v%s\nfrom :%d\ntagger %s", version, i+1, who)
		}
	}
	for i := range people {
		fmt.Fprintf(&stream, "commit refs/heads/people/bob/feature-%d\ncommitter %sfrom :%d\n", i, who, 1+i%tags)
		file("feature", "%d", i)
	}
	return stream.Bytes()
}

func (r *crowded) check(t *testing.T) {
	for name, test := range map[string]func(*testing.T){
		"mirror": r.mirror, "git": r.stockGit, "go get": r.goGet, "pip": r.pip, "npm": r.npm,
		"Jenkins": r.jenkins, "actions checkout": r.actionsCheckout, "recipes": r.recipes,
		"JGit":    r.clonesAll(r.jgit),
		"dulwich": r.clonesAll(func(t *testing.T, dir string) { run(t, ".", "dulwich", "clone", r.url, dir) }),
		"go-git":  r.clonesAll(func(t *testing.T, dir string) { run(t, ".", buildGoGit(t), "clone", dir, r.url, "0") }),
		"libgit2": r.clonesAll(func(t *testing.T, dir string) { run(t, ".", buildLibgit2(t), "clone", dir, r.url, "0") }),
		"isomorphic-git": r.clonesAll(func(t *testing.T, dir string) {
			run(t, ".", "env", "NODE_PATH=../../bin/tools/node_modules", "node", "testdata/isomorphic.js", "clone", dir, r.url, "0")
		}),
	} {
		t.Run(name, test)
	}
}

func (r *crowded) latest() string { return fmt.Sprintf("v1.%d.0", r.tags-1) }

// wantAll checks that a repository has the author's tags, and its branches under a prefix.
func (r *crowded) wantAll(t *testing.T, clone *gittest.Repo, branches string) {
	t.Helper()
	refs := func(repo *gittest.Repo, prefix string) string {
		return strings.ReplaceAll(repo.Run("for-each-ref", prefix+"main", prefix+"people", "refs/tags"), prefix, "")
	}
	if got, want := refs(clone, branches), refs(r.author, "refs/heads/"); got != want {
		t.Errorf("it has %d refs, which are not the author's %d", strings.Count(got, "\n")+1, 1+r.people+r.tags)
	}
	clone.Run("fsck", "--connectivity-only")
}

func (r *crowded) clonesAll(clone func(t *testing.T, dir string)) func(*testing.T) {
	return func(t *testing.T) {
		repo := gittest.New(t)
		repo.Dir = filepath.Join(repo.Dir, "clone")
		clone(t, repo.Dir)
		r.wantAll(t, repo, "refs/remotes/origin/")
	}
}

// jgit takes no password from a URL, and Debian's command forgets several of the libraries that it needs.
func (r *crowded) jgit(t *testing.T, dir string) {
	home, classPath := gittest.New(t), "JGIT_CLASSPATH="
	address, _ := url.Parse(r.url)
	token, _ := address.User.Password()
	home.Write(".netrc", fmt.Appendf(nil, "machine %s login ci password %s\n", address.Hostname(), token))
	for _, jar := range []string{"org.eclipse.jgit.lfs", "org.eclipse.jgit.http.apache", "httpclient", "httpcore", "commons-logging"} {
		classPath += "/usr/share/java/" + jar + ".jar:"
	}
	run(t, ".", "env", classPath, "JAVA_TOOL_OPTIONS=-Duser.home="+home.Dir, "jgit", "clone", r.url, dir)
}

// mirror had everything before the crowd came, and must prune none of it.
func (r *crowded) mirror(t *testing.T) {
	for _, version := range []string{"protocol.version=0", "protocol.version=2"} {
		mirror, downstream := gittest.New(t), gittest.New(t)
		mirror.Run("config", "core.bare", "true")
		downstream.Run("config", "core.bare", "true")
		mirror.Run("fetch", r.author.Dir, "refs/*:refs/*")
		mirror.Run("remote", "add", "origin", r.url)
		mirror.Run("config", "remote.origin.fetch", "+refs/heads/*:refs/heads/*")
		mirror.Run("-c", version, "fetch", "--prune", "--prune-tags", "origin")
		mirror.Run("push", "--mirror", downstream.Dir)
		r.wantAll(t, downstream, "refs/heads/")
	}
}

func (r *crowded) stockGit(t *testing.T) {
	clone := gittest.New(t)
	clone.Run("clone", r.url, "clone")
	clone.Dir = filepath.Join(clone.Dir, "clone")
	r.wantAll(t, clone, "refs/remotes/origin/")
	wantText(t, clone.Run("describe"), r.latest()+"-2-g")
	clone.Run("switch", theirs)
	if got := clone.Run("ls-remote", "--tags"); got != r.author.Run("ls-remote", "--tags", ".") {
		t.Errorf("ls-remote --tags has %d lines", strings.Count(got, "\n")+1)
	}
	if got := clone.Run("ls-remote", "--heads"); strings.Contains(got, "agents/") || strings.Contains(got, "codex/") {
		t.Error("the crowd is listed")
	}

	byName := gittest.New(t)
	byName.Run("fetch", "--tags", r.url, "agents/idle-00001/task-01")
	if got := len(strings.Fields(byName.Run("tag"))); got != r.tags {
		t.Errorf("a fetch by name with --tags got %d", got)
	}
}

func wantText(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("got %q, which lacks %q", got, want)
	}
}

func (r *crowded) goGet(t *testing.T) {
	wantText(t, goGet(t, strings.TrimSuffix(r.url, devcluster.Repo+".git"), "latest"), module+" "+r.latest()+"\n")
}

// goGet has Git rewrite the module's host, which does not exist, and use no other protocol.
func goGet(t *testing.T, host, version string) string {
	dir := t.TempDir()
	run(t, dir, "go", "mod", "init", "user")
	return run(t, dir, "env", "GOPRIVATE=coppice.test", "GOPROXY=direct", "GOFLAGS=-modcacherw", "GOMODCACHE="+t.TempDir(),
		"GIT_ALLOW_PROTOCOL=https:http", "GIT_CONFIG_COUNT=1", "GIT_CONFIG_VALUE_0=https://coppice.test/",
		"GIT_CONFIG_KEY_0=url."+host+".insteadOf",
		"go", "get", module+"@"+version)
}

func (r *crowded) pip(t *testing.T) {
	wantText(t, pip(t, r.url+"@"+oldTag), "installed demo-"+oldTag[1:])
}

func pip(t *testing.T, address string) string {
	python := "/usr/bin/python3" // Debian's packages are for this one.
	if _, err := os.Stat(python); err != nil {
		python = "python3"
	}
	return run(t, ".", python, "-m", "pip", "install", "--isolated", "--no-index", "--no-build-isolation", "--no-cache-dir",
		"--disable-pip-version-check", "--target", t.TempDir(), "git+"+address)
}

func (r *crowded) npm(t *testing.T) {
	dir := t.TempDir()
	run(t, dir, "npm", "install", "--prefix", dir, "--cache", t.TempDir(), "--no-audit", "--no-fund", "--no-update-notifier",
		"git+"+r.url+"#semver:~1.3")
	wantText(t, run(t, dir, "cat", "node_modules/demo/package.json"), `"`+oldTag[1:]+`"`)
}

func (r *crowded) jenkins(t *testing.T) { jenkins(t, r.url, theirs, r.author.Run("rev-parse", theirs)) }

// jenkins runs the commands with which its Git plugin polls, and then builds.
func jenkins(t *testing.T, address, branch, tip string) {
	workspace := gittest.New(t)
	if !strings.Contains(workspace.Run("ls-remote", "-h", "--", address), tip+"\trefs/heads/"+branch+"\n") {
		t.Errorf("polling does not find %s", branch)
	}
	workspace.Run("fetch", "--tags", "--force", "--progress", "--", address, "+refs/heads/*:refs/remotes/origin/*")
	wantText(t, workspace.Run("rev-parse", "refs/remotes/origin/"+branch+"^{commit}"), tip)
	workspace.Run("checkout", "-f", tip)
}

// actionsCheckout runs the commands of actions/checkout with fetch-depth: 0.
func (r *crowded) actionsCheckout(t *testing.T) {
	workspace := gittest.New(t)
	workspace.Run("remote", "add", "origin", r.url)
	workspace.Run("-c", "protocol.version=2", "fetch", "--prune", "--no-recurse-submodules", "origin",
		"+refs/heads/*:refs/remotes/origin/*", "+refs/tags/*:refs/tags/*")
	wantText(t, workspace.Run("branch", "--list", "--remote", "origin/"+theirs), theirs)
	workspace.Run("checkout", "--force", "-B", theirs, "refs/remotes/origin/"+theirs)
	r.wantAll(t, workspace, "refs/remotes/origin/")
}

// recipes are those of the guide, for tools that cannot name an unlisted branch.
func (r *crowded) recipes(t *testing.T) {
	listing := strings.TrimSuffix(r.url, devcluster.Repo+".git") + "branch/" + unlisted + "/~/"
	address := listing + devcluster.Repo + ".git"
	t.Run("go get", func(t *testing.T) {
		wantText(t, goGet(t, listing, r.unlistedTip), "-"+r.unlistedTip[:12]+"\n")
	})
	t.Run("pip", func(t *testing.T) { wantText(t, pip(t, address+"@"+unlisted), "installed demo-9.0.0") })
	t.Run("Cargo", func(t *testing.T) {
		if exec.Command("cargo", "--version").Run() != nil {
			t.Skip("there is no cargo")
		}
		user := gittest.New(t)
		user.Write("src/lib.rs", nil)
		user.Write("Cargo.toml", fmt.Appendf(nil, "%s[dependencies]\ndemo = { git = %q, branch = %q }\n", crate("user"), address, unlisted))
		run(t, user.Dir, "env", "CARGO_HOME="+t.TempDir(), "cargo", "fetch")
		wantText(t, run(t, user.Dir, "cat", "Cargo.lock"), "#"+r.unlistedTip)
	})
	t.Run("Jenkins", func(t *testing.T) { jenkins(t, address, unlisted, r.unlistedTip) })
	t.Run("git init", func(t *testing.T) {
		for hash, fits := range map[string]bool{"sha256": false, "sha1": true} {
			job := exec.Command("sh", "-c", `git init -q && git fetch -q "$0" main`, r.url)
			job.Dir, job.Env = t.TempDir(), append(r.author.Command().Env, "GIT_DEFAULT_HASH="+hash)
			if out, err := job.CombinedOutput(); (err == nil) != fits {
				t.Errorf("with %s the job ended with %v: %s", hash, err, out)
			}
		}
	})
}

func crate(name string) string {
	return fmt.Sprintf("[package]\nname = %q\nversion = \"9.0.0\"\nedition = \"2021\"\n", name)
}
