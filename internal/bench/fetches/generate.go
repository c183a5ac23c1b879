package fetches

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"

	"golang.org/x/sync/errgroup"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/packfile"
)

const (
	// The tree is levels of folders, each with fanOut entries.
	levels = 3
	fanOut = 20
	// Each commit edits some files of one folder, so it adds a known number of objects.
	editsPerCommit   = 4
	objectsPerCommit = 1 + levels + 1 + editsPerCommit

	maxChainDeltas  = 50
	vocabularyWords = 20_000
)

// version is the latest content of a file or a folder.
type version struct {
	id       object.ID
	data     []byte
	deltas   int
	children []*version
}

type generator struct {
	out   *packfile.Writer
	rand  *rand.Rand
	words []string
	entry []byte
}

// Generate makes a bare repository, repacked and with bitmaps, with a straight history of about so
// many objects: 160,000 files of 4 KiB, in which each commit rewrites a few hundred words.
func Generate(ctx context.Context, path string, objects int) error {
	if _, err := git(ctx, ".", "init", "--quiet", "--bare", "--initial-branch=main", path); err != nil {
		return err
	}
	index := exec.CommandContext(ctx, "git", "-C", path, "index-pack", "--stdin")
	packReader, packWriter := io.Pipe()
	index.Stdin = packReader
	var indexing errgroup.Group
	indexing.Go(func() error {
		defer packReader.Close()
		return index.Run()
	})
	buffered := bufio.NewWriterSize(packWriter, 1<<20)
	tip, err := writeHistory(ctx, buffered, objects)
	if err == nil {
		err = buffered.Flush()
	}
	packWriter.CloseWithError(err)
	if err := indexing.Wait(); err != nil {
		return fmt.Errorf("git index-pack: %w", err)
	}
	if _, err := git(ctx, path, "update-ref", "refs/heads/main", tip.String()); err != nil {
		return err
	}
	if _, err := git(ctx, path, "-c", "pack.writeReverseIndex=true", "repack", "-adbq"); err != nil {
		return err
	}
	_, err = git(ctx, path, "commit-graph", "write", "--reachable")
	return err
}

func writeHistory(ctx context.Context, w io.Writer, objects int) (tip object.ID, err error) {
	first := 1
	for level, n := 0, 1; level <= levels+1; level, n = level+1, n*fanOut {
		first += n
	}
	commits := max(objects-first, 0) / objectsPerCommit
	g := &generator{out: packfile.NewWriter(w, uint32(first+commits*objectsPerCommit)), rand: rand.New(rand.NewPCG(1, 1))}
	for range vocabularyWords {
		word := make([]byte, 2+g.rand.IntN(9))
		for i := range word {
			word[i] = 'a' + byte(g.rand.IntN(26))
		}
		g.words = append(g.words, string(word))
	}
	root := g.create(levels + 1)
	for n := 0; n <= commits && ctx.Err() == nil; n++ {
		text := fmt.Appendf(nil, "tree %s\n", root.id)
		if n > 0 {
			g.edit(root)
			text = fmt.Appendf(nil, "tree %s\nparent %s\n", root.id, tip)
		}
		text = fmt.Appendf(text, "author A <a@example.com> %d +0000\ncommitter C <c@example.com> %[1]d +0000\n\n", 1e9+n*60)
		var commit version
		g.write(&commit, object.TypeCommit, g.appendText(text, 100))
		tip = commit.id
	}
	return tip, g.out.Close()
}

// create makes a file, at height zero, or a folder and all that is in it.
func (g *generator) create(height int) *version {
	v := &version{}
	if height == 0 {
		g.write(v, object.TypeBlob, g.appendText(nil, 4<<10))
		return v
	}
	for range fanOut {
		v.children = append(v.children, g.create(height-1))
	}
	g.writeFolder(v)
	return v
}

// edit changes some files below a folder. The first folders are the busiest.
func (g *generator) edit(folder *version) {
	if folder.children[0].children != nil {
		g.edit(folder.children[min(g.rand.IntN(fanOut), g.rand.IntN(fanOut))])
	} else {
		for _, i := range g.rand.Perm(fanOut)[:editsPerCommit] {
			const editBytes = 1536
			old := folder.children[i].data
			at := g.rand.IntN(len(old) - editBytes)
			data := g.appendText(slices.Clone(old[:at]), editBytes)
			g.write(folder.children[i], object.TypeBlob, append(data[:at+editBytes], old[at+editBytes:]...))
		}
	}
	g.writeFolder(folder)
}

func (g *generator) writeFolder(folder *version) {
	var data []byte
	for i, child := range folder.children {
		e := object.TreeEntry{Mode: object.ModeFile, Name: fmt.Appendf(nil, "entry%02d", i), ID: child.id}
		if child.children != nil {
			e.Mode = object.ModeTree
		}
		data = object.AppendEntry(data, e)
	}
	g.write(folder, object.TypeTree, data)
}

// write leaves any error for the pack's Close to report.
func (g *generator) write(v *version, t object.Type, data []byte) {
	if delta := packfile.Diff(v.data, data); delta != nil && v.deltas < maxChainDeltas {
		g.entry, v.deltas = packfile.AppendDelta(g.entry[:0], v.id, delta), v.deltas+1
	} else {
		g.entry, v.deltas = packfile.AppendWhole(g.entry[:0], t, data), 0
	}
	_, _ = g.out.Write(g.entry)
	v.id, _ = object.Hash(t, data) // random text makes no collisions
	v.data = data
}

func (g *generator) appendText(text []byte, bytes int) []byte {
	for end := len(text) + bytes; len(text) < end; {
		text = append(text, g.words[g.rand.IntN(1+g.rand.IntN(vocabularyWords))]...)
		text = append(text, "       \n"[g.rand.IntN(8)])
	}
	return text
}
