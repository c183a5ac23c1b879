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
	format object.Format
	log    *record.Writer

	mu      sync.RWMutex
	objects map[object.ID]*item
	commits map[object.ID]*commit
}

// item is an object. A blob's bulk is noise that is made again when needed, and not kept.
type item struct {
	format     object.Format
	typ        object.Type
	head       []byte
	noiseSeed  byte
	noiseBytes int
	addedBy    []*commit // those that hold it though their first parents do not
}

func (it *item) content() []byte {
	if it.noiseBytes == 0 {
		return it.head
	}
	data := append(make([]byte, it.noiseBytes, it.noiseBytes+len(it.head)), it.head...)
	_, _ = rand.NewChaCha8([32]byte{it.noiseSeed}).Read(data[:it.noiseBytes]) // it never fails
	return data
}

// commit is a commit all of whose history is in the graph, or a tag, whose parent is its target.
type commit struct {
	id, tree object.ID
	tag      bool
	// These follow first parents. skip leads further back, so that any ancestor is O(log n) steps away.
	parent, skip, lastMerge *commit
	depth                   int

	merged     []*commit // the other parents
	generation int       // above that of every parent
	change     string
	adds       []addition

	// dropped says that someone has tried to delete or force the ref that the commit was made for, so
	// that the server may rightly have lost it.
	madeFor atomic.Pointer[string]
	dropped atomic.Bool
}

// addition is an object that a commit adds, with the one that its first parent has at the same path.
type addition struct{ id, replaces object.ID }

// ID is the commit's id, or zero for no commit.
func (c *commit) ID() object.ID {
	if c == nil {
		return object.ID{}
	}
	return c.id
}

func (c *commit) parents() []*commit {
	if c.parent == nil {
		return nil
	}
	return append([]*commit{c.parent}, c.merged...)
}

// back returns the first parent n steps back, or the root if that is nearer.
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

// follows reports whether first parents alone lead to ancestor.
func (c *commit) follows(ancestor *commit) bool { return c.back(c.depth-ancestor.depth) == ancestor }

func (c *commit) reaches(ancestor *commit) bool {
	return c.follows(ancestor) || c.merges(ancestor, map[*commit]bool{})
}

// merges reports whether a merge that is not yet seen brings ancestor into c's history.
func (c *commit) merges(ancestor *commit, seen map[*commit]bool) bool {
	for m := c.lastMerge; m != nil && m.generation > ancestor.generation && !seen[m]; m = m.parent.lastMerge {
		seen[m] = true
		for _, side := range m.merged {
			if side.follows(ancestor) || side.merges(ancestor, seen) {
				return true
			}
		}
	}
	return false
}

// walk visits a commit and its ancestors once each, parents first. It stops short of any that is skipped.
func (c *commit) walk(seen map[*commit]bool, skip func(*commit) bool, visit func(*commit)) {
	if c == nil || seen[c] {
		return
	}
	seen[c] = true
	if skip(c) {
		return
	}
	for _, parent := range c.parents() {
		parent.walk(seen, skip, visit)
	}
	visit(c)
}

func anyReaches(tips []*commit, ancestor *commit) bool {
	return slices.ContainsFunc(tips, func(tip *commit) bool { return tip != nil && tip.reaches(ancestor) })
}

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
	it.format = g.format
	id, _ := g.format.Hash(it.typ, it.content()) // nothing here is an attack
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.objects[id] == nil {
		g.objects[id] = it
	}
	return id
}

// owns reports whether an object is reachable from one of haves.
func (g *graph) owns(haves []*commit, id object.ID) bool {
	adders := g.addersOf(id)
	by := func(leads func(have, adder *commit) bool) bool {
		return slices.ContainsFunc(haves, func(have *commit) bool {
			return have != nil && slices.ContainsFunc(adders, func(adder *commit) bool { return leads(have, adder) })
		})
	}
	return by((*commit).follows) || by((*commit).reaches) // the first is quick, and usually enough
}

// addersOf returns an object's addedBy, which only grows. A commit's history never changes, so a walk of it needs no lock,
// and would hold up every other client if it had one.
func (g *graph) addersOf(id object.ID) []*commit {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if it := g.objects[id]; it != nil {
		return it.addedBy
	}
	return nil
}

// adopt links a commit into the graph, which must already hold all the objects that it reaches.
func (g *graph) adopt(id object.ID) *commit {
	if c := g.commit(id); c != nil {
		return c
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.link(id)
}

func (g *graph) link(id object.ID) *commit {
	if c := g.commits[id]; c != nil {
		return c
	}
	it := g.objects[id]
	parsed, _ := object.ParseCommit(it.head) // it was made here, or parsed when it came
	if it.typ == object.TypeTag {
		tag, _ := object.ParseTag(it.head)
		parsed = object.Commit{Tree: g.link(tag.Target).tree, Parents: []object.ID{tag.Target}, Message: []byte(tag.Name)}
	}
	c := &commit{id: id, tree: parsed.Tree, tag: it.typ == object.TypeTag, adds: []addition{{id: id}}}
	c.change, _, _ = strings.Cut(string(parsed.Message), "\n")
	c.skip = c
	var before object.ID
	if len(parsed.Parents) > 0 {
		p := g.link(parsed.Parents[0])
		c.parent, c.skip, c.depth, before = p, p, p.depth+1, p.tree
		if p.depth-p.skip.depth == p.skip.depth-p.skip.skip.depth {
			c.skip = p.skip.skip
		}
		c.lastMerge, c.generation = p.lastMerge, p.generation+1
	}
	var merged []object.ID
	if len(parsed.Parents) > 1 {
		c.lastMerge, merged = c, parsed.Parents[1:]
		for _, id := range merged {
			side := g.link(id)
			c.merged, c.generation = append(c.merged, side), max(c.generation, side.generation+1)
		}
		if !strings.HasSuffix(string(parsed.Message), clientsMark) {
			c.change = c.merged[0].change
		}
	}
	g.compare(c, c.tree, before)
	for _, added := range c.adds {
		it := g.objects[added.id]
		it.addedBy = append(it.addedBy, c)
	}
	g.commits[id] = c
	g.log.Commit(&record.Commit{ID: id, Parent: c.parent.ID(), Merged: merged, Change: c.change})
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
		e, next, err := it.format.NextEntry(rest)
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
