package docs

import (
	"io/fs"
	"os"
	"testing"
	"testing/fstest"

	"go.yaml.in/yaml/v2"
)

func TestEveryLinkResolvesInTheReleaseArchive(t *testing.T) {
	tree := os.DirFS("../..")
	text, err := fs.ReadFile(tree, "deploy/goreleaser.yaml")
	if err != nil {
		t.Fatal(err)
	}
	var release struct{ Archives []struct{ Files []string } }
	if err := yaml.Unmarshal(text, &release); err != nil {
		t.Fatal(err)
	}
	archive := fstest.MapFS{}
	for _, pattern := range release.Archives[0].Files {
		addMatches(t, archive, tree, pattern)
	}
	if archive["README.md"] == nil {
		t.Fatal("the archive has no README")
	}
	for _, l := range brokenLinks(t, archive) {
		t.Errorf("broken link in %s", l)
	}
}

// addMatches adds the files that match a pattern, and all that is in the folders that do, as GoReleaser would.
func addMatches(t *testing.T, archive fstest.MapFS, tree fs.FS, pattern string) {
	t.Helper()
	matches, err := fs.Glob(tree, pattern)
	if len(matches) == 0 {
		t.Fatalf("nothing matches %s: %v", pattern, err)
	}
	for _, match := range matches {
		err := fs.WalkDir(tree, match, func(file string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := fs.ReadFile(tree, file)
			archive[file] = &fstest.MapFile{Data: data}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
