package operations

import (
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/test/devcluster"
)

// Git guesses at what each side of a refspec means, and a branch with an unlucky name changes the guess.
func TestAnImportIsExactWhateverItsBranchesAreNamed(t *testing.T) {
	t.Parallel()
	for name, branch := range map[string]string{"a plain name": "at-ID", "a commit's id": "ID", "a later tag's full name": "refs/tags/v1"} {
		t.Run(name, func(t *testing.T) {
			s, source := open(t), gittest.New(t)
			source.Write("file", []byte("released"))
			released := source.Commit()
			source.Run("checkout", "--quiet", "-b", strings.Replace(branch, "ID", released, 1))
			if strings.Contains(branch, "ID") {
				source.Write("file", []byte("an experiment"))
				source.Commit()
			}
			source.Run("checkout", "--quiet", "main")

			for _, gained := range [][]string{{"status"}, {"tag", "v1"}} {
				source.Run(gained...)
				out, err := s.Coppice("import", devcluster.Repo, source.Dir)
				s.must(err)
				want := strings.ReplaceAll(source.Run("show-ref"), " ", "\t")
				if got := source.Run("ls-remote", "--refs", s.GitURL(0, "reader", devcluster.Repo)); got != want {
					t.Fatalf("%s\nThe source has:\n%s\nand the server has:\n%s", out, want, got)
				}
			}
		})
	}
}

func TestAnImportNamesWhatItLeavesBehind(t *testing.T) {
	s, source := open(t), gittest.New(t)
	source.Write("about-lfs", []byte("version https://git-lfs.github.com/spec/v1 is how a pointer begins."+strings.Repeat(" ", 100)))
	source.Commit()
	source.Run("update-ref", "refs/remotes/origin/main", "HEAD")
	if out := s.coppice("import", "moved", source.Dir); strings.Contains(out, "behind") {
		t.Errorf("with nothing to leave, the import said:\n%s", out)
	}

	source.Write("film", []byte("version https://git-lfs.github.com/spec/v1\noid sha256:"+strings.Repeat("a", 64)+"\nsize 2048\n"))
	source.Commit()
	source.Run("rm", "film") // A file that only history has counts too.
	source.Commit()
	for _, ref := range []string{"refs/wip/1", "refs/wip/2", "refs/remotes/origin/topic", "refs/remotes/origin/main"} {
		source.Run("update-ref", ref, "HEAD")
	}
	out := s.coppice("import", "moved", source.Dir)
	for _, want := range []string{"1 file in Git LFS (2.0 KiB)", "2 refs in refs/wip", "1 ref in refs/remotes"} {
		if !strings.Contains(out, want) {
			t.Errorf("the import did not name %s:\n%s", want, out)
		}
	}
}
