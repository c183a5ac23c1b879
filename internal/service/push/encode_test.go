package push_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/adler32"
	"slices"
	"strings"
	"testing"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/service/push"
	. "coppice.dev/coppice/internal/service/push/pushtest"
	"coppice.dev/coppice/internal/support/budget"
)

// shrink changes a limit until the test ends.
func shrink(t *testing.T, limit *int64, to int64) {
	was := *limit
	*limit = to
	t.Cleanup(func() { *limit = was })
}

// tryWithin is Cluster.Try on a budget.
func tryWithin(t *testing.T, limits budget.Limits, c *Cluster, ref string, to object.ID, sent []byte) error {
	ctx, spending := budget.Start(t.Context(), budget.Request{Limits: limits})
	defer spending.End()
	return c.Pusher.Push(ctx, c.Request(ref, c.Record(ref).Tip, to, sent))[0].Err
}

// coldEntry finds an object of a ref through a gateway with nothing cached.
func coldEntry(t *testing.T, c *Cluster, ref string, id object.ID) objectdb.Entry {
	t.Helper()
	scope, err := c.Gateway(c.Refs, c.Packs).Store.NewReader(c.Repo).Open(c.Record(ref).Line).Closure(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	e, err := scope.Entry(t.Context(), id)
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func wholeEntry(git *Client, id object.ID) []byte {
	return packfile.AppendWhole(nil, git.Object(id).Type, git.Object(id).Data)
}

// prefixDelta copies what two objects start with, stepBytes at a time, and inserts the rest.
func prefixDelta(base, target []byte, stepBytes int) []byte {
	delta := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(len(base))), uint64(len(target)))
	at := 0
	for ; at+stepBytes <= min(len(base), len(target)) && bytes.Equal(base[at:at+stepBytes], target[at:at+stepBytes]); at += stepBytes {
		delta = append(binary.LittleEndian.AppendUint32(append(delta, 0xff), uint32(at)), byte(stepBytes), byte(stepBytes>>8), 0)
	}
	for ; at < len(target); at += 127 {
		piece := target[at:min(at+127, len(target))]
		delta = append(append(delta, byte(len(piece))), piece...)
	}
	return delta
}

// padded is an entry whose zlib stream starts with so many empty blocks.
func padded(header packfile.Header, data []byte, emptyBlocks int) []byte {
	header.Size = int64(len(data))
	entry := append(packfile.AppendHeader(nil, header), 0x78, 0x01)
	entry = append(append(entry, bytes.Repeat([]byte{0, 0, 0, 0xff, 0xff}, emptyBlocks)...), 1)
	entry = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(entry, uint16(len(data))), ^uint16(len(data)))
	return binary.BigEndian.AppendUint32(append(entry, data...), adler32.Checksum(data))
}

// Git sends the older of two versions as a delta against the newer, so the server must store it whole.
func TestSmallEditsOfALargeFileCanBePushedTogether(t *testing.T) {
	c, git := NewCluster(t), NewClient()
	file := bytes.Repeat([]byte(noise(1, 4<<10)), 120<<20/(4<<10))
	version := func(ending string, parents ...object.ID) (commit, tree, blob object.ID) {
		blob = git.Add(object.TypeBlob, append(file[:len(file):len(file)], ending...))
		tree = git.Add(object.TypeTree, object.SHA1.AppendEntry(nil, object.TreeEntry{Mode: object.ModeFile, Name: []byte("data"), ID: blob}), blob)
		return git.CommitTree(tree, parents...), tree, blob
	}
	against := func(base, id object.ID) []byte {
		return packfile.AppendDelta(nil, base, prefixDelta(git.Object(base).Data, git.Object(id).Data, 1<<15))
	}
	first, _, stored := version("first")
	if err := tryWithin(t, budget.Push, c, Trunk, first, git.Pack(first)); err != nil {
		t.Fatal(err)
	}
	second, secondTree, older := version("second", first)
	tip, tipTree, newer := version("third", second)
	sent := packOf(wholeEntry(git, tip), wholeEntry(git, second), wholeEntry(git, tipTree), wholeEntry(git, secondTree),
		against(stored, newer), against(newer, older))

	// That takes none of the allowance for copies, which a few more edits or files would pass.
	limits := budget.Push
	limits.WrittenBytes, limits.WrittenRatio = 0, 2
	if err := tryWithin(t, limits, c, Trunk, tip, sent); err != nil {
		t.Fatalf("two small edits are refused: %v", err)
	}

	// The pieces of a file that is split must be stored whole too, and there is no work to spare for reading it for each.
	var entries [][]byte
	pieces := Files{}
	for i := range 40 {
		piece := file[:1<<20+i]
		pieces[fmt.Sprint(i)] = string(piece)
		entries = append(entries, against(stored, git.Add(object.TypeBlob, piece)))
	}
	top := git.Tree(pieces)
	tip = git.CommitTree(top, tip)
	if err := tryWithin(t, budget.Push, c, Trunk, tip, packOf(append(entries, wholeEntry(git, tip), wholeEntry(git, top))...)); err != nil {
		t.Fatalf("the pieces are refused: %v", err)
	}
	for _, piece := range pieces {
		if o, err := coldEntry(t, c, Trunk, git.Add(object.TypeBlob, []byte(piece))).Object(t.Context()); err != nil || string(o.Data) != piece {
			t.Fatalf("a piece of %d bytes was read as %d: %v", len(piece), len(o.Data), err)
		}
	}
}

