package clients

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/recent"
)

// library is a client from testdata.
type library struct {
	name string
	// build returns its command.
	build func(t *testing.T, home string) []string
	// lacks is what it does not have: "ssh", "mirror", or "haves" if it reads only the last have line and sends whole trees.
	lacks string
	// fails are the steps that fail with Git's own server too.
	fails []string
}

var libraries = []library{
	{
		name: "go-git", fails: []string{"clone an empty repository", "fetch from an empty repository"},
		build: func(t *testing.T, _ string) []string { return []string{buildGoGit(t)} },
	},
	{name: "libgit2", lacks: "mirror", build: func(t *testing.T, _ string) []string {
		prefix := recent.Libraries(t)
		return []string{buildLibgit2(t, "-I"+prefix+"/include", "-L"+prefix+"/lib", "-Wl,-rpath,"+prefix+"/lib")}
	}},
	{name: "dulwich", fails: []string{"mirror"}, build: func(t *testing.T, _ string) []string {
		return []string{recent.Libraries(t) + "/bin/python", "testdata/dulwich_client.py"}
	}},
	{name: "jgit", lacks: "mirror", build: buildJGit},
	{name: "isomorphic-git", lacks: "ssh mirror haves", build: func(*testing.T, string) []string {
		return []string{"env", "NODE_PATH=../../bin/tools/node_modules", "node", "testdata/isomorphic.js"}
	}},
}

// buildJGit takes the library out of JGit's own command, which is a script and an archive in one.
func buildJGit(t *testing.T, home string) []string {
	bin, dir := recent.Libraries(t)+"/bin/", t.TempDir()
	run(t, dir, bin+"python", "-m", "zipfile", "--extract", bin+"jgit", ".")
	for _, jar := range must(filepath.Glob(dir + "/BOOT-INF/lib/*jsch*")) { // Its usual SSH is Apache's.
		must(0, os.Remove(jar))
	}
	classPath := dir + ":" + dir + "/BOOT-INF/lib/*"
	run(t, "testdata", bin+"javac", "-cp", classPath, "-d", dir, "JGitClient.java")
	return []string{bin + "java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Duser.home=" + home, "-cp", classPath, "JGitClient"}
}

// Each library runs the same steps against both servers. It must end up the same, and move no more bytes with Coppice.
func TestLibrariesFareAsWithGitsOwnServer(t *testing.T) {
	t.Parallel()
	s := startServers(t)
	for _, l := range libraries {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			command := l.build(t, s.home)
			for _, scheme := range schemes {
				if strings.Contains(l.lacks, scheme) {
					continue
				}
				t.Run(scheme, func(t *testing.T) {
					t.Parallel()
					c := &comparison{t: t, library: l, command: command, env: s.env(), dir: t.TempDir(), author: gittest.New(t)}
					c.remotes = s.create(t, l.name+"-"+scheme, scheme)
					c.emptyRepository()
					c.fetches()
					c.pushes()
					c.shallowClones()
					c.pushesBehindTrunk()
					c.mirror()
					must(s.cluster.Coppice("policy", "config", c.remotes[0].repo, "--unlist", "agents/"))
					c.unlistedBranch()
				})
			}
		})
	}
}

func (c *comparison) emptyRepository() {
	c.step("clone an empty repository", "clone", "empty", "URL", "0")
	c.git("first", "init", "--quiet", "--initial-branch=main")
	c.setUser("first", "first")
	c.step("fetch from an empty repository", "fetch", "first", "0")
	c.commit("first", 2, fileBytes)
	c.step("push to an empty repository", "push", "first", "refs/heads/main:refs/heads/main")
	c.author.Run("pull", "--quiet", c.remotes[1].direct, "main")
}

func (c *comparison) fetches() {
	c.advance(60)
	c.author.Run("tag", "--message=A release", "v1", "main~50")
	c.author.Run("tag", "light", "main~55")
	c.publish("main~52:refs/heads/old", "main~51:refs/heads/gone", "--tags")
	c.step("clone", "clone", "full", "URL", "0")
	c.step("fetch nothing", "fetch", "full", "0")

	c.advance(3)
	c.author.Run("tag", "--message=Another", "v2", "main~49")
	c.publish("main~48:refs/heads/topic", ":refs/heads/gone", "--tags")
	c.step("fetch", "fetch", "full", "0")

	c.git("full", "switch", "--quiet", "--create", "private")
	c.commit("full", 70, 10)
	c.advance(2)
	c.step("fetch beside many private commits", "fetch", "full", "0")
}

