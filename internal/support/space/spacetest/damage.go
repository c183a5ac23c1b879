package spacetest

import (
	"os"
	"path/filepath"
	"testing"
)

// DamageScratch flips a bit of each nameless file that the process has in a folder, or skips a test that cannot reach them.
func DamageScratch(t *testing.T, dir string, offset int64) {
	t.Helper()
	open, _ := filepath.Glob("/proc/self/fd/*")
	if len(open) == 0 {
		t.Skip("this system does not show a process's files")
	}
	damaged := 0
	for _, path := range open {
		if target, _ := os.Readlink(path); filepath.Dir(target) != dir {
			continue
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			t.Fatal(err)
		}
		var b [1]byte
		if _, err := file.ReadAt(b[:], offset); err == nil {
			if _, err := file.WriteAt([]byte{b[0] ^ 1}, offset); err == nil {
				damaged++
			}
		}
		file.Close()
	}
	if damaged == 0 {
		t.Fatal("there was no file to damage")
	}
}
