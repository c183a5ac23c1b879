package object

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"coppice.dev/coppice/internal/git/gittest"
)

func TestObjectsReadAsGitWroteThem(t *testing.T) {
	git := gittest.New(t)
	for _, name := range []string{"a.c", "a/inner", "a0", "b"} {
		git.Write(name, []byte(name))
	}
	parent, tip := git.Commit(), git.Commit()
	git.Run("tag", "--message=first", "v1")
	read := func(t Type, name string) []byte { return git.Pipe(nil, "cat-file", t.String(), name) }

	for typ, name := range map[Type]string{TypeCommit: tip, TypeTree: "@^{tree}", TypeBlob: "@:b", TypeTag: "v1"} {
		if id, err := SHA1.Hash(typ, read(typ, name)); err != nil || id.String() != git.Run("rev-parse", name) {
			t.Errorf("the %v is named %v, %v", typ, id, err)
		}
	}
	c, err := ParseCommit(read(TypeCommit, tip))
	got := fmt.Sprintf("%v %v %d %s %s", c.Tree, c.Parents, c.Time, c.Author, c.Message)
	want := git.Run("rev-parse", "@^{tree}") + " [" + parent + "] " +
		"1700000001 A <a@example.com> 1700000000 +0000 change\n"
	if err != nil || got != want {
		t.Errorf("commit = %q, %v; want %q", got, err, want)
	}
	tag, err := ParseTag(read(TypeTag, "v1"))
	if err != nil || tag.Target.String() != tip || tag.Type != TypeCommit || tag.Name != "v1" {
		t.Errorf("tag = %+v, %v", tag, err)
	}
	tree := read(TypeTree, "@^{tree}")
	entries := entriesOf(tree)
	slices.Reverse(entries)
	slices.SortFunc(entries, CompareEntries)
	if !bytes.Equal(treeOf(entries...), tree) {
		t.Errorf("the tree does not survive being parsed, sorted and written: %q", tree)
	}
}

func TestUnreadableDatesAreZero(t *testing.T) {
	for date, want := range map[string]int64{
		" 12 +0000": 12, "  012": 12, "": 0, " -5 +0000": 0, " 99999999999999999999 +0000": 0,
	} {
		c, err := ParseCommit([]byte(commitStart + "author a\ncommitter c <c>" + date + "\n\n"))
		if err != nil || c.Time != want {
			t.Errorf("the date %q reads as %d, %v", date, c.Time, err)
		}
	}
}

func treeOf(entries ...TreeEntry) (tree []byte) {
	for _, e := range entries {
		tree = SHA1.AppendEntry(tree, e)
	}
	return tree
}

// entriesOf stops at the first malformed entry.
func entriesOf(tree []byte) (entries []TreeEntry) {
	for {
		e, rest, err := SHA1.NextEntry(tree)
		if err != nil {
			return entries
		}
		entries, tree = append(entries, e), rest
	}
}

func holds(entries []TreeEntry, e TreeEntry) bool {
	return slices.ContainsFunc(entries, func(old TreeEntry) bool {
		return old.Mode == e.Mode && old.ID == e.ID && bytes.Equal(old.Name, e.Name)
	})
}

var anyEntry = rapid.Custom(func(t *rapid.T) TreeEntry {
	return TreeEntry{
		Name: []byte(rapid.SampledFrom([]string{"a", "a.b", "a.b.c", "a-", "a0", "b", "c"}).Draw(t, "name")),
		Mode: rapid.SampledFrom([]Mode{ModeFile, ModeExecutable, ModeTree, ModeSubmodule}).Draw(t, "mode"),
		ID:   ID{19: rapid.ByteRange(1, 2).Draw(t, "id")},
	}
})

var sortedEntries = rapid.Custom(func(t *rapid.T) []TreeEntry {
	entries := rapid.SliceOfDistinct(anyEntry, func(e TreeEntry) string { return string(e.Name) }).Draw(t, "")
	slices.SortFunc(entries, CompareEntries)
	return entries
})

func TestAddedAgreesWithANaiveSearch(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := sortedEntries.Draw(t, "tree")
		var parents [][]byte
		var inherited []TreeEntry
		for _, parent := range rapid.SliceOfN(sortedEntries, 0, 3).Draw(t, "parents") {
			parents, inherited = append(parents, treeOf(parent...)), append(inherited, parent...)
		}
		var got, want strings.Builder
		for _, e := range entries {
			if !holds(inherited, e) {
				fmt.Fprintln(&want, e, slices.DeleteFunc(slices.Clone(inherited), func(old TreeEntry) bool {
					return !bytes.Equal(old.Name, e.Name) || old.Mode.Type() != e.Mode.Type()
				}))
			}
		}
		err := SHA1.Added(treeOf(entries...), parents, func(e TreeEntry, olds []TreeEntry) error {
			_, err := fmt.Fprintln(&got, e, olds)
			return err
		})
		if err != nil || got.String() != want.String() {
			t.Fatalf("visited\n%s(%v), want\n%s", &got, err, &want)
		}
	})
}

