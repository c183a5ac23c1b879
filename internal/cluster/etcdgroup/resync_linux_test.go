package etcdgroup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALogThatCannotBeSyncedIsNotTakenForDamaged(t *testing.T) {
	dir := t.TempDir()
	logs := filepath.Join(dir, "member", "wal")
	if err := os.MkdirAll(logs, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink("/proc/self/comm", filepath.Join(logs, "0-0.wal")); err != nil { // It can be read, and has no sync.
		t.Fatal(err)
	}
	if _, err := inspectDurably(dir); !isHindrance(err) {
		t.Errorf("a failed sync is taken for a finding: %v", err)
	}
}
