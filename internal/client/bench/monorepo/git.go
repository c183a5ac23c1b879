package monorepo

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"coppice.dev/coppice/internal/client/bench"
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
	out, err := bench.Git(ctx, r.dir, r.env, stdin, args...)
	return string(out), err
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
