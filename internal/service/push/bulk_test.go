package push_test

import (
	"fmt"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	. "coppice.dev/coppice/internal/service/push/pushtest"
)

func manyFiles(version func(file int) int) Files {
	files := Files{}
	for i := range 1000 {
		files[fmt.Sprint(i%20, "/", i)] = Text(fmt.Sprint(i, " in version ", version(i)))
	}
	return files
}

// A third of the files go back to what they were, and must not enter the line a second time.
func TestAPushOfManyObjectsStoresEachOnce(t *testing.T) {
	c, git, tip := start(t)
	for _, version := range []func(int) int{
		func(int) int { return 0 }, func(int) int { return 1 }, func(file int) int { return file % 3 * 2 },
	} {
		next := git.Commit(manyFiles(version), tip)
		c.Gateway(c.Refs, c.Packs).Push(Trunk, next, git.Pack(next, tip))
		tip = next
	}
	// A client that shares no commit with the server sends the old versions too.
	next := git.Commit(manyFiles(func(int) int { return 1 }), tip)
	next = git.Commit(manyFiles(func(file int) int { return file % 3 * 3 }), next)
	c.Gateway(c.Refs, c.Packs).Push(Trunk, next, git.Pack(next))
	tip = next
	c.Check(git, Trunk)
	open, stored := c.Store.NewReader(c.Repo).Open(c.Record(Trunk).Line), 0
	for i, k := range open.Packs {
		p, _ := open.Pack(t.Context(), i)
		all, _ := p.Stretch(t.Context(), k.After, k.Last)
		stored += int(all.Count())
	}
	if want := len(git.Reachable(tip)); stored != want {
		t.Errorf("the line has %d entries for %d objects", stored, want)
	}
}

// The client sends each older version against the newer, so every delta has to be made again.
func TestALongPushStoresEachVersionAgainstTheOneBefore(t *testing.T) {
	c, git, first := start(t)
	tip := edits(git, first, "src/a", 200)
	l := c.Push(Trunk, tip, git.Pack(tip, first)).Line
	c.Check(git, Trunk)
	p, _ := c.Store.NewReader(c.Repo).Open(l).Pack(t.Context(), 1)
	all, _ := p.Stretch(t.Context(), 1, l.Len())
	for e := range p.Entries(t.Context(), pack.Stretch{Blobs: all.Blobs}) {
		if depth := uint8((e.Position - 1) % line.Position(pack.MaxDepth+1)); e.Depth != depth || depth > 0 && e.BaseAt != e.Position-1 {
			t.Fatalf("the version at %d has depth %d, and a base at %d", e.Position, e.Depth, e.BaseAt)
		}
	}
}

// An amend starts a new line, which copies the branch's earlier commits.
func TestAnAmendDoesNotSearchTrunkForWhatItCopies(t *testing.T) {
	reads := func(commits int) int {
		c, git, first := start(t)
		files := Files{}
		for i := range 30_000 {
			files[fmt.Sprint(i%200, "/", i)] = fmt.Sprint(i)
		}
		large := git.Commit(files, first)
		c.Push(Trunk, large, git.Pack(large, first))
		small := git.CommitTree(git.Tree(Files{"own": "0"}), large)
		c.Push(Trunk, small, git.Pack(small, large))
		kept := edits(git, small, "own", commits)
		old, amended := edits(git, kept, "old", 1), edits(git, kept, "amended", 1)
		c.Push(topic, old, git.Pack(old, small))
		before := c.Packs.Counts().Reads
		c.Push(topic, amended, git.Pack(amended, kept))
		return c.Packs.Counts().Reads - before
	}
	if few, many := reads(1), reads(40); many > few+10 {
		t.Errorf("copying one commit took %d reads, and copying forty %d", few, many)
	}
}

func TestAChainIsFollowedWithoutSearchingAndOnlyOnce(t *testing.T) {
	c, git, tip := start(t)
	const versions, othersBetween = 5, 6
	var content string
	for version := range versions {
		content = Text(version)
		next := git.Commit(Files{"file": content}, tip)
		c.Push(Trunk, next, git.Pack(next, tip))
		for tip = next; c.Record(Trunk).Line.Len()%(othersBetween+1) != 1; tip = next {
			next = edits(git, tip, "other", 1)
			c.Push(Trunk, next, git.Pack(next, tip))
		}
	}
	// Each read has a cache of objects of its own, and the same checkouts.
	cold, l := c.Gateway(c.Refs, c.Packs).Store, c.Record(Trunk).Line
	reads := func() int {
		scope := objectdb.Scope{cold.Aside(1 << 20).NewReader(c.Repo).Open(l).Whole()}
		e, _, _ := scope.FindEntry(t.Context(), git.Add(object.TypeBlob, []byte(content)))
		before := c.Packs.Counts().Reads
		if o, err := e.Object(t.Context()); err != nil || string(o.Data) != content || e.Depth != versions-1 {
			t.Fatalf("read %d bytes at depth %d (%v)", len(o.Data), e.Depth, err)
		}
		return c.Packs.Counts().Reads - before
	}
	if first, second := reads(), reads(); first != versions-1 || second != 0 {
		t.Errorf("it read %d packs and then %d, want one for each earlier version and then none", first, second)
	}
}
