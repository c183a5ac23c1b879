// Package recent gives a test a recent Git, and Jujutsu, which `make programs` installs.
package recent

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// Use puts them first on the PATH until the test ends. The test's package must be directly below test/.
func Use(t *testing.T) {
	t.Helper()
	dir, err := filepath.Abs("../../bin/tools/recent/bin")
	if err == nil {
		_, err = os.Stat(dir)
	}
	if err != nil {
		if _, err := exec.LookPath("micromamba"); err != nil {
			t.Skip("this needs a recent Git and Jujutsu: install micromamba, and run `make programs`")
		}
		t.Fatalf("run `make programs` first: %v", err)
	}
	t.Setenv("PATH", dir+string(os.PathListSeparator)+os.Getenv("PATH"))
}