func (c *comparison) pushes() {
	const mine = "refs/heads/mine:refs/heads/mine"
	c.git("full", "switch", "--quiet", "--create", "mine", "origin/main")
	c.commit("full", 1, fileBytes)
	c.step("push a new branch", "push", "full", mine)
	c.step("push nothing", "push", "full", mine)
	c.commit("full", 1, 1200<<10)
	c.step("push a large file", "push", "full", mine)
	c.git("full", "reset", "--quiet", "--hard", "HEAD~2")
	c.commit("full", 1, fileBytes)
	c.refused("push over other commits", "push", "full", mine)
	c.step("force a push", "push", "full", "+"+mine)
	c.git("full", "tag", "--message=Mine", "v3", "origin/old")
	c.step("push a tag, and a branch with no new commit", "push", "full", "refs/tags/v3:refs/tags/v3", "refs/heads/mine:refs/heads/copy")
	c.refused("push a name that clashes", "push", "full", "refs/heads/mine:refs/heads/copy/x")
	c.step("delete a branch", "push", "full", ":refs/heads/copy")
	c.step("delete a tag", "push", "full", ":refs/tags/v3")
	c.publish(":refs/heads/mine")
}

func (c *comparison) shallowClones() {
	c.step("clone shallow", "clone", "shallow", "URL", "1")
	c.step("deepen", "fetch", "shallow", "3")
	c.git("shallow", "switch", "--quiet", "--create", "from-shallow")
	c.commit("shallow", 1, fileBytes)
	c.step("push from a shallow clone", "push", "shallow", "refs/heads/from-shallow:refs/heads/from-shallow")
	c.publish(":refs/heads/from-shallow")
	c.advance(2)
	c.step("fetch into a shallow clone", "fetch", "shallow", "0")
	c.advance(4)
	c.step("fetch at a depth", "fetch", "shallow", "2")
	c.step("unshallow", "fetch", "shallow", "2147483647")
}

// pushesBehindTrunk has bounds of its own, since Git's server shows no commit that is near, and is sent most of history.
func (c *comparison) pushesBehindTrunk() {
	c.step("fetch before trunk moves", "fetch", "full", "0")
	push := func(user string, mostCommits int64) {
		c.setUser("full", user)
		c.git("full", "switch", "--quiet", "--create", user, "origin/main")
		c.commit("full", 1, fileBytes)
		up := c.step("push behind trunk by "+user, "push", "full", fmt.Sprintf("refs/heads/%s:refs/heads/%[1]s", user))
		if up > mostCommits*fileBytes+slackBytes {
			c.t.Errorf("%s uploaded %d bytes, which is over %d commits", user, up, mostCommits)
		}
		c.publish(":refs/heads/" + user)
	}
	c.advance(3)
	if strings.Contains(c.lacks, "haves") {
		push("client", 1+filesInTree)
		return
	}
	push("client", 1)
	push("new-name", 1+2*3) // The samples of trunk leave at most twice the distance.
	for range 10 {          // Each clone of a fleet is served another commit.
		c.advance(1)
		c.author.Run("clone", "--quiet", "--bare", "--depth=1", strings.Replace(c.remotes[0].direct, "author", "shared-name", 1), c.t.TempDir())
	}
	push("shared-name", 1+13/4)
}

// unlistedBranch is shown canaries, which have zero ids.
func (c *comparison) unlistedBranch() {
	c.setUser("full", "client")
	for _, name := range []string{"push an unlisted branch", "push it again"} {
		c.commit("full", 1, fileBytes)
		c.git("full", "branch", "--force", "agents/1")
		c.step(name, "push", "full", "refs/heads/agents/1:refs/heads/agents/1")
	}
	c.step("fetch beside an unlisted branch", "fetch", "full", "0")
}

func (c *comparison) mirror() {
	if !strings.Contains(c.lacks, "mirror") {
		c.git("mirror", "clone", "--quiet", "--bare", c.remotes[1].direct, ".")
		c.git("mirror", "branch", "--move", "old", "renamed")
		c.setUser("mirror", "client")
		c.step("mirror", "mirror", "mirror")
	}
}

const (
	// fileBytes is the size of what a commit adds, which does not compress.
	fileBytes   = 8 << 10
	filesInTree = 8
	// slackBytes covers headers, SSH's handshake, and have lines.
	slackBytes = 12 << 10
)

// comparison is one library with a twin of each clone for each server.
type comparison struct {
	library
	t            *testing.T
	command, env []string
	remotes      [2]*remote
	dir          string
	// author pushes the same to both servers.
	author *gittest.Repo
	// files counts those that have been made.
	files uint64
	// shallowBytes is what Coppice has sent the shallow clone. To move a boundary, it may send that again, and search less.
	shallowBytes int64
}

func (c *comparison) twin(r *remote, clone string) *gittest.Repo {
	twin := *c.author
	twin.Dir = filepath.Join(c.dir, r.server, clone)
	must(0, os.MkdirAll(twin.Dir, 0o755))
	return &twin
}

// git runs stock Git in both twins.
func (c *comparison) git(clone string, args ...string) {
	for _, r := range c.remotes {
		c.twin(r, clone).Run(args...)
	}
}

