// Package docs checks that the links between the repository's Markdown files lead somewhere.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan  = regexp.MustCompile("`[^`\n]*`")
	link      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading   = regexp.MustCompile(`(?m)^#+ +(.*)$`)
	// notInAnchor is what GitHub drops from a heading to make its anchor.
	notInAnchor = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose returns a Markdown file without its fenced blocks, or nothing if it cannot be read.
func prose(tree fs.FS, file string) string {
	text, _ := fs.ReadFile(tree, file)
	return codeBlock.ReplaceAllString(string(text), "")
}

func hasAnchor(tree fs.FS, file, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(prose(tree, file), -1), func(h []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
	})
}

// resolves reports whether a relative link in one file leads to a file or folder, and to a heading if it names one.
func resolves(tree fs.FS, from, target string) bool {
	name, anchor, _ := strings.Cut(target, "#")
	file := from
	if name != "" {
		file = path.Join(path.Dir(from), name)
	}
	_, err := fs.Stat(tree, file)
	return err == nil && (anchor == "" || hasAnchor(tree, file, anchor))
}

// brokenLinks checks the Markdown files of a tree, apart from those in folders that tools fill.
func brokenLinks(t *testing.T, tree fs.FS) (broken []string) {
	t.Helper()
	err := fs.WalkDir(tree, ".", func(file string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		name := entry.Name()
		if entry.IsDir() && file != "." && (name[0] == '.' || name == "bin" || name == "node_modules") {
			return fs.SkipDir
		}
		if path.Ext(file) != ".md" {
			return nil
		}
		for _, l := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose(tree, file), ""), -1) {
			if !strings.Contains(l[1], ":") && !resolves(tree, file, l[1]) {
				broken = append(broken, fmt.Sprintf("%s: %s", file, l[1]))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return broken
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	for _, l := range brokenLinks(t, os.DirFS("../..")) {
		t.Errorf("broken link in %s", l)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	tree := fstest.MapFS{
		"a.md":      {Data: []byte("# It's `here`\n[1](#its-here) [2](docs) [3](https://example.com) `[4](code)` [5](gone.md)")},
		"docs/b.md": {Data: []byte("[6](../a.md#its-here) [7](../a.md#gone) [8](#comment)\n```\n# comment\n```\n")},
	}
	want := []string{"a.md: gone.md", "docs/b.md: ../a.md#gone", "docs/b.md: #comment"}
	if got := brokenLinks(t, tree); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
