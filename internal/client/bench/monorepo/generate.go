package monorepo

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
)

const (
	// Files lie from minDepth to maxDepth folders deep, in projects of 2 to maxProjectFiles.
	minDepth, maxDepth = 5, 9
	maxProjectFiles    = 16

	// One commit in so many is to a busy folder, and one change in so many adds a file.
	busyEvery, addEvery = 10, 8

	medianFileBytes = 500
	editBytes       = 120
	vocabularyWords = 20_000
)

// Shape describes a generated repository. The same shape always gives the same commits.
type Shape struct {
	Seed           uint64
	Files, Commits int
}

// FullSize is the repository for which the aims are stated.
var FullSize = Shape{Seed: 1, Files: 500_000, Commits: 55_000}

// Scaled multiplies the files and the commits by a factor.
func (s Shape) Scaled(factor float64) Shape {
	return Shape{s.Seed, int(float64(s.Files) * factor), int(float64(s.Commits) * factor)}
}

// WithObjects changes the number of commits, so that the repository has about so many objects.
func (s Shape) WithObjects(objects int) Shape {
	const objectsPerCommit, filesPerFolder = 11, 7
	s.Files = min(s.Files, objects/2)
	s.Commits = (objects - s.Files - s.Files/filesPerFolder) / objectsPerCommit
	return s
}

// folder is a place where files are changed together.
type folder struct {
	path  string
	files []file
}

// file is made again from its seed when it is first edited, so that most files take no memory.
type file struct {
	seed   uint64
	edited []byte
}

// generator writes a history as input to `git fast-import`. Its writer keeps any error until it is flushed.
type generator struct {
	out            *bufio.Writer
	rand           *rand.Rand
	words          []string
	busy, projects []*folder
}

// Generate makes a bare repository with a straight history, and packs it as well as stock Git can:
// with fresh deltas, bitmaps and a commit graph. Nothing appears at path until it is complete.
func Generate(ctx context.Context, path string, shape Shape) error {
	partial := repository{dir: path + ".partial"}
	if err := os.Mkdir(partial.dir, 0o750); err != nil {
		return err
	}
	defer os.RemoveAll(partial.dir)
	if err := partial.run(ctx, "init", "--quiet", "--bare", "--initial-branch="+trunkName); err != nil {
		return err
	}
	script, w := io.Pipe()
	defer script.Close()
	go func() { w.CloseWithError(writeHistory(w, shape)) }()
	if _, err := partial.output(ctx, script, "-c", "pack.compression=1", "fast-import", "--quiet", "--done"); err != nil {
		return err
	}
	if err := partial.run(ctx, "-c", "pack.writeReverseIndex=true", "repack", "-adfbq"); err != nil {
		return err
	}
	if err := partial.run(ctx, "commit-graph", "write", "--reachable"); err != nil {
		return err
	}
	return os.Rename(partial.dir, path)
}

func writeHistory(w io.Writer, shape Shape) error {
	g := &generator{out: bufio.NewWriterSize(w, 1<<20), rand: rand.New(rand.NewPCG(shape.Seed, 0))}
	for range vocabularyWords {
		word := make([]byte, 2+g.rand.IntN(9))
		for i := range word {
			word[i] = 'a' + byte(g.rand.IntN(26))
		}
		g.words = append(g.words, string(word))
	}
	g.beginCommit(0)
	g.layOut(shape.Files)
	for n := 1; n < shape.Commits; n++ {
		g.beginCommit(n)
		g.change()
		if err := g.out.Flush(); err != nil {
			return err
		}
	}
	fmt.Fprintln(g.out, "done")
	return g.out.Flush()
}

func (g *generator) beginCommit(n int) {
	message := g.appendText(g.rand, nil, 100)
	fmt.Fprintf(g.out, "commit %s\ncommitter Agent %d <agent@example.com> %d +0000\ndata %d\n%s\n",
		trunkRef, g.rand.IntN(1000), 1_700_000_000+n, len(message), message)
}

// layOut adds the first files: 1%, 2% and 4% of them in three busy folders, and the rest in projects.
func (g *generator) layOut(files int) {
	// The top two levels widen with the repository, so that small ones are not all chains of lone folders.
	top := 2 + int(math.Sqrt(float64(files))/80)
	fanOut := [maxDepth]int{top, top, 8, 5, 4, 3, 2, 2, 2}
	somewhere := func(depth int) (path string) {
		for level, choices := range fanOut[:depth] {
			path += fmt.Sprintf("%s-%d/", g.words[level], g.skewed(choices, 1.5))
		}
		return path
	}
	left := files
	fill := func(f *folder, count int) {
		for range count {
			g.add(f)
		}
		left -= count
	}
	for _, percent := range []int{1, 2, 4} {
		f := &folder{path: fmt.Sprintf("%sbusy-%d/", somewhere(minDepth-1), percent)}
		g.busy = append(g.busy, f)
		fill(f, max(files*percent/100, 1))
	}
	for byPath := map[string]*folder{}; left > 0 || len(g.projects) == 0; {
		path := somewhere(minDepth + g.rand.IntN(maxDepth-minDepth+1))
		if byPath[path] == nil {
			byPath[path] = &folder{path: path}
			g.projects = append(g.projects, byPath[path])
		}
		fill(byPath[path], max(min(2+g.rand.IntN(maxProjectFiles-1), left), 1))
	}
}

// change alters one to three files of one folder. A hundredth of the projects get a fifth of their commits.
func (g *generator) change() {
	f := g.projects[g.skewed(len(g.projects), 3)]
	if g.rand.IntN(busyEvery) == 0 {
		f = g.busy[g.rand.IntN(len(g.busy))]
	}
	for range 1 + g.rand.IntN(3) {
		if g.rand.IntN(addEvery) == 0 {
			g.add(f)
		} else {
			g.edit(f, g.skewed(len(f.files), 2))
		}
	}
}

func (g *generator) add(f *folder) {
	f.files = append(f.files, file{seed: g.rand.Uint64()})
	g.write(f, len(f.files)-1)
}

func (g *generator) edit(f *folder, i int) {
	old := g.content(f.files[i])
	at := g.rand.IntN(len(old))
	head := g.appendText(g.rand, slices.Clone(old[:at]), editBytes)
	f.files[i].edited = append(head, old[min(at+editBytes, len(old)):]...)
	g.write(f, i)
}

func (g *generator) write(f *folder, i int) {
	data := g.content(f.files[i])
	fmt.Fprintf(g.out, "M 644 inline %s%s_%d.go\ndata %d\n%s\n",
		f.path, g.words[f.files[i].seed%vocabularyWords], i, len(data), data)
}

func (g *generator) content(f file) []byte {
	if f.edited != nil {
		return f.edited
	}
	random := rand.New(rand.NewPCG(f.seed, 0))
	return g.appendText(random, nil, 1+int(medianFileBytes*math.Exp(random.NormFloat64()*0.7)))
}

// skewed picks a number below n. The lowest fraction f of them get the fraction f^(1/skew) of the picks.
func (g *generator) skewed(n int, skew float64) int {
	return int(math.Pow(g.rand.Float64(), skew) * float64(n))
}

func (g *generator) appendText(random *rand.Rand, text []byte, bytes int) []byte {
	for end := len(text) + bytes; len(text) < end; {
		text = append(text, g.words[random.IntN(1+random.IntN(vocabularyWords))]...)
		text = append(text, "       \n"[random.IntN(8)])
	}
	return text
}
