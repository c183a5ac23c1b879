package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/git/object"
)

const headsPrefix, tagsPrefix = "refs/heads/", "refs/tags/"

// reviewKinds are the refs in which other servers keep proposed changes. Those servers rewrite them as a matter of course.
var reviewKinds = []string{"refs/pull/", "refs/merge-requests/", "refs/pull-requests/", "refs/changes/"}

// sharedKinds are the refs that a team shares. Others, such as the stash, may be private to one clone.
var sharedKinds = append([]string{headsPrefix, tagsPrefix, "refs/notes/"}, reviewKinds...)

// Ref is a ref and its tip.
type Ref struct {
	Name string
	ID   object.ID
}

// Source is a repository on this machine.
type Source struct {
	// Head is the branch that HEAD names, if that has commits.
	Head   string
	Refs   []Ref
	Format object.Format

	path string
}

// Open reads the branches, tags, notes and proposed changes of the repository at path.
func Open(ctx context.Context, path string) (*Source, error) {
	if _, absent := os.Stat(path); absent != nil && strings.ContainsAny(path, ":@") { // It may hold a secret.
		return nil, errors.New("the source must be a folder on this machine; if you have a URL, first run `git clone --mirror`")
	}
	s := &Source{path: path}
	facts, err := s.Git(ctx, nil, "", "rev-parse", "--is-shallow-repository", "--show-object-format")
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is not a Git repository: %w", path, err)
	case !s.isGitDir(ctx, ".") && !s.isGitDir(ctx, ".git"):
		return nil, fmt.Errorf("%s is not a Git repository, but a folder within one; name the top folder, or check out the submodule", path)
	case facts[0] == "true":
		return nil, fmt.Errorf("%s is a shallow clone; run `git fetch --unshallow` there first", path)
	}
	if s.Format, err = object.ParseFormat(facts[1]); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, s.readRefs(ctx, sharedKinds...)
}

// isGitDir looks at that one place, where other commands of Git would go on to the folders above.
func (s *Source) isGitDir(ctx context.Context, place string) bool {
	_, err := s.Git(ctx, nil, "", "rev-parse", "--resolve-git-dir", place)
	return err == nil
}

// CheckWhole refuses a partial clone, whose pointers of Git LFS may all be elsewhere.
func (s *Source) CheckWhole(ctx context.Context) error {
	settings, err := s.Git(ctx, nil, "", "config", "--list")
	if slices.ContainsFunc(settings, namesAPromisor.MatchString) {
		return fmt.Errorf("%s is a partial clone; import a clone that was made without --filter", s.path)
	}
	return err
}

var namesAPromisor = regexp.MustCompile(`(?i)^(extensions\.partialclone=|remote\.[^=]+\.(partialclonefilter=|promisor(=(true|yes|on|1))?$))`)

// Create makes a bare repository, unless it is there already. It reads no refs.
func Create(ctx context.Context, path string, f object.Format) (*Source, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	s := &Source{path: path, Format: f}
	_, err := s.Git(ctx, nil, "", "init", "--quiet", "--bare", "--template=", "--object-format="+f.String())
	return s, err
}

// IncludeAllRefs adds the refs of every other kind, but for the merge queue's names, and those such as refs/stash that no ref can have here.
func (s *Source) IncludeAllRefs(ctx context.Context) error {
	err := s.readRefs(ctx)
	s.Refs = slices.DeleteFunc(s.Refs, func(ref Ref) bool {
		isTheQueues := cluster.KeptForQueue(ref.Name) || strings.HasPrefix(ref.Name, cluster.QueuePrefix)
		return isTheQueues || strings.Count(ref.Name, "/") < 2
	})
	return err
}

func (s *Source) readRefs(ctx context.Context, kinds ...string) error {
	const format = "--format=%(objectname) %(refname) %(HEAD)"
	lines, err := s.Git(ctx, nil, "", append([]string{"for-each-ref", format}, kinds...)...)
	s.Refs = nil
	for _, line := range lines {
		fields := strings.Split(line, " ")
		id, err := object.ParseID(fields[0])
		if err != nil {
			return err
		}
		s.Refs = append(s.Refs, Ref{Name: fields[1], ID: id})
		if fields[2] == "*" {
			s.Head = fields[1]
		}
	}
	return err
}

