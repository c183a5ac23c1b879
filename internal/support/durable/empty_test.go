package durable

import (
	"os"
	"path/filepath"
	"testing"
)

// A link stands in for a mount point: either must stay.
func TestAFolderThatIsEmptiedStaysWhereItWas(t *testing.T) {
	elsewhere, folder := t.TempDir(), filepath.Join(t.TempDir(), "scratch")
	for _, err := range []error{os.Symlink(elsewhere, folder), os.MkdirAll(filepath.Join(folder, "a", "b"), 0o700), Empty(folder)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	left, _ := os.ReadDir(elsewhere)
	if target, err := os.Readlink(folder); target != elsewhere || len(left) > 0 {
		t.Errorf("it leads to %q (%v), which has %v", target, err, left)
	}
}
