package monorepo

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

const (
	trunkName = "main"
	trunkRef  = "refs/heads/" + trunkName
)

// repository is a folder in which to run stock Git, with none of the user's configuration.
type repository struct {
	dir string
	env []string
}

func (r repository) run(ctx context.Context, args ...string) error {
	_, err := r.output(ctx, nil, args...)
	return err
}

func (r repository) output(ctx context.Context, stdin io.Reader, args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, "git", append([]string{"-c", "gc.auto=0"}, args...)...)
	cmd.Dir, cmd.Stdin, cmd.Stderr, cmd.WaitDelay = r.dir, stdin, &stderr, time.Minute
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1", "GIT_TERMINAL_PROMPT=0")
	cmd.Env = append(cmd.Env, r.env...)
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("git %s: %w: %.500q", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return strings.TrimSpace(string(out)), nil
}

// count returns the number of commits in a range of revisions.
func (r repository) count(ctx context.Context, revisions string) (int, error) {
	text, err := r.output(ctx, nil, "rev-list", "--count", revisions)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(text)
}

// commit makes a commit on parent from commands to `git fast-import`, and returns its id. The same
// arguments give the same commit. Of the parent it needs only the trees.
func (r repository) commit(ctx context.Context, parent, message, commands string) (string, error) {
	script := fmt.Sprintf("commit refs/bench/last\nmark :1\ncommitter Agent <agent@example.com> 2000000000 +0000\n"+
		"data %d\n%s\nfrom %s\n%s\nget-mark :1\n", len(message), message, parent, commands)
	return r.output(ctx, strings.NewReader(script), "fast-import", "--quiet", "--force")
}

// newFile is the command that adds a file, whose content is its own path.
func newFile(path string) string {
	return fmt.Sprintf("M 644 inline %s\ndata %d\n%[1]s\n", path, len(path))
}
