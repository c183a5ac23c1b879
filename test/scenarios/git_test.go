package scenarios

import (
	"crypto/rand"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"coppice.dev/coppice/internal/client/bench"
)

func init() {
	commands["git"] = func(ts *testscript.TestScript, negated bool, args []string) { run(ts, negated, "git", args) }
	commands["commit"] = commit
	commands["advance"] = advance
	commands["random"] = random
	commands["capture"] = capture
	commands["served"] = served
	commands["unserved"] = unserved
	commands["verify"] = verify
	commands["stock"] = stock
}

func run(ts *testscript.TestScript, negated bool, program string, args []string) {
	if err := ts.Exec(program, args...); (err != nil) != negated {
		ts.Fatalf("%s ended with the error %v", filepath.Base(program), err)
	}
}

// git runs a command that must succeed, and returns what it printed.
func git(ts *testscript.TestScript, args ...string) string {
	run(ts, false, "git", args)
	return strings.TrimSpace(ts.ReadFile("stdout"))
}

// commit FILE [WORDS...] adds a line to a file, and commits it.
func commit(ts *testscript.TestScript, _ bool, args []string) {
	path := ts.MkAbs(args[0])
	ts.Check(os.MkdirAll(filepath.Dir(path), 0o755))
	text, _ := os.ReadFile(path) // it may be new
	if len(text) == 0 {
		text = []byte(strings.Repeat(args[0]+" is long enough that its edits are sent as deltas.\n", 20))
	}
	line := strings.Join(args, " ")
	ts.Check(os.WriteFile(path, append(text, line+"\n"...), 0o644))
	git(ts, "add", args[0])
	git(ts, "commit", "--quiet", "--message", line)
}

// advance COUNT adds that many small commits to the branch that is checked out.
func advance(ts *testscript.TestScript, _ bool, args []string) {
	count, err := strconv.Atoi(args[0])
	ts.Check(err)
	branch, from := git(ts, "symbolic-ref", "HEAD"), "from "+git(ts, "rev-parse", "HEAD")+"\n"
	var stream strings.Builder
	for i := range count {
		fmt.Fprintf(&stream, "commit %s\ncommitter Bob <bob@example.com> %d +0000\ndata 0\n%s", branch, time.Now().Unix(), from)
		fmt.Fprintf(&stream, "M 644 inline busy/%d\ndata <<END\n%s\nEND\n", i%20, rand.Text())
		from = ""
	}
	importer := exec.Command("git", "fast-import", "--quiet")
	importer.Dir, importer.Stdin = ts.MkAbs("."), strings.NewReader(stream.String())
	ts.Check(importer.Run())
	git(ts, "reset", "--quiet", "--hard")
}

// random FILE KIB writes a file that does not compress.
func random(ts *testscript.TestScript, _ bool, args []string) {
	kib, err := strconv.Atoi(args[1])
	ts.Check(err)
	data := make([]byte, kib<<10)
	rand.Read(data)
	ts.Check(os.WriteFile(ts.MkAbs(args[0]), data, 0o644))
}

// capture NAME sets a variable to what the last command printed.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	ts.Setenv(args[0], strings.TrimSpace(ts.ReadFile("stdout")))
}

// stock serves a new repository, demo.git, with Git's own HTTP server at $STOCK. A push with options must be compared with that:
// over file://, one that has nothing to send still writes them, and now and then dies of SIGPIPE.
func stock(ts *testscript.TestScript, _ bool, _ []string) {
	handler, err := bench.Stock(ts.MkAbs("."), "token")
	ts.Check(err)
	server := httptest.NewServer(handler)
	ts.Defer(server.Close)
	ts.Setenv("STOCK", strings.Replace(server.URL, "://", "://alice:token@", 1)+"/demo.git")
}

// served REF REVISION|nothing checks what every running node shows for a ref.
func served(ts *testscript.TestScript, _ bool, args []string) {
	w, ref, want := worldOf(ts), args[0], ""
	if !strings.HasPrefix(ref, "refs/") {
		ref = "refs/heads/" + ref
	}
	if args[1] != "nothing" {
		want = git(ts, "rev-parse", "--verify", args[1])
	}
	for i, n := range w.cluster.Nodes {
		if n.PID == 0 {
			continue
		}
		if got, _, _ := strings.Cut(git(ts, "ls-remote", w.cluster.GitURL(i, "checker", w.repo)+"/~", ref), "\t"); got != want {
			ts.Fatalf("%s shows %s at %q, not %q", n.Name, ref, got, want)
		}
	}
}

// unserved ID fetches a commit by its id from each running node, again and again, until that has none. It may take a minute.
func unserved(ts *testscript.TestScript, _ bool, args []string) {
	w, began := worldOf(ts), time.Now()
	for i, n := range w.cluster.Nodes {
		for n.PID != 0 {
			dir, err := os.MkdirTemp(ts.Getenv("WORK"), "reader")
			ts.Check(err)
			git(ts, "init", "--quiet", "--bare", dir)
			asked := time.Since(began)
			err = ts.Exec("git", "-C", dir, "fetch", "--quiet", w.cluster.GitURL(i, "checker", w.repo), args[0])
			if err != nil && strings.Contains(ts.ReadFile("stderr"), "not our ref") {
				break
			}
			if asked > time.Minute {
				ts.Fatalf("%s has not said that it lacks %s: %v", n.Name, args[0], err)
			}
			time.Sleep(250 * time.Millisecond)
		}
	}
}

// verify clones the whole repository over both protocols, and each ref alone, as the strictest client.
func verify(ts *testscript.TestScript, _ bool, _ []string) {
	w := worldOf(ts)
	var url string
	for i, n := range w.cluster.Nodes {
		if n.PID != 0 {
			url = w.cluster.GitURL(i, "checker", w.repo) + "/~"
		}
	}
	fetch := func(version, refspec string) {
		dir, err := os.MkdirTemp(ts.Getenv("TMPDIR"), "verify-")
		ts.Check(err)
		git(ts, "init", "--quiet", "--bare", dir)
		git(ts, "-C", dir, "-c", "protocol.version="+version, "-c", "fetch.fsckObjects=true", "-c", "fetch.unpackLimit=1",
			"fetch", "--quiet", "--no-tags", url, refspec)
		git(ts, "-C", dir, "fsck", "--full", "--no-dangling")
		ts.Check(os.RemoveAll(dir))
	}
	fetch("0", "refs/*:refs/*")
	fetch("2", "refs/*:refs/*")
	const maxRefsAlone = 12
	listing := strings.Fields(git(ts, "ls-remote", "--refs", url))
	for i := 1; i < min(len(listing), 2*maxRefsAlone); i += 2 {
		fetch("2", listing[i]+":"+listing[i])
	}
}
