package merge

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
)

// mergeText merges three contents as treeMerge.file does three regular files.
func mergeText(base, ours, theirs []byte) ([]byte, bool) {
	if merged, ok := trivial([3]string{string(base), string(ours), string(theirs)}); ok {
		return []byte(merged), true
	}
	merged, _, ok := mergeLines(base, ours, theirs, false)
	return merged, ok
}

func TestText(t *testing.T) {
	const conflict = "conflict"
	for name, c := range map[string]struct{ base, ours, theirs, want string }{
		"changes apart":          {"a\nb\nc\n", "A\nb\nc\n", "a\nb\nC", "A\nb\nC"},
		"changes side by side":   {"a\nb\n", "A\nb\n", "a\nB\n", conflict},
		"the same change twice":  {"a\nb\nc\n", "A\nb\nc\n", "A\nb\nC\n", "A\nb\nC\n"},
		"both append":            {"a\n", "a\nb\n", "a\nc\n", conflict},
		"both create":            {"", "a\n", "b\n", conflict},
		"binary":                 {"a\n\x00\nc\n", "A\n\x00\nc\n", "a\n\x00\nC\n", conflict},
		"binary, changed by one": {"\x00", "\x00", "\x00\x01", "\x00\x01"},
	} {
		merged, ok := mergeText([]byte(c.base), []byte(c.ours), []byte(c.theirs))
		if !ok {
			merged = []byte(conflict)
		}
		if string(merged) != c.want {
			t.Errorf("%s: got %q, want %q", name, merged, c.want)
		}
	}
}

// An author writes with few distinct lines, which leaves a diff many ways to align them.
type author struct {
	*rand.Rand
	vocabulary int
}

func (a author) write(count int) (lines []string) {
	for range count {
		lines = append(lines, fmt.Sprintln(a.IntN(1+a.IntN(a.vocabulary))))
	}
	return lines
}

func (a author) edit(lines []string) []string {
	for range 1 + a.IntN(4) {
		start := a.IntN(len(lines) + 1)
		end, added := min(len(lines), start+a.IntN(4)), a.write(a.IntN(4))
		switch from := a.IntN(len(lines) + 1); a.IntN(8) {
		case 0:
			added = lines[from:min(len(lines), from+a.IntN(12))]
		case 1:
			added = author{a.Rand, 40}.write(a.IntN(30))
		}
		lines = slices.Concat(lines[:start], added, lines[end:])
	}
	return lines
}

func (a author) versions() (texts [3][]byte) {
	base := a.write(a.IntN([]int{10, 60, 600}[a.IntN(3)]))
	shared := base
	if a.IntN(4) == 0 {
		shared = a.edit(base)
	}
	for i, lines := range [][]string{base, a.edit(shared), a.edit(shared)} {
		texts[i] = []byte(strings.Join(lines, ""))
		if a.IntN(30) == 0 {
			texts[i] = bytes.TrimSuffix(texts[i], []byte("\n"))
		}
	}
	return texts
}

// The oracle is "git merge-tree", which merges as "git rebase" does. "git merge-file" diffs otherwise.
func TestRandomEditsMergeAsGitMergesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	files := make([][3][]byte, 3000)
	for i := range files {
		files[i] = author{random, []int{2, 4, 12, 1000}[i%4]}.versions()
	}
	// Newer versions of Git compare a hunk again once they have slid it, and so merge a few texts that older
	// ones call conflicts. This last text tells which kind is the oracle.
	files = append(files, [3][]byte{
		[]byte("0\n0\n0\n0\n0\n0\n"), []byte("0\n0\n1\n0\n0\n0\n"),
		[]byte("0\n10\n5\n1\n4\n1\n14\n2\n5\n5\n0\n0\n0\n0\n0\n1"),
	})
	var stream bytes.Buffer
	for version, branch := range []string{"base", "ours", "theirs"} {
		fmt.Fprintf(&stream, "commit refs/heads/%s\ncommitter C <c@example.com> 0 +0000\ndata 0\n", branch)
		if version > 0 {
			stream.WriteString("from refs/heads/base\n")
		}
		for i, texts := range files {
			fmt.Fprintf(&stream, "M 644 inline %d\ndata %d\n%s\n", i, len(texts[version]), texts[version])
		}
	}
	git := gittest.New(t)
	git.Pipe(stream.Bytes(), "fast-import", "--quiet")
	out, _ := git.Try(nil, "merge-tree", "--write-tree", "--no-messages", "--name-only", "ours", "theirs")
	tree, conflicts, _ := strings.Cut(string(out), "\n")
	git.Run("read-tree", "--reset", "-u", tree)

	gitMerges := func(i int) bool { return !strings.Contains("\n"+conflicts, fmt.Sprintf("\n%d\n", i)) }
	clean, mayRefuse := 0, 0
	if gitMerges(len(files) - 1) {
		mayRefuse = len(files) / 300
	}
	for i, texts := range files {
		want, _ := os.ReadFile(filepath.Join(git.Dir, fmt.Sprint(i)))
		switch merged, ok := mergeText(texts[0], texts[1], texts[2]); {
		case !ok && gitMerges(i) && mayRefuse > 0:
			mayRefuse--
		case ok != gitMerges(i) || ok && !bytes.Equal(merged, want):
			t.Errorf("%.200q: got %.200q, %v; want %.200q, %v", texts, merged, ok, want, gitMerges(i))
		case ok:
			clean++
		}
	}
	if clean < len(files)/4 || clean > len(files)*3/4 {
		t.Errorf("%d of %d merges are clean, so one outcome is hardly tested", clean, len(files))
	}
}

const manyLines = 1 << 18

func TestAMergeThatWouldTakeTooLongIsAConflict(t *testing.T) {
	a := author{rand.New(rand.NewPCG(1, 2)), 2}
	const head, tail = "head\nfixed\n", "fixed\ntail\n"
	before, after := strings.Join(a.write(manyLines/2), ""), strings.Join(a.write(manyLines/2), "")
	if _, ok := mergeText([]byte(head+before+tail), []byte(head+after+tail), []byte("HEAD"+head+before+tail)); ok {
		t.Error("the bound on steps did not apply")
	}
}

func TestEditsOfAFileOfManyShortLinesAreMerged(t *testing.T) {
	var lines strings.Builder
	for i := range manyLines + 1 {
		fmt.Fprintln(&lines, i)
	}
	base := lines.String()
	if merged, ok := mergeText([]byte(base), []byte("ours\n"+base), []byte(base+"theirs\n")); string(merged) != "ours\n"+base+"theirs\n" {
		t.Errorf("the merge has %d bytes; clean: %t", len(merged), ok)
	}
}

func FuzzText(f *testing.F) {
	f.Add([]byte("abcde"), []byte("xbcde"), []byte("abcd"))
	f.Add(bytes.Repeat([]byte("ab"), 99), bytes.Repeat([]byte("abb"), 77), []byte("a"))
	f.Fuzz(func(t *testing.T, base, ours, theirs []byte) {
		asLines := func(text []byte) []byte { return bytes.Join(bytes.Split(text, nil), []byte("\n")) }
		base, ours, theirs = asLines(base), asLines(ours), asLines(theirs)
		merged, ok := mergeText(base, ours, theirs)
		if swapped, swappedOK := mergeText(base, theirs, ours); ok != swappedOK || !bytes.Equal(merged, swapped) {
			t.Fatalf("got %q, %v one way, and %q, %v the other", merged, ok, swapped, swappedOK)
		}
	})
}
