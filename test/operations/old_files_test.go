package operations

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// oldMirror is a cluster that begins in format 3, and the other server of its repository "app".
type oldMirror struct {
	*site
	source *gittest.Repo
}

func openOldMirror(t *testing.T) oldMirror {
	t.Parallel()
	m := oldMirror{&site{t: t}, gittest.New(t)}
	older, err := devcluster.ReleaseBinary(release3)
	m.must(err)
	m.Cluster = devcluster.StartProgram(t, older, "--nodes=1", "--drain=0s")
	m.source.Run("lfs", "install", "--local")
	m.source.Run("lfs", "track", "*.bin")
	m.source.Commit()
	return m
}

func (m oldMirror) upgrade() {
	newer, err := devcluster.Binary()
	m.must(err)
	m.must(m.Nodes[0].Stop())
	m.switchTo(newer)
	m.restart(m.Nodes...)
}

func commitLargeFile(r *gittest.Repo, name string) (oid string) {
	r.Write(name+".bin", []byte(name))
	r.Commit()
	return fmt.Sprintf("%x", sha256.Sum256([]byte(name)))
}

func (m oldMirror) command(repo string, flags ...string) []string {
	return append([]string{"mirror", repo, "file://" + m.source.Dir, "--once"}, flags...)
}

func (m oldMirror) requireFiles(count string) {
	m.t.Helper()
	if out := m.coppice("fsck", "app"); !strings.Contains(out, count+" in Git LFS") {
		m.t.Fatalf("want %s, and got: %s", count, out)
	}
}

func TestFilesThatMayHaveBeenDeletedBeforeFormat4ComeOnlyWithAFlag(t *testing.T) {
	m := openOldMirror(t)
	commitLargeFile(m.source, "kept")
	deleted := commitLargeFile(m.source, "deleted")
	m.source.Run("checkout", "-b", "leak")
	purged := commitLargeFile(m.source, "purged")
	leak := m.source.Run("rev-parse", "HEAD")
	m.source.Run("checkout", "-")
	m.coppice(m.command("app")...)
	m.source.Run("branch", "-D", "leak")
	nowhere := strings.Repeat("0", 64)
	m.source.Write("nowhere", []byte("version https://git-lfs.github.com/spec/v1\noid sha256:"+nowhere+"\nsize 7\n"))
	skipped := commitLargeFile(m.source, "skipped")
	m.coppice(m.command("app", "--skip-lfs")...)
	m.coppice("lfs", "delete", "app", deleted)
	m.coppice("lfs", "delete", "app", purged)

	m.upgrade()
	place := t.TempDir()
	m.coppice("backup", "app", place)
	m.requireRefusal(skipped, m.command("app")...)
	m.requireRefusal(deleted, m.command("app")...)
	m.requireRefusal(deleted, "import", "app", m.source.Dir)

	// History that is new here points to a deleted file. Its ref waits, and others move.
	m.source.Run("branch", "leak", leak)
	m.source.Run("branch", "harmless")
	m.requireRefusal(purged, m.command("app")...)
	if refs := m.coppice("ref", "list", "app"); strings.Contains(refs, "leak") || !strings.Contains(refs, "harmless") {
		t.Errorf("the refs are:\n%s", refs)
	}
	m.requireRefusal(purged, "import", "app", m.source.Dir)
	m.requireFiles("1 file")

	for _, oid := range []string{deleted, purged} {
		m.requireRefusal("will leave it out", "lfs", "delete", "app", oid)
	}
	// A file that neither side has is only missing, and is named once.
	for _, want := range []bool{true, false} {
		if out := m.coppice(m.command("app", "--bring-undecided")...); strings.Contains(out, nowhere) != want {
			t.Fatalf("the missing file should be named: %t, and the mirror says: %s", want, out)
		}
	}
	m.requireFiles("2 files")
	later := commitLargeFile(m.source, "later")
	m.requireRefusal(later, m.command("app")...)
	m.coppice("import", "app", m.source.Dir, "--bring-undecided")
	m.requireFiles("3 files")

	m.coppice("restore", "copy", place)
	m.requireRefusal(skipped, m.command("copy")...)
}

func TestAMirrorSendsTheFilesThatItSkippedBeforeFormat4(t *testing.T) {
	m := openOldMirror(t)
	m.source.Run("branch", "topic")
	m.coppice(m.command("app")...)
	author := gittest.New(t)
	author.Run("lfs", "install", "--local")
	author.Run("remote", "add", "origin", m.GitURL(0, "author", "app"))
	author.Run("pull", "origin", "topic")
	oid := commitLargeFile(author, "skipped")
	author.Run("push", "origin", "HEAD:topic")
	m.coppice(m.command("app", "--push", "topic", "--skip-lfs")...)
	isThere := func() bool {
		_, err := os.Stat(filepath.Join(m.source.Dir, ".git/lfs/objects", oid[:2], oid[2:4], oid))
		return err == nil
	}

	m.upgrade()
	m.coppice(m.command("app")...)
	if isThere() || m.source.Run("rev-parse", "topic") != author.Run("rev-parse", "HEAD") {
		t.Fatal("the commit should have gone out, and not yet its file")
	}
	m.coppice(m.command("app", "--push", "topic")...)
	if !isThere() {
		t.Error("the other server lacks the file")
	}
}
