// Package gittest runs stock Git in a scratch repository, as the oracle for tests of Git's formats.
package gittest

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Repo is a repository with a work tree, cut off from the user's configuration.
type Repo struct {
	Dir string
	t   testing.TB
}

// New makes an empty repository on the branch main.
func New(t testing.TB) *Repo {
	t.Helper()
	r := &Repo{Dir: t.TempDir(), t: t}
	r.Run("init", "--quiet", "--initial-branch=main")
	return r
}

// Command prepares a call of Git.
func (r *Repo) Command(args ...string) *exec.Cmd {
	cmd := exec.Command("git", args...)
	cmd.Dir = r.Dir
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=" + os.DevNull,
		// A recent Git would go on writing, in the background, to a folder that the test is removing.
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=maintenance.auto", "GIT_CONFIG_VALUE_0=false",
		"GIT_AUTHOR_NAME=A", "GIT_AUTHOR_EMAIL=a@example.com", "GIT_AUTHOR_DATE=1700000000 +0000",
		"GIT_COMMITTER_NAME=C", "GIT_COMMITTER_EMAIL=c@example.com", "GIT_COMMITTER_DATE=1700000001 +0000",
	}
	return cmd
}

// Try calls Git with the given input. If Git fails, the error holds what it complained of.
func (r *Repo) Try(input []byte, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	cmd := r.Command(args...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaint
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("git %s: %w: %s", strings.Join(args, " "), err, &complaint)
	}
	return out, err
}

// Pipe is Try for a call that must succeed.
func (r *Repo) Pipe(input []byte, args ...string) []byte {
	r.t.Helper()
	out, err := r.Try(input, args...)
	if err != nil {
		r.t.Fatal(err)
	}
	return out
}

// Run is Pipe with no input, and with the output as trimmed text.
func (r *Repo) Run(args ...string) string {
	r.t.Helper()
	return strings.TrimSpace(string(r.Pipe(nil, args...)))
}

// Write puts a file in the work tree.
func (r *Repo) Write(name string, content []byte) {
	r.t.Helper()
	path := filepath.Join(r.Dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		r.t.Fatal(err)
	}
	if err := os.WriteFile(path, content, 0o600); err != nil {
		r.t.Fatal(err)
	}
}

// Commit commits the whole work tree, and returns the commit's id.
func (r *Repo) Commit() string {
	r.t.Helper()
	r.Run("add", "--all")
	r.Run("commit", "--quiet", "--allow-empty", "--message=change")
	return r.Run("rev-parse", "HEAD")
}
