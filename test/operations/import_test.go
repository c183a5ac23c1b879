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
				if err != nil && gained[0] == "tag" && strings.Contains(err.Error(), "Git would take it for refs/heads/refs/tags/v1") {
					return
				}
				s.must(err)
				want := strings.ReplaceAll(source.Run("show-ref"), " ", "\t")
				if got := source.Run("ls-remote", "--refs", s.GitURL(0, "reader", devcluster.Repo)); got != want {
					t.Fatalf("%s\nThe source has:\n%s\nand the server has:\n%s", out, want, got)
				}
			}
		})
	}
}