// pushVersions gives trunk one commit for each version of an object, which is sent as a delta against the one before.
func pushVersions(t *testing.T, c *Cluster, git *Client, typ object.Type, versions [][]byte) (ids []object.ID) {
	mode := map[object.Type]object.Mode{object.TypeBlob: object.ModeFile, object.TypeTree: object.ModeTree}[typ]
	for i, data := range versions {
		ids = append(ids, git.Add(typ, data))
		entry := wholeEntry(git, ids[i])
		if i > 0 {
			entry = packfile.AppendDelta(nil, ids[i-1], prefixDelta(versions[i-1], data, 1<<10))
		}
		top := git.Add(object.TypeTree, object.SHA1.AppendEntry(nil, object.TreeEntry{Mode: mode, Name: []byte("x"), ID: ids[i]}), ids[i])
		tip := git.CommitTree(top, c.Record(Trunk).Tip)
		if err := tryWithin(t, budget.Push, c, Trunk, tip, packOf(wholeEntry(git, tip), wholeEntry(git, top), entry)); err != nil {
			t.Fatal(err)
		}
	}
	return ids
}

// halfChanged returns versions of a folder, which will do as a file too. Each has another second half.
func halfChanged(git *Client, count, size int) (versions [][]byte) {
	file := git.Add(object.TypeBlob, []byte("c"))
	for version := range count {
		var data []byte
		for i := 0; len(data) < size; i++ {
			name := fmt.Appendf(nil, "%06d-%03d%s", i, version*(2*len(data)/size), strings.Repeat("x", 200))
			data = object.SHA1.AppendEntry(data, object.TreeEntry{Mode: object.ModeFile, Name: name, ID: file})
		}
		versions = append(versions, data)
	}
	return versions
}

// The budget's memory is three and a half times the largest object, so that must do whatever the chain.
func TestAChainOfLargeDeltasIsReadInTheMemoryOfAFewVersions(t *testing.T) {
	const size = 9 << 18
	shrink(t, push.FirstClassBytes, 2*size) // so that the last version, which is small, is a delta too
	for _, typ := range []object.Type{object.TypeBlob, object.TypeTree} {
		c, git, _ := start(t)
		versions := halfChanged(git, 8, size)
		versions = append(versions, versions[0][:bytes.IndexByte(versions[0], 0)+1+object.SHA1Bytes])
		ids := pushVersions(t, c, git, typ, versions)
		for i := len(ids) - 2; i < len(ids); i++ {
			e := coldEntry(t, c, Trunk, ids[i])
			read := func(memoryBytes int64) ([]byte, error) {
				ctx, spending := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: 1 << 30, MemoryBytes: memoryBytes}})
				defer spending.End()
				return e.Load(ctx)
			}
			if _, err := read(size); err == nil {
				t.Errorf("version %d of a %s was read in less memory than its chain needs", i, typ)
			}
			if data, err := read(size * 7 / 2); err != nil || !bytes.Equal(data, versions[i]) || int(e.Depth) != i {
				t.Errorf("version %d of a %s, at depth %d, was read as %d bytes: %v", i, typ, e.Depth, len(data), err)
			}
		}
	}
}