// checkRefs fails if a ref is damaged, since Git lists the others as if they were all.
func (s *Source) checkRefs(ctx context.Context) error {
	if _, err := s.Git(ctx, []string{"GIT_REF_PARANOIA=1"}, "", "rev-list", "--max-count=0", "--glob=refs/*"); err != nil {
		return fmt.Errorf("%s has a damaged ref, which was left out; repair or delete it: %w", s.path, err)
	}
	return nil
}

// Settings returns the variables that give Git some settings, as keys and values in turn. Secrets then stay off its command
// line, where anyone could read them.
func Settings(pairs ...string) (env []string) {
	count, _ := strconv.Atoi(os.Getenv("GIT_CONFIG_COUNT")) // The user's own come first, if there are any.
	for pair := range slices.Chunk(pairs, 2) {
		env = append(env, fmt.Sprintf("GIT_CONFIG_KEY_%d=%s", count, pair[0]), fmt.Sprintf("GIT_CONFIG_VALUE_%d=%s", count, pair[1]))
		count++
	}
	return append(env, fmt.Sprint("GIT_CONFIG_COUNT=", count))
}

// Git runs a command in the repository, and returns the lines that it printed.
func (s *Source) Git(ctx context.Context, env []string, input string, args ...string) ([]string, error) {
	var out bytes.Buffer
	err := s.run(ctx, env, strings.NewReader(input), &out, args...)
	return linesOf(out.String()), err
}

func linesOf(text string) []string {
	return strings.FieldsFunc(text, func(c rune) bool { return c == '\n' })
}

func (s *Source) command(ctx context.Context, env []string, args ...string) *exec.Cmd {
	// The path is the user's choice, or ours. To name it by --git-dir would skip Git's check of its owner.
	cmd := exec.CommandContext(ctx, "git", append([]string{"-c", "safe.bareRepository=all", "-C", s.path}, args...)...)
	// History goes in as it is stored, and not as replacements or grafts would have it.
	cmd.Env = append(slices.DeleteFunc(os.Environ(), namesARepository), "GIT_NO_REPLACE_OBJECTS=1", "GIT_GRAFT_FILE=", "GIT_TERMINAL_PROMPT=0")
	cmd.Env = append(cmd.Env, env...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, time.Second
	return cmd
}

func (s *Source) run(ctx context.Context, env []string, input io.Reader, out io.Writer, args ...string) error {
	var complaint bytes.Buffer
	cmd := s.command(ctx, env, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = input, out, &complaint
	for args[0] == "-c" {
		args = args[2:]
	}
	return explain(cmd.Run(), args[0], complaint.String())
}

// explain puts Git's own words in the place of its exit status.
func explain(err error, command, complaint string) error {
	if _, exited := errors.AsType[*exec.ExitError](err); exited {
		return fmt.Errorf("git %s: %s", command, strings.TrimSpace(complaint))
	}
	return err
}

// namesARepository reports whether Git would go by a variable, and not by the path that it is given. Hooks are run with some.
func namesARepository(variable string) bool {
	name, _, _ := strings.Cut(variable, "=")
	return slices.Contains([]string{"GIT_DIR", "GIT_COMMON_DIR", "GIT_WORK_TREE", "GIT_OBJECT_DIRECTORY", "GIT_SHALLOW_FILE"}, name)
}

// revList walks what tips reach and stops do not. Any of them that the repository lacks is ignored.
func (s *Source) revList(ctx context.Context, tips, stops []object.ID, flags ...string) ([]string, error) {
	return s.Git(ctx, nil, revisions(tips, stops), append([]string{"rev-list", "--ignore-missing", "--stdin"}, flags...)...)
}

func revisions(tips, stops []object.ID) string {
	var input strings.Builder
	for _, id := range tips {
		fmt.Fprintln(&input, id)
	}
	for _, id := range stops {
		fmt.Fprintf(&input, "^%s\n", id)
	}
	return input.String()
}

func (s *Source) commits(ctx context.Context, tips, stops []object.ID, flags ...string) ([]object.ID, error) {
	return parseIDs(s.revList(ctx, tips, stops, flags...))
}

func parseIDs(lines []string, err error) ([]object.ID, error) {
	if err != nil {
		return nil, err
	}
	ids := make([]object.ID, len(lines))
	for i, line := range lines {
		if ids[i], err = object.ParseID(line); err != nil {
			return nil, err
		}
	}
	return ids, nil
}
