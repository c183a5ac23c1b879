package push

import (
	"cmp"
	"context"
	"errors"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/pack"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/support/budget"
)

// maxParents bounds what every later walk pays for one commit. The widest merge in Linux has 66.
const maxParents = 256

// A plan keeps about so much memory for a root, for each of its parents, and for each mark of its frontiers. The first
// figure allows for usualParents and usualMarks.
const (
	nodeBytes, parentBytes, markBytes = 432, 88, 48
	usualParents, usualMarks          = 2, 4
)

// node is a root that the new tip reaches.
type node struct {
	pack.Root
	// on is the line that already stores it, or nil if only the push has it.
	on *objectdb.Line
	// planned is set once the line being built has it, and Needs and Covers refer to that line.
	planned bool
	// unsigned is set if it was sent, and objectdb.MayBeUnsigned.
	unsigned bool
	// retired is set if it was sent, and the merge queue's signature on it is a retired one.
	retired bool
}

// graph is the roots from the new tip down to those that are already stored.
type graph struct {
	*stored
	nodes nodeSet
	// heldBytes is the memory that has been held for the graph and its plan, beyond the pack's planningBytes.
	heldBytes int
	// lenders holds the answers of hasRef.
	lenders map[line.ID]bool
}

func newGraph(s *stored) *graph {
	return &graph{stored: s, lenders: map[line.ID]bool{}}
}

// charge holds memory until the graph is reset. It is for whatever a client can make larger than is usual.
func (g *graph) charge(ctx context.Context, bytes int) error {
	if bytes <= 0 {
		return nil
	}
	err := budget.Hold(ctx, bytes)
	if err == nil {
		g.heldBytes += bytes
	}
	return err
}

// reset empties the graph, and releases its memory.
func (g *graph) reset(ctx context.Context) {
	budget.Release(ctx, g.heldBytes)
	g.nodes, g.heldBytes = nodeSet{}, 0
}

// unusualBytes is the memory that a root takes beyond nodeBytes.
func unusualBytes(root pack.Root) int {
	return parentBytes*max(0, len(root.Parents)+len(root.Landed)-usualParents) + frontierBytes(root)
}

func frontierBytes(root pack.Root) int {
	return markBytes * max(0, len(root.Needs)+len(root.Covers)-usualMarks)
}

// node returns a root, having found out whether it is stored. As a ref's tip, it may be a tree or a blob.
func (g *graph) node(ctx context.Context, id object.ID) (*node, error) {
	return g.descend(ctx, id, true)
}

// descend is node for an id that may have to be a commit or a tag, as every parent must.
//
// Clients resend history, so being in the pack does not make a commit new. But a stored commit has
// stored parents, and lies beyond what they cover. So the pack's commits are taken parents first, and
// the usual push makes one lookup that fails, in the newest packs alone.
func (g *graph) descend(ctx context.Context, id object.ID, mayBeContent bool) (*node, error) {
	type frame struct {
		*node
		next int
	}
	var stack []frame
	var retired []pack.Root
	enter := func(id object.ID) error {
		if g.nodes.get(id) != nil {
			return nil
		}
		n, sent, err := g.load(ctx, id, mayBeContent && len(stack) == 0)
		if n != nil {
			g.nodes.add(n)
		}
		if sent {
			stack = append(stack, frame{node: n})
		}
		return err
	}
	err := enter(id)
	for len(stack) > 0 && err == nil {
		if top := &stack[len(stack)-1]; top.next < len(top.Parents) {
			top.next++
			err = enter(top.Parents[top.next-1])
		} else {
			stack = stack[:len(stack)-1]
			err = g.recognise(ctx, top.node)
			if top.retired && top.on == nil {
				retired = append(retired, top.Root)
			}
		}
	}
	if err == nil && !g.push.vouchesForLandings() {
		err = RefuseUnvouched(ctx, g.reader, retired)
	}
	return g.nodes.get(id), err
}

// load reads a root from the pack, and reports true, or else from a line. A salvage takes one that rests on a lost pack
// as if it had been sent.
func (g *graph) load(ctx context.Context, id object.ID, mayBeContent bool) (n *node, sent bool, err error) {
	if err := budget.Work(ctx, budget.StepBytes); err != nil {
		return nil, false, err
	}
	in := g.push.incoming
	placed, err := g.push.presentPlaceOf(ctx, id)
	if err != nil {
		return nil, false, err
	}
	if placed != nil {
		if err := g.add(ctx, placed); err != nil {
			return nil, false, err
		}
	} else if e, ok := in.find(id); ok {
		if n, err = g.parse(ctx, id, e.Type); err == nil {
			err = g.charge(ctx, unusualBytes(n.Root))
		}
		return n, err == nil, err
	}
	root, found, err := g.findRoot(ctx, id)
	if found {
		bytes := unusualBytes(root.Root)
		if _, sent := in.find(id); !sent {
			bytes += nodeBytes
		}
		n, unsound := &node{Root: root.Root, on: root.Line}, g.push.salvaging && g.restsOnLoss(ctx, root)
		if unsound {
			n.on = nil
		}
		return n, unsound, g.charge(ctx, bytes)
	}
	if err != nil && !errors.Is(err, line.ErrLost) {
		return nil, false, missing(id, err)
	}
	// The shards know every root. So a long search can find only a tree or a blob, and is made only if that would do.
	find := g.entryAtHand
	if mayBeContent {
		find = g.findEntry
	}
	e, found, failure := find(ctx, id)
	if isContent := e.Type == object.TypeTree || e.Type == object.TypeBlob; found && isContent {
		return &node{Root: pack.Root{ID: id, Type: e.Type}}, false, nil
	}
	return nil, false, missing(id, cmp.Or(failure, err))
}