func TestNoChainOfALargeFileIsMuchWorkToRead(t *testing.T) {
	const size, edits = 9 << 18, 13
	shrink(t, push.MaxChainBytes, 2*size) // as it is to the largest file
	for _, changedBytes := range []int{100, size * 3 / 4} {
		c, git, _ := start(t)
		var versions [][]byte
		for i := range edits {
			versions = append(versions, append(make([]byte, size-changedBytes), bytes.Repeat([]byte{byte(i + 1)}, changedBytes)...))
		}
		ids := pushVersions(t, c, git, object.TypeBlob, versions)
		e := coldEntry(t, c, Trunk, ids[edits-1])
		ctx, spending := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: 3.5 * size, MemoryBytes: 3 * size}})
		if o, err := e.Object(ctx); err != nil || !bytes.Equal(o.Data, versions[edits-1]) {
			t.Errorf("with %d bytes in each change, the last version was read as %d bytes: %v", changedBytes, len(o.Data), err)
		}
		spending.End()
		if changedBytes == 100 && e.Depth != edits-1 {
			t.Errorf("the chain of small edits was cut, to a depth of %d", e.Depth)
		}
	}
}

func TestAFileIsTakenAsADeltaOnAVersionThatIsTooLargeForMemory(t *testing.T) {
	shrink(t, &packfile.DefaultLimits.ObjectBytes, 2<<20)
	var large []byte
	for i := 0; len(large) <= 2<<20; i++ {
		large = fmt.Appendln(large, i)
	}
	smaller := slices.Concat(large[1<<20:], []byte("new"), large[:1<<19])
	for _, thin := range []bool{true, false} {
		c, git, first := start(t)
		base, file := git.Add(object.TypeBlob, large), git.Add(object.TypeBlob, smaller)
		oldTree, tree := git.Tree(Files{"file": string(large)}), git.Tree(Files{"file": string(smaller)})
		old := git.CommitTree(oldTree, first)
		tip := git.CommitTree(tree, old)
		entries := [][]byte{wholeEntry(git, old), wholeEntry(git, oldTree), wholeEntry(git, base)}
		if thin {
			c.Push(Trunk, old, packOf(entries...))
			entries = nil
		}
		push := func(delta []byte) error {
			more := [][]byte{wholeEntry(git, tip), wholeEntry(git, tree), packfile.AppendDelta(nil, base, delta)}
			return c.Try(Trunk, tip, packOf(slices.Concat(entries, more)...))
		}
		delta := packfile.Diff(large, smaller)
		for _, bad := range [][]byte{append(slices.Clip(delta), 1, 'x'), delta[:len(delta)-1], packfile.Diff(append(large, 'x'), smaller)} {
			if err := push(bad); err == nil || !strings.Contains(err.Error(), "does not fit its base") {
				t.Errorf("thin: %t; a malformed delta is told %v", thin, err)
			}
		}
		if err := push(delta); err != nil {
			t.Fatalf("thin: %t; %v", thin, err)
		}
		c.Check(git, Trunk)
		if e := coldEntry(t, c, Trunk, file); e.Depth != 0 {
			t.Errorf("thin: %t; the file is stored as a delta", thin)
		}
	}
}

