// Package recent gives a test a recent Git, Jujutsu, and recent Git libraries, which `make programs` installs.
package recent

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Use puts Git and Jujutsu first on the PATH until the test ends.
func Use(t *testing.T) {
	t.Helper()
	t.Setenv("PATH", filepath.Dir(Git(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
}

// Git returns the path of the program.
func Git(t *testing.T) string {
	t.Helper()
	return filepath.Join(installed(t, "recent"), "bin", "git")
}

// Libraries returns the prefix under which libgit2, Dulwich and JGit are installed, with Python and Java.
func Libraries(t *testing.T) string {
	t.Helper()
	return installed(t, "libraries")
}

// installed returns a folder of bin/tools. It skips the test only if nothing here could have installed that.
func installed(t *testing.T, name string) string {
	t.Helper()
	root, err := os.Getwd()
	for err == nil && root != filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			break
		}
		root = filepath.Dir(root)
	}
	dir := filepath.Join(root, "bin", "tools", name)
	if _, err := os.Stat(dir); err != nil {
		if _, err := exec.LookPath("micromamba"); err != nil {
			t.Skip("this needs recent programs: install micromamba, and run `make programs`")
		}
		t.Fatalf("run `make programs` first: %v", err)
	}
	return dir
}