func TestCheckTreeFindsEveryDuplicateAndDisorder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := rapid.SliceOfN(anyEntry, 0, 5).Draw(t, "tree")
		if rapid.Bool().Draw(t, "sorted") {
			slices.SortFunc(entries, CompareEntries)
		}
		names := make(map[string]bool)
		for _, e := range entries {
			names[string(e.Name)] = true
		}
		sound := len(names) == len(entries) && slices.IsSortedFunc(entries, CompareEntries)
		if err := SHA1.CheckTree(treeOf(entries...)); sound != (err == nil) {
			t.Fatalf("sound = %v, but CheckTree = %v", sound, err)
		}
	})
}

// An entry that Added misses would escape the proof of closure (I1).
func FuzzAddedMissesNothing(f *testing.F) {
	a, b := TreeEntry{ModeFile, []byte("a"), ID{1}}, TreeEntry{ModeTree, []byte("b"), ID{2}}
	f.Add(treeOf(a, b), treeOf(b, a), treeOf(a, a))
	f.Fuzz(func(t *testing.T, tree, first, second []byte) {
		explained := slices.Concat(entriesOf(first), entriesOf(second))
		err := SHA1.Added(tree, [][]byte{first, second}, func(e TreeEntry, _ []TreeEntry) error {
			explained = append(explained, e)
			return nil
		})
		if err != nil || SHA1.CheckTree(first) != nil && len(treeOf(entriesOf(first)...)) != len(first) ||
			SHA1.CheckTree(second) != nil && len(treeOf(entriesOf(second)...)) != len(second) {
			return // parents were parsed when they were pushed
		}
		for _, e := range entriesOf(tree) {
			if !holds(explained, e) {
				t.Fatalf("missed %q", e.Name)
			}
		}
	})
}

func FuzzChecks(f *testing.F) {
	for _, c := range checkCases() {
		f.Add(c.data)
	}
	for _, c := range gitmodulesCases {
		f.Add([]byte(c.text))
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _, _, _ = CheckCommit(data), CheckTag(data), SHA1.CheckTree(data), CheckGitmodules(data)
		TreeEntry{Name: data}.IsGitmodules()
	})
}

func wideTree(changed int) (tree []byte) {
	for i := range 1000 {
		e := TreeEntry{Mode: ModeFile, Name: fmt.Appendf(nil, "source_%04d.go", i), ID: ID{1}}
		if i == changed {
			e.ID = ID{2}
		}
		tree = SHA1.AppendEntry(tree, e)
	}
	return tree
}

func BenchmarkAdded(b *testing.B) {
	tree, parents := wideTree(500), [][]byte{wideTree(-1)}
	b.ReportAllocs()
	for b.Loop() {
		_ = SHA1.Added(tree, parents, func(TreeEntry, []TreeEntry) error { return nil })
	}
}

func BenchmarkCheckTree(b *testing.B) {
	tree := wideTree(-1)
	b.ReportAllocs()
	for b.Loop() {
		_ = SHA1.CheckTree(tree)
	}
}

func BenchmarkHash(b *testing.B) {
	tree := wideTree(-1)
	b.SetBytes(int64(len(tree)))
	for b.Loop() {
		_, _ = SHA1.Hash(TypeTree, tree)
	}
}

func TestAnIDTakesTheWidthOfItsFormat(t *testing.T) {
	for format, width := range map[Format]int{SHA1: 20, SHA256: 32} {
		raw := []byte(strings.Repeat("\xab", width))
		id := format.ID(append(raw, "and what follows"...))
		if id.Format() != format || id.String() != strings.Repeat("ab", width) {
			t.Errorf("%d bytes became %s, of format %d", width, id, id.Format())
		}
		if got := format.Append([]byte("x"), id); string(got) != "x"+string(raw) {
			t.Errorf("%s is written as %x", id, got)
		}
		if got := format.Append(nil, ID{}); len(got) != width {
			t.Errorf("the zero id of format %d is written as %x", format, got)
		}
	}
	if id, err := ParseID(strings.Repeat("ab", 32)); err != nil || id.Format() != SHA256 {
		t.Errorf("64 digits were read as %v: %v", id, err)
	}
	// Were it read, it would pass for a SHA-1.
	padded := append(bytes.Repeat([]byte{0xab}, SHA1Bytes), make([]byte, MaxIDBytes-SHA1Bytes)...)
	if id, err := ParseID(hex.EncodeToString(padded)); err == nil || id.UnmarshalBinary(padded) == nil {
		t.Errorf("a SHA-256 that ends in twelve zeros was read as %v", id)
	}
}