// Whoever first pushes a commit decides its stored bytes, which trunk may later copy and every reader must inflate.
func TestAWastefulEntryIsNotStoredAsItCame(t *testing.T) {
	const emptyBlocks = 20_000
	_, git, first := start(t)
	old, blob := git.Add(object.TypeBlob, []byte(Text("hello"))), git.Add(object.TypeBlob, []byte(Text("changed")))
	tree := git.Tree(Files{"README": Text("changed")})
	tip := git.CommitTree(tree, first)
	paddedWhole := func(id object.ID) []byte {
		return padded(packfile.Header{Type: git.Object(id).Type}, git.Object(id).Data, emptyBlocks)
	}
	before, after := git.Object(old).Data, git.Object(blob).Data
	for name, entries := range map[string][][]byte{
		"none":            {wholeEntry(git, tip), wholeEntry(git, tree), wholeEntry(git, blob)},
		"padded commit":   {paddedWhole(tip), wholeEntry(git, tree), wholeEntry(git, blob)},
		"padded tree":     {wholeEntry(git, tip), paddedWhole(tree), wholeEntry(git, blob)},
		"padded blob":     {wholeEntry(git, tip), wholeEntry(git, tree), paddedWhole(blob)},
		"padded delta":    {wholeEntry(git, tip), wholeEntry(git, tree), padded(packfile.Header{Base: old}, packfile.Diff(before, after), 1000)},
		"bytewise copies": {wholeEntry(git, tip), wholeEntry(git, tree), packfile.AppendDelta(nil, old, prefixDelta(before, after, 1))},
	} {
		c, _, _ := start(t)
		c.Push(topic, tip, packOf(entries...))
		c.Push(Trunk, tip, git.PackOf())
		for _, ref := range []string{topic, Trunk} {
			c.Check(git, ref)
			for _, id := range []object.ID{tip, tree, blob} {
				e := coldEntry(t, c, ref, id)
				if header, err := e.Header(t.Context()); err != nil || e.End-e.Offset > 1<<10 || header.Size > e.Size {
					t.Errorf("%s: on %s, a %s of %d bytes is stored in %d, which inflate to %d (%v)",
						name, ref, e.Type, e.Size, e.End-e.Offset, header.Size, err)
				}
			}
		}
	}
}

// Each of these pushes is small in commits and in objects, by which a plan's memory is first reckoned.
func TestAPlanIsChargedForWhatItKeeps(t *testing.T) {
	const commits, lenders, files = 1000, 20, 1000
	limits := budget.Push
	limits.MemoryBytes = 1 << 20
	chain := func(git *Client, tip object.ID, parents int) object.ID {
		tree := git.Tree(Files{"docs/c": "c"})
		for range commits {
			tip = git.CommitTree(tree, slices.Repeat([]object.ID{tip}, parents)...)
		}
		return tip
	}
	for name, set := range map[string]func(c *Cluster, git *Client, first object.ID, many int) (tip object.ID, haves []object.ID){
		"Parents": func(_ *Cluster, git *Client, first object.ID, many int) (object.ID, []object.ID) {
			return chain(git, first, many), []object.ID{first}
		},
		"Bases": func(c *Cluster, git *Client, first object.ID, many int) (_ object.ID, tips []object.ID) {
			for i := range many {
				tips = append(tips, edits(git, first, "README", 1))
				ref := fmt.Sprint("refs/heads/lender-", i)
				if _, err := c.Store.RefDB.Share(t.Context(), c.Repo.ID, c.Push(ref, tips[i], git.Pack(tips[i], first)).Line.Name); err != nil {
					t.Fatal(err)
				}
			}
			return chain(git, git.Commit(nil, tips...), 1), tips
		},
		"PreviousVersions": func(c *Cluster, git *Client, first object.ID, many int) (_ object.ID, tips []object.ID) {
			version := func(content string) object.ID {
				all := Files{}
				for i := range files {
					all[fmt.Sprint(i%50, "/", i)] = content + fmt.Sprint(i)
				}
				return git.Tree(all)
			}
			old := version("old")
			for i := range 4 * many { // Each parent has the same files, in folders of its own.
				all := Files{}
				for j := range files {
					all[fmt.Sprint(j%50, "/", j)] = fmt.Sprint("old", j)
					all[fmt.Sprint(j%50, "/own")] = fmt.Sprint(i)
				}
				tips = append(tips, git.CommitTree(git.Tree(all), first))
			}
			all := git.CommitTree(old, tips...)
			c.Push(Trunk, all, git.Pack(all, first))
			return git.CommitTree(version("new"), tips...), tips
		},
	} {
		for _, many := range []int{1, lenders} {
			c, git, first := start(t)
			tip, haves := set(c, git, first, many)
			if err := tryWithin(t, limits, c, topic, tip, git.Pack(tip, haves...)); errors.Is(err, budget.ErrSpent) != (many > 1) || many == 1 && err != nil {
				t.Errorf("%s, %d: got %v", name, many, err)
			}
		}
	}
}

