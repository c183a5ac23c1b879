package mergequeue

import (
	"crypto/rand"
	"path/filepath"
	"testing"
)

func TestALargeChangeNeedsNoFolderOfTheSystems(t *testing.T) {
	s, large := newSite(t, files{"a": "a"}), make([]byte, 2<<20)
	rand.Read(large)
	tip := s.git.Commit(files{"large": string(large)}, s.first)
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	s.land(tip, Squash)
}