func (c *comparison) setUser(clone, user string) {
	for _, r := range c.remotes {
		c.twin(r, clone).Run("config", "remote.origin.url", r.url(user))
		c.twin(r, clone).Run("config", "remote.origin.fetch", "+refs/heads/*:refs/remotes/origin/*")
	}
}

// grow adds the same commits to the current branch of some repositories. Each is later than the last, and has a new file.
func (c *comparison) grow(commits, size int, repos ...*gittest.Repo) {
	var stream bytes.Buffer
	branch := repos[0].Run("symbolic-ref", "HEAD")
	parent, _ := repos[0].Try(nil, "rev-parse", "--quiet", "--verify", "HEAD")
	for i := range commits {
		c.files++
		fmt.Fprintf(&stream, "commit %s\ncommitter A <a@example.com> %d +0000\ndata 0\n", branch, 1700000000+c.files)
		if i == 0 && len(parent) > 0 {
			fmt.Fprintf(&stream, "from %s", parent)
		}
		data := make([]byte, size)
		must(rand.NewChaCha8([32]byte{byte(c.files), byte(c.files >> 8)}).Read(data))
		fmt.Fprintf(&stream, "M 644 inline f%d\ndata %d\n%s\n", c.files%filesInTree, size, data)
	}
	for _, repo := range repos {
		repo.Pipe(stream.Bytes(), "fast-import", "--quiet")
		repo.Run("reset", "--quiet", "--hard")
	}
}

func (c *comparison) commit(clone string, commits, size int) {
	c.grow(commits, size, c.twin(c.remotes[0], clone), c.twin(c.remotes[1], clone))
}

func (c *comparison) advance(commits int) {
	c.grow(commits, fileBytes, c.author)
	c.publish("main")
}

func (c *comparison) publish(args ...string) {
	for _, r := range c.remotes {
		c.author.Run(append([]string{"push", "--quiet", r.direct}, args...)...)
	}
}

// outcome is how one twin's command ended.
type outcome struct {
	ok       bool
	output   string
	up, down int64
	// state is the server's refs, and the twin's refs, boundary and history.
	state string
}

func (c *comparison) runTwin(r *remote, verb, clone string, args []string) (o outcome) {
	twin := c.twin(r, clone)
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.command[0], slices.Concat(c.command[1:], []string{verb, twin.Dir})...)
	for _, arg := range args {
		cmd.Args = append(cmd.Args, strings.Replace(arg, "URL", r.url("client"), 1))
	}
	cmd.Env, cmd.WaitDelay = c.env, time.Second
	r.up.Store(0)
	r.down.Store(0)
	output, err := cmd.CombinedOutput()
	o = outcome{ok: err == nil, output: string(output[max(0, len(output)-1500):]), up: r.up.Load(), down: r.down.Load()}
	for _, look := range []string{"ls-remote " + r.direct, "for-each-ref", "symbolic-ref HEAD", "rev-list --count --all", "fsck --no-dangling"} {
		text, err := twin.Try(nil, strings.Fields(look)...)
		o.state += fmt.Sprintf("%s%s failed: %t\n", text, strings.Fields(look)[0], err != nil)
	}
	shallow, _ := os.ReadFile(filepath.Join(twin.Dir, ".git", "shallow"))
	o.state += fmt.Sprint("shallow ", slices.Sorted(strings.FieldsSeq(string(shallow))))
	return o
}

// step runs a command that should succeed, and returns how many bytes it sent to Coppice.
func (c *comparison) step(name, verb, clone string, args ...string) int64 {
	c.t.Helper()
	return c.compare(name, !slices.Contains(c.fails, name), verb, clone, args)
}

func (c *comparison) refused(name, verb, clone string, args ...string) {
	c.t.Helper()
	c.compare(name, false, verb, clone, args)
}

func (c *comparison) compare(name string, wantOK bool, verb, clone string, args []string) int64 {
	c.t.Helper()
	var ours outcome
	var wg sync.WaitGroup
	wg.Go(func() { ours = c.runTwin(c.remotes[0], verb, clone, args) })
	theirs := c.runTwin(c.remotes[1], verb, clone, args)
	wg.Wait()
	c.t.Logf("%-44s up %7d, with Git %7d; down %7d, with Git %7d", name, ours.up, theirs.up, ours.down, theirs.down)
	var resent int64
	if verb == "fetch" && args[0] != "0" {
		resent = c.shallowBytes
	}
	if clone == "shallow" {
		c.shallowBytes += ours.down
	}
	switch {
	case ours.ok != theirs.ok || ours.state != theirs.state:
		c.t.Errorf("%s ended differently\nwith Coppice: %+v\nwith Git: %+v", name, ours, theirs)
	case ours.ok != wantOK:
		c.t.Errorf("%s: success is %t with both servers\n%s", name, ours.ok, theirs.output)
	case ours.up > theirs.up*11/10+slackBytes || ours.down > theirs.down*11/10+slackBytes+resent:
		c.t.Errorf("%s moved more bytes with Coppice", name)
	}
	return ours.up
}