// Tags that were planned side by side would each keep the whole history in memory, and each store it.
func TestTagsOfOneNewHistoryAreNotPlannedAtOnce(t *testing.T) {
	c, git, first := start(t)
	tip := edits(git, first, "src/a", 300)
	ids := slices.DeleteFunc(git.Reachable(tip), func(id object.ID) bool { return slices.Contains(git.Reachable(first), id) })
	var updates []protocol.Update
	for i := range 16 {
		tag := git.Tag(fmt.Sprint("v", i), tip)
		ids, updates = append(ids, tag), append(updates, protocol.Update{Ref: fmt.Sprint("refs/tags/v", i), New: tag})
	}
	pushAll(t, c, git.PackOf(ids...), updates...)
	positions := 0
	for _, u := range updates {
		positions += int(c.Record(u.Ref).Line.Len())
	}
	if positions != 300+len(updates) {
		t.Errorf("300 commits and %d tags were stored at %d positions", len(updates), positions)
	}
	c.Check(git, updates[15].Ref)
}

// The cache has an object's depth on whichever line stored it last. That may be a base, whose objects a line can repeat.
func TestACopyOnAnotherLineDoesNotLengthenAChain(t *testing.T) {
	for _, ref := range []string{Trunk, topic} {
		c, git, tip := start(t)
		var blob object.ID
		for i := range 2 * int(pack.MaxDepth) {
			next := git.Commit(Files{"README": Text(i)}, tip)
			c.Push(ref, next, git.Pack(next, tip))
			tip, blob = next, git.Add(object.TypeBlob, []byte(Text(i)))
			tree := git.Tree(Files{"README": Text(i)})
			other, whole := fmt.Sprint(topic, i), git.CommitTree(tree)
			if ref != Trunk {
				other, whole = Trunk, git.CommitTree(tree, c.Record(Trunk).Tip)
			}
			c.Push(other, whole, git.PackOf(whole, tree, blob))
		}
		deltas := 0
		for e := coldEntry(t, c, ref, blob); e.Depth > 0; deltas++ {
			base, _ := e.Base(t.Context())
			e = coldEntry(t, c, ref, base)
		}
		if deltas > int(pack.MaxDepth) {
			t.Errorf("on %s, the last version rests on %d deltas", ref, deltas)
		}
	}
}

// Hundreds of tiny files that each rested on a huge one would be more work than a shallow clone may do.
func TestASmallObjectIsLittleWorkToReadWhateverItCameAsADeltaOf(t *testing.T) {
	file := []byte(noise(1, 3<<20))
	for _, shrinks := range []func(int) int{func(int) int { return 1 << 10 }, func(size int) int { return size / 3 * 2 }} {
		versions := [][]byte{file, file[:len(file)-1]}
		for size := len(file); size > 1<<10; {
			size = shrinks(size)
			versions = append(versions, file[:size])
		}
		c, git, _ := start(t)
		ids := pushVersions(t, c, git, object.TypeBlob, versions)
		if e := coldEntry(t, c, Trunk, ids[1]); e.Depth != 1 {
			t.Errorf("a file that lost one byte is stored at depth %d", e.Depth)
		}
		e := coldEntry(t, c, Trunk, ids[len(ids)-1])
		ctx, spending := budget.Start(t.Context(), budget.Request{Limits: budget.Limits{WorkBytes: 1 << 20, MemoryBytes: 16 << 20}})
		if _, err := e.Object(ctx); err != nil {
			t.Errorf("the last of %d versions has %d bytes, and %v", len(versions), e.Size, err)
		}
		spending.End()
	}
}

func TestALongPushHintsOnlyAtItsLastCommitsAndAllAreFound(t *testing.T) {
	defer func(usual int) { *push.MaxHints = usual }(*push.MaxHints)
	*push.MaxHints = 2
	c, git, first := start(t)
	early := edits(git, first, "README", 1)
	tip := edits(git, early, "other", 2)
	c.Push(topic, tip, git.Pack(tip, first))
	reader := c.Store.NewReader(c.Repo)
	for id, want := range map[object.ID]int{early: 0, tip: 1} {
		if lines := reader.CachedLines(t.Context(), id); len(lines) != want {
			t.Errorf("a commit has %d hints, and should have %d", len(lines), want)
		}
	}
	if _, found, err := reader.LocateRoot(t.Context(), early); !found {
		t.Errorf("the first commit is not found (%v)", err)
	}
}
