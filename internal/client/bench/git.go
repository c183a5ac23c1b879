package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"
)

// commitsPerTask is how long the branches of the stock clients grow.
const commitsPerTask = 8

// gitFolder holds the clones of the stock git processes that run among the load, to confirm that real
// clients get what the simulated ones do. Their waits include starting git.
type gitFolder struct {
	path    string
	commits []int // made so far, by client
}

func (g *gitFolder) remove() {
	if g != nil {
		os.RemoveAll(g.path)
	}
}

// cloneWithGit clones trunk once, and gives each client a repository that borrows those objects.
func (r *run) cloneWithGit(ctx context.Context) (*gitFolder, error) {
	path, err := os.MkdirTemp("", "coppice-bench-")
	if err != nil {
		return nil, err
	}
	g := &gitFolder{path, make([]int, r.GitClients)}
	_, err = git(ctx, path, nil, "clone", "--bare", "--single-branch", "--no-tags", r.gitURL(r.name), "trunk")
	if err == nil {
		err = inParallel(ctx, r.GitClients, func(i int) error {
			_, err := git(ctx, path, nil, "clone", "--bare", "--shared", "trunk", strconv.Itoa(i))
			return err
		})
	}
	if err != nil {
		g.remove()
	}
	return g, err
}

// useGit has one stock client commit, push, and read its branch back through any node.
func (r *run) useGit(ctx context.Context, client int) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	dir, made := filepath.Join(r.gits.path, strconv.Itoa(client)), r.gits.commits[client]
	name := fmt.Sprintf("%s-git-%d", r.name, client)
	ref := fmt.Sprintf("refs/heads/agents/%s/task-%d", name, made/commitsPerTask)
	timed := func(command string, args ...string) error {
		began := time.Now()
		_, err := git(ctx, dir, nil, append([]string{command, r.gitURL(name)}, args...)...)
		r.record.Ended("git "+command, "", began, err)
		return err
	}

	parent := ref
	if made%commitsPerTask == 0 {
		parent = trunkRef
		if timed("fetch", trunkName+":"+trunkRef) != nil {
			return
		}
	}
	text := r.corpus.Text()
	script := fmt.Appendf(nil, "commit %s\nmark :1\ncommitter Agent <agent@example.com> %d +0000\ndata 0\n"+
		"from %s^0\nM 644 inline agents/%s/%d.go\ndata %d\n%s\nget-mark :1\n",
		ref, time.Now().Unix(), parent, name, made, len(text), text)
	tip, err := git(ctx, dir, script, "fast-import", "--quiet")
	if err != nil {
		r.record.Failed("git commit", err)
		return
	}
	r.gits.commits[client]++
	if timed("push", ref) != nil || timed("fetch", ref) != nil {
		return
	}
	if seen, _ := os.ReadFile(filepath.Join(dir, "FETCH_HEAD")); !bytes.HasPrefix(seen, tip) {
		r.record.Failed("git fetch", wrong("%s was shown at %.40s after %s was acknowledged", ref, seen, tip))
	}
}

func (r *run) gitURL(user string) string {
	u := *r.URLs[rand.N(len(r.URLs))]
	u.User = url.UserPassword(user, r.Token)
	return u.String()
}

func git(ctx context.Context, dir string, stdin []byte, args ...string) ([]byte, error) {
	return Git(ctx, dir, nil, bytes.NewReader(stdin), args...)
}

// Git runs stock Git with no configuration and some more environment, and returns what it printed.
func Git(ctx context.Context, dir string, env []string, stdin io.Reader, args ...string) ([]byte, error) {
	var stderr bytes.Buffer
	// The clones all reach Git's threshold for repacking at once, and would bring the generator to a halt.
	cmd := exec.CommandContext(ctx, "git", append([]string{"-c", "gc.auto=0"}, args...)...)
	cmd.Dir, cmd.Stdin, cmd.Stderr, cmd.WaitDelay = dir, stdin, &stderr, 5*time.Second
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0")
	cmd.Env = append(cmd.Env, env...)
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("git %s: %w: %.300q", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return bytes.TrimSpace(out), nil
}
