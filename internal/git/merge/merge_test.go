package merge

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/gittest"
	"coppice.dev/coppice/internal/git/object"
)

// Whole merges and rebases are compared with Git's in package land. The tests here are of the parts that
// random histories hardly reach, and of costs.

// memory is an Objects that counts its reads.
type memory struct {
	objects map[object.ID][]byte
	reads   int
}

func newMemory() *memory { return &memory{objects: map[object.ID][]byte{}} }

func (m *memory) Work(context.Context, int) error { return nil }

func (m *memory) Keep(context.Context, int) error { return nil }

func (m *memory) Release(context.Context, int) {}

func (m *memory) Size(_ context.Context, id object.ID) (int64, error) {
	return int64(len(m.objects[id])), nil
}

func (m *memory) Read(_ context.Context, id object.ID) ([]byte, error) {
	m.reads++
	return m.objects[id], nil
}

func (m *memory) Write(_ context.Context, t object.Type, data []byte, _ Version) (object.ID, error) {
	return m.add(t, data), nil
}

func (m *memory) add(t object.Type, data []byte) object.ID {
	id, _ := object.SHA1.Hash(t, data)
	m.objects[id] = data
	return id
}

func (m *memory) file(name, content string) object.TreeEntry {
	return object.TreeEntry{Mode: object.ModeFile, Name: []byte(name), ID: m.add(object.TypeBlob, []byte(content))}
}

// folder takes its entries in order.
func (m *memory) folder(name string, entries ...object.TreeEntry) object.TreeEntry {
	var tree []byte
	for _, e := range entries {
		tree = object.SHA1.AppendEntry(tree, e)
	}
	return object.TreeEntry{Mode: object.ModeTree, Name: []byte(name), ID: m.add(object.TypeTree, tree)}
}

func TestAChangeThatTouchesNoRenamedPathPaysNothingForRenamesOrForAWideFolder(t *testing.T) {
	m := newMemory()
	var wide []object.TreeEntry
	for i := range 5000 {
		wide = append(wide, m.file(fmt.Sprintf("file%05d", i), ""))
	}
	root := func(moved string, added ...object.TreeEntry) object.ID {
		return m.folder("", m.folder(moved, m.file("f", "moves")), m.folder("wide", append(wide[:len(wide):len(wide)], added...)...)).ID
	}
	x, y := m.file("x", "x"), m.file("y", "y")
	base, ours, theirs, want := root("before"), root("after", x), root("before", y), root("after", x, y)
	allocations := testing.AllocsPerRun(1, func() {
		m.reads = 0
		if tree, conflicts, err := Trees(t.Context(), m, base, ours, theirs, ours); tree != want {
			t.Error(tree, conflicts, err)
		}
	})
	if m.reads != 6 || allocations > 100 {
		t.Errorf("it read %d objects, and allocated %v times", m.reads, allocations)
	}
}

func TestAnEmptyFileAndABinaryOneThatBothSidesAddedConflict(t *testing.T) {
	m := newMemory()
	ours, theirs := m.folder("", m.file("f", "")).ID, m.folder("", m.file("f", "\x00")).ID
	if _, conflicts, _ := Trees(t.Context(), m, object.ID{}, ours, theirs, ours); len(conflicts) != 1 {
		t.Errorf("got %v", conflicts)
	}
}

func TestARenameOntoANameThatTheOtherSideAddedConflicts(t *testing.T) {
	m := newMemory()
	base, theirs := m.folder("", m.file("a", "old")).ID, m.folder("", m.file("b", "old")).ID
	ours := m.folder("", m.file("a", "edited"), m.file("b", "another")).ID
	if _, conflicts, _ := Trees(t.Context(), m, base, ours, theirs, ours); len(conflicts) != 1 || conflicts[0].Why != whyTaken {
		t.Errorf("got %v", conflicts)
	}
}

func TestSimilarityIsGits(t *testing.T) {
	git, random := gittest.New(t), rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{20, 300, 60_000} { // The last has many chunks that collide.
		var texts [2][]byte
		for range count {
			line := fmt.Sprintf("%*d%s\n", random.IntN(80), random.Uint32(), strings.Repeat("\r", random.IntN(2)))
			texts[0] = append(texts[0], line...)
			if random.IntN(3) == 0 {
				line = fmt.Sprintf("%*d\n", random.IntN(80), random.Uint32())
			}
			texts[1] = append(texts[1], line...)
		}
		m := newMemory()
		var files [2]*candidate
		var trees [2]string
		for i, text := range texts {
			files[i] = &candidate{path: fmt.Sprint(i), entry: entry{object.ModeFile, m.add(object.TypeBlob, text)}}
			git.Pipe(text, "hash-object", "-w", "--stdin")
			trees[i] = string(bytes.TrimSpace(git.Pipe(fmt.Appendf(nil, "100644 blob %s\t%d\n", files[i].id, i), "mktree")))
		}
		p := pairing{objects: m, attributes: NewAttributes(m, object.ID{})}
		score, err := p.score(t.Context(), files[0], files[1], true)
		want := git.Run("diff-tree", "-M1%", "--name-status", trees[0], trees[1])
		if got := fmt.Sprintf("R%03d\t0\t1", score*100/fullScore); got != want || err != nil {
			t.Errorf("%d lines: got %q, %v; want %q", count, got, err, want)
		}
	}
}

// Some versions of Git let the stars of "a**/b" match slashes, against their manual.
var versionDependent = regexp.MustCompile(`^[^*?[\\]*[^*?[\\/]\*\*`)

func TestRandomAttributesAreReadAsGitReadsThem(t *testing.T) {
	git, random := gittest.New(t), rand.New(rand.NewPCG(1, 2))
	some := func(most int, pieces ...string) (text string) {
		for range 1 + random.IntN(most) {
			text += pieces[random.IntN(len(pieces))]
		}
		return text
	}
	rules := func() (text string) {
		for range 12 {
			pattern := some(4, "a", "b", "d/", "/", ".", "é", "*", "*", "**/", "/**", "?", "[a-b]", "[!a]", "[]a]", "[[:alpha:]]", "[", `\a`, "!", "#")
			if versionDependent.MatchString(pattern) {
				continue
			}
			switch random.IntN(12) {
			case 0:
				pattern = fmt.Sprintf("%q", pattern)
			case 1:
				pattern = "[attr]own"
			}
			text += pattern + some(2, " merge", " -merge", " !merge", " merge=x", "\tmerge=y", " binary", " -binary", " own", " in/valid") + some(1, "\n", "\r\n")
		}
		return text
	}
	for range 60 {
		m, top, inner := newMemory(), rules(), rules()
		git.Write(".gitattributes", []byte(top))
		git.Write("d/.gitattributes", []byte(inner))
		a := NewAttributes(m, m.folder("", m.file(".gitattributes", top), m.folder("d", m.file(".gitattributes", inner))).ID)
		var paths []byte
		for range 200 {
			paths = append(paths, some(2, "", "d/", "a/", "ab/")+some(3, "a", "b", "é", "a.b", "]")+"\x00"...)
		}
		fields := strings.Split(string(git.Pipe(paths, "check-attr", "-z", "--stdin", "merge")), "\x00")
		for ; len(fields) > 3; fields = fields[3:] {
			got, err := a.get(t.Context(), fields[0], attributeMerge)
			if want := strings.TrimPrefix(fields[2], "unspecified"); strings.TrimSpace(got) != want || err != nil {
				t.Fatalf("%s: got %q, %v; want %q, given\n%s\nand in d\n%s", fields[0], got, err, want, top, inner)
			}
		}
	}
}
