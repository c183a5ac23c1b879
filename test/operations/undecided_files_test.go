package operations

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

func TestAMirrorNamesTheFilesThatWereDeletedOrLeftOutBeforeFormat4(t *testing.T) {
	t.Parallel()
	s := &site{t: t}
	older, err := devcluster.ReleaseBinary(release3)
	s.must(err)
	newer, err := devcluster.Binary()
	s.must(err)
	s.Cluster = devcluster.StartProgram(t, older, "--nodes=1", "--drain=0s")

	source := gittest.New(t)
	source.Run("lfs", "install", "--local")
	source.Run("lfs", "track", "*.bin")
	add := func(name string) (oid string) {
		source.Write(name+".bin", []byte(name))
		source.Commit()
		return fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
	}
	mirror := func(repo string, flags ...string) []string {
		return append([]string{"mirror", repo, "file://" + source.Dir, "--once"}, flags...)
	}
	requireFiles := func(count string) {
		t.Helper()
		if out := s.coppice("fsck", "app"); !strings.Contains(out, count+" in Git LFS") {
			t.Fatalf("want %s, and got: %s", count, out)
		}
	}
	deleted := add("deleted")
	s.coppice(mirror("app")...)
	s.coppice("lfs", "delete", "app", deleted)
	nowhere := strings.Repeat("0", 64)
	source.Write("nowhere", []byte("version https://git-lfs.github.com/spec/v1\noid sha256:"+nowhere+"\nsize 7\n"))
	skipped := add("skipped")
	s.coppice(mirror("app", "--skip-lfs")...)

	s.must(s.Nodes[0].Stop())
	s.switchTo(newer)
	s.restart(s.Nodes...)
	s.requireRefusal(skipped, mirror("app")...)
	place := t.TempDir()
	s.coppice("backup", "app", place)

	// Refs and new files still come, and every run names the others.
	add("later")
	s.requireRefusal(skipped, mirror("app")...)
	s.requireRefusal(deleted, mirror("app")...)
	requireFiles("1 file")

	// A mirror from another URL has no evidence to stop at, and so goes through all history.
	s.requireRefusal(deleted, "mirror", "app", "file://"+source.Dir+"/./.git", "--once")
	requireFiles("1 file")

	s.requireRefusal("will leave it out", "lfs", "delete", "app", deleted)
	s.requireRefusal(skipped, mirror("app")...)
	s.coppice("import", "app", source.Dir)
	requireFiles("2 files")

	// A file that neither side has is only missing, and is named once.
	for _, want := range []bool{true, false} {
		if out := s.coppice(mirror("app")...); strings.Contains(out, nowhere) != want {
			t.Fatalf("the missing file should be named: %t, and the mirror says: %s", want, out)
		}
	}
	requireFiles("2 files")

	s.coppice("restore", "copy", place)
	s.requireRefusal(skipped, mirror("copy")...)
}
