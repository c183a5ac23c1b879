package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"coppice.dev/coppice/internal/git/object"
)

const headsPrefix = "refs/heads/"

// Ref is a branch or a tag.
type Ref struct {
	Name string
	ID   object.ID
}

// Source is a repository on this machine.
type Source struct {
	// Head is the branch that HEAD names, if that has commits.
	Head string
	Refs []Ref

	path string
}

// Open reads the branches and tags of the repository at path.
func Open(ctx context.Context, path string) (*Source, error) {
	s := &Source{path: path}
	facts, err := s.git(ctx, nil, "", "rev-parse", "--is-shallow-repository", "--show-object-format")
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s is not a Git repository: %w", path, err)
	case facts[0] == "true":
		return nil, fmt.Errorf("%s is a shallow clone; run `git fetch --unshallow` there first", path)
	case facts[1] != "sha1":
		return nil, fmt.Errorf("%s uses %s, and Coppice keeps only SHA-1 repositories", path, facts[1])
	}
	const format = "--format=%(objectname) %(refname) %(HEAD)"
	lines, err := s.git(ctx, nil, "", "for-each-ref", format, "refs/heads", "refs/tags")
	for _, line := range lines {
		fields := strings.Split(line, " ")
		id, err := object.ParseID(fields[0])
		if err != nil {
			return nil, err
		}
		s.Refs = append(s.Refs, Ref{Name: fields[1], ID: id})
		if fields[2] == "*" {
			s.Head = fields[1]
		}
	}
	return s, err
}

// checkRefs fails if a branch or a tag is damaged, since Git lists the others as if they were all.
func (s *Source) checkRefs(ctx context.Context) error {
	_, err := s.git(ctx, []string{"GIT_REF_PARANOIA=1"}, "", "rev-list", "--max-count=0", "--glob=refs/heads", "--glob=refs/tags")
	if err != nil {
		return fmt.Errorf("%s has a damaged ref, which was left out; repair or delete it: %w", s.path, err)
	}
	return nil
}

// git runs a command in the repository, and returns the lines that it printed.
func (s *Source) git(ctx context.Context, env []string, input string, args ...string) ([]string, error) {
	var out bytes.Buffer
	err := s.run(ctx, env, strings.NewReader(input), &out, args...)
	return strings.FieldsFunc(out.String(), func(c rune) bool { return c == '\n' }), err
}

func (s *Source) command(ctx context.Context, env []string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "git", append([]string{"-C", s.path}, args...)...)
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
	err := cmd.Run()
	if _, exited := errors.AsType[*exec.ExitError](err); exited {
		err = fmt.Errorf("git %s: %s", args[0], strings.TrimSpace(complaint.String()))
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
	var input strings.Builder
	for _, id := range tips {
		fmt.Fprintln(&input, id)
	}
	for _, id := range stops {
		fmt.Fprintf(&input, "^%s\n", id)
	}
	return s.git(ctx, nil, input.String(), append([]string{"rev-list", "--ignore-missing", "--stdin"}, flags...)...)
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