func (g *graph) parse(ctx context.Context, id object.ID, t object.Type) (*node, error) {
	n := &node{Root: pack.Root{ID: id, Type: t}}
	if t == object.TypeTag {
		tag, err := g.tag(ctx, id)
		if tag.Type == object.TypeCommit || tag.Type == object.TypeTag {
			n.Parents = []object.ID{tag.Target}
		}
		return n, err
	}
	if t == object.TypeCommit {
		data, err := g.content(ctx, id)
		if err != nil {
			return nil, err
		}
		commit, err := object.ParseCommit(data)
		if err != nil {
			return nil, malformed(t, id, err)
		}
		if len(commit.Parents) > maxParents {
			return nil, refuse(BadPack, "commit %s has %d parents, and the limit is %d", id, len(commit.Parents), maxParents)
		}
		n.Tree, n.Parents, n.Time = commit.Tree, commit.Parents, commit.Time
		n.Landed, n.retired = objectdb.SignedLanded(g.push.Repo, data)
		n.unsigned = objectdb.MayBeUnsigned(g.push.Repo, commit)
	}
	return n, nil
}

func (g *graph) tag(ctx context.Context, id object.ID) (object.Tag, error) {
	data, err := g.content(ctx, id)
	if err != nil {
		return object.Tag{}, err
	}
	tag, err := object.ParseTag(data)
	return tag, malformed(object.TypeTag, id, err)
}

func malformed(t object.Type, id object.ID, fault error) error {
	if fault == nil {
		return nil
	}
	return refuse(BadPack, "%s %s: %v", t, id, fault)
}

// recognise finds out whether a root of the pack, whose parents are known, is already stored.
func (g *graph) recognise(ctx context.Context, n *node) error {
	var covered line.Frontier
	for _, id := range n.Parents {
		parent := g.nodes.get(id)
		if parent.on == nil {
			return nil
		}
		covered = covered.Join(parent.Covers)
	}
	root, found, err := g.rootIn(ctx, g.scope.Beyond(covered), n.ID)
	if !found || g.restsOnLoss(ctx, root) {
		return err
	}
	n.Root, n.on = root.Root, root.Line
	g.push.incoming.place(n.ID, root.Line.Line)
	return g.charge(ctx, frontierBytes(n.Root))
}

// isFastForward reports whether tip descends from the ref's current one.
func (g *graph) isFastForward(ctx context.Context, tip *node, current *refdb.Record) (bool, error) {
	if tip.Type != object.TypeCommit {
		return false, nil
	}
	var elsewhere []objectdb.Root
	seen := map[*node]bool{}
	for stack := []*node{tip}; len(stack) > 0; {
		n := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		switch {
		case n.ID == current.Tip:
			return true, nil
		case seen[n]:
		case n.on == nil:
			for _, id := range n.Parents {
				stack = append(stack, g.nodes.get(id))
			}
		case n.on.ID != current.Line.ID: // the ref's own line holds only ancestors of its tip
			elsewhere = append(elsewhere, objectdb.Root{Root: n.Root, Line: n.on})
		}
		seen[n] = true
	}
	if len(elsewhere) == 0 {
		return false, nil
	}
	old, err := g.reader.TipRoot(ctx, current)
	if errors.Is(err, line.ErrLost) {
		return false, nil // A force-push is the way off a lost pack.
	} else if err != nil {
		return false, err
	}
	for _, root := range elsewhere {
		if reaches, err := root.Reaches(ctx, old); reaches || err != nil {
			return reaches, err
		}
	}
	return false, nil
}

// peel returns what an annotated tag finally points to, or zero for anything else.
func (g *graph) peel(ctx context.Context, tip *node) (object.ID, error) {
	tag := object.Tag{Type: tip.Type, Target: tip.ID}
	for tag.Type == object.TypeTag {
		var err error
		if tag, err = g.tag(ctx, tag.Target); err != nil || tag.Type != object.TypeTag {
			return tag.Target, err
		}
	}
	return object.ID{}, nil
}
