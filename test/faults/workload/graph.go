package workload

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/test/faults/record"
)

// graph holds every object that a client has made or fetched. It can say what is reachable from any
// commit, so a fetch may claim any haves and still be checked exactly.
type graph struct {
	log *record.Writer

	mu      sync.RWMutex
	objects map[object.ID]*item
	commits map[object.ID]*commit
}

// item is an object. A blob's bulk is noise that is made again when needed, and not kept.
type item struct {
	typ        object.Type
	head       []byte
	noiseSeed  byte
	noiseBytes int
	addedBy    []*commit // those that hold it though their parents do not
}

func (it *item) content() []byte {
	if it.noiseBytes == 0 {
		return it.head
	}
	data := append(make([]byte, it.noiseBytes, it.noiseBytes+len(it.head)), it.head...)
	_, _ = rand.NewChaCha8([32]byte{it.noiseSeed}).Read(data[:it.noiseBytes]) // it never fails
	return data
}

// commit is a commit with one parent at most, all of whose history is in the graph.
type commit struct {
	id, tree     object.ID
	parent, skip *commit // skip leads further back, so that any ancestor is O(log n) steps away
	depth        int
	change       string
	adds         []addition

	// dropped says that someone has tried to delete or force the ref that the commit was made for, so
	// that the server may rightly have lost it.
	madeFor atomic.Pointer[string]
	dropped atomic.Bool
}

// addition is an object that a commit adds, with the one that its parent has at the same path.
type addition struct{ id, replaces object.ID }

// ID is the commit's id, or zero for no commit.
func (c *commit) ID() object.ID {
	if c == nil {
		return object.ID{}
	}
	return c.id
}

// back returns the ancestor n steps back, or the root if that is nearer.
func (c *commit) back(n int) *commit {
	for depth := max(0, c.depth-n); c.depth > depth; {
		if c.skip.depth >= depth {
			c = c.skip
		} else {
			c = c.parent
		}
	}
	return c
}

func (c *commit) reaches(ancestor *commit) bool { return c.back(c.depth-ancestor.depth) == ancestor }

func (g *graph) commit(id object.ID) *commit {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.commits[id]
}

func (g *graph) item(id object.ID) *item {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return g.objects[id]
}

func (g *graph) put(it *item) object.ID {
	id, _ := object.Hash(it.typ, it.content()) // nothing here is an attack
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.objects[id] == nil {
		g.objects[id] = it
	}
	return id
}

// owns reports whether an object is reachable from one of haves.
func (g *graph) owns(haves []*commit, id object.ID) bool {
	g.mu.RLock()
	defer g.mu.RUnlock()
	it := g.objects[id]
	return it != nil && slices.ContainsFunc(haves, func(have *commit) bool {
		return slices.ContainsFunc(it.addedBy, have.reaches)
	})
}

// adopt links a commit into the graph, which must already hold all the objects that it reaches.
func (g *graph) adopt(id object.ID) *commit {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.link(id)
}

func (g *graph) link(id object.ID) *commit {
	if c := g.commits[id]; c != nil {
		return c
	}
	parsed, _ := object.ParseCommit(g.objects[id].head) // it was made here, or parsed when it came
	c := &commit{id: id, tree: parsed.Tree, adds: []addition{{id: id}}}
	c.change, _, _ = strings.Cut(string(parsed.Message), "\n")
	c.skip = c
	var before object.ID
	if len(parsed.Parents) > 0 {
		p := g.link(parsed.Parents[0])
		c.parent, c.skip, c.depth, before = p, p, p.depth+1, p.tree
		if p.depth-p.skip.depth == p.skip.depth-p.skip.skip.depth {
			c.skip = p.skip.skip
		}
	}
	g.compare(c, c.tree, before)
	for _, added := range c.adds {
		it := g.objects[added.id]
		it.addedBy = append(it.addedBy, c)
	}
	g.commits[id] = c
	g.log.Commit(&record.Commit{ID: id, Parent: c.parent.ID(), Change: c.change})
	return c
}

// compare notes what c adds at a path that holds id, and held before in its parent.
func (g *graph) compare(c *commit, id, before object.ID) {
	if id == before {
		return
	}
	c.adds = append(c.adds, addition{id, before})
	if it := g.objects[id]; it.typ == object.TypeTree {
		olds := g.objects[before].entries()
		for _, e := range it.entries() {
			g.compare(c, e.ID, find(olds, string(e.Name)))
		}
	}
}

// entries lists a tree. No tree has no entries.
func (it *item) entries() (entries []object.TreeEntry) {
	if it == nil {
		return nil
	}
	for rest := it.head; len(rest) > 0; {
		e, next, err := object.NextEntry(rest)
		if err != nil {
			break
		}
		entries, rest = append(entries, e), next
	}
	return entries
}

func find(entries []object.TreeEntry, name string) object.ID {
	for _, e := range entries {
		if string(e.Name) == name {
			return e.ID
		}
	}
	return object.ID{}
}
