package push

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/repo/line"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/repo/refdb"
	"coppice.dev/coppice/internal/service/rules"
	"coppice.dev/coppice/internal/support/budget"
)

// maxUnsentCommits bounds the commits that one walk reads from other refs (I7). Those that were sent pay their own way.
const maxUnsentCommits = 10_000

// addedBytes is about the memory of a rules.Added.
const addedBytes = 200

var (
	errLongHistory = fmt.Errorf("the update brings over %d commits from other refs, which is too many to judge; "+
		"push them in parts, or ask an administrator to exempt your credential", maxUnsentCommits)
	errLongJudgement = errors.New("it is too large")
)

// history finds what an update brings to a ref, for the rules to judge: "git rev-list NEW --not OLD TRUNK".
type history struct {
	*graph
	// readsTrunk is set if what trunk has is excused. The roots of trunk and of the ref's old tip are found when first needed,
	// which for the usual push is never.
	readsTrunk bool
	// onlyLogs says that no rule can refuse the update.
	onlyLogs    bool
	trunkRecord *refdb.Record
	trunk       []objectdb.Root
	old         *objectdb.Root
	// oldID is where the first move began, and judged has what the moves so far have brought.
	oldID  object.ID
	judged map[object.ID]bool
	// update is the last move's, or nil if its walk failed.
	update *rules.Update
	// workUntil, if set, is the work at which no more objects may be read.
	workUntil int64
}

// walk sets update. The moves of one push must come in order.
func (h *history) walk(ctx context.Context, m move) error {
	if h.update = nil; h.judged == nil {
		h.judged, h.oldID = map[object.ID]bool{}, m.from
	}
	u := &rules.Update{Objects: h, Merged: m.isMerged, Clean: &h.push.clean, SignedByQueue: h.signedByQueue}
	tip, content, err := h.peelTo(ctx, m.to)
	if err != nil {
		return err
	}
	if content.Type != object.TypeCommit {
		u.Added = append(u.Added, rules.Added{ID: content.Target, Type: content.Type})
	}
	var edges []*node
	isLinear := true
	err = h.descend(ctx, m.to, h.judged, func(n *node) (bool, error) {
		known, err := h.isKnown(ctx, n)
		if known {
			edges = append(edges, n)
		}
		return known, err
	}, func(n *node) error {
		if n.Type != object.TypeCommit && n.Type != object.TypeTag {
			return nil
		}
		added := rules.Added{ID: n.ID, Type: n.Type, Tree: n.Tree}
		if len(n.Landed) > 0 {
			added.CopyOf = n.Landed[0]
		}
		for _, id := range n.Parents {
			added.ParentTrees = append(added.ParentTrees, h.nodes.get(id).Tree)
		}
		u.Added, isLinear = append(u.Added, added), isLinear && len(n.Parents) <= 1
		return h.charge(ctx, addedBytes+object.MaxIDBytes*len(n.Parents))
	})
	// If commits follow one another from the old tip, or from nothing, each path that differs has changed in one of them.
	continues := isLinear && (m.from.IsZero() || len(edges) == 1 && edges[0].ID == m.from)
	seesPaths := len(m.rules.Of(rules.Paths, rules.Service)) > 0
	if err == nil && tip != nil && seesPaths && !m.toMerge && !continues {
		u.Tip, u.Tree = tip.ID, tip.Tree
		u.Before, err = h.treesBefore(ctx, m.from, tip)
	}
	if err == nil {
		h.update = u
	}
	return err
}

func (h *history) signedByQueue(commit []byte) bool {
	return objectdb.SignedByQueue(h.push.Repo, commit)
}

// peelTo follows tags. It returns the commit at which they end, if they do, and what they end at.
func (h *history) peelTo(ctx context.Context, id object.ID) (commit *node, end object.Tag, _ error) {
	n, err := h.node(ctx, id)
	if err != nil {
		return nil, end, err
	}
	end = object.Tag{Type: n.Type, Target: id}
	for err == nil && end.Type == object.TypeTag {
		end, err = h.tag(ctx, end.Target)
	}
	if err == nil && end.Type == object.TypeCommit {
		commit, err = h.node(ctx, end.Target)
	}
	return commit, end, err
}

// descend visits each root that tip reaches, parents first. It goes no further at those that are seen, or at which it stops.
func (h *history) descend(
	ctx context.Context, tip object.ID, seen map[object.ID]bool, stops func(*node) (bool, error), visit func(*node) error,
) error {
	type frame struct {
		*node
		next int
	}
	var stack []frame
	unsent := 0
	enter := func(id object.ID) error {
		if seen[id] {
			return nil
		}
		n, err := h.node(ctx, id)
		if err = cmp.Or(err, h.checkAllowance(ctx)); err != nil {
			return err
		}
		if stop, err := stops(n); stop || err != nil {
			return err
		}
		if _, sent := h.push.incoming.find(id); !sent {
			if unsent++; unsent > maxUnsentCommits {
				return errLongHistory
			}
		}
		seen[id], stack = true, append(stack, frame{node: n})
		return nil
	}
	err := enter(tip)
	for len(stack) > 0 && err == nil {
		if top := &stack[len(stack)-1]; top.next < len(top.Parents) {
			top.next++
			err = enter(top.Parents[top.next-1])
		} else {
			stack = stack[:len(stack)-1]
			err = visit(top.node)
		}
	}
	return err
}

// isKnown reports whether the ref or trunk has a root.
func (h *history) isKnown(ctx context.Context, n *node) (bool, error) {
	if n.ID == h.oldID {
		return true, nil
	}
	if n.on == nil {
		return false, nil
	}
	if h.old == nil && !h.oldID.IsZero() {
		old, err := h.node(ctx, h.oldID)
		if h.old = (&objectdb.Root{}); err == nil {
			h.old = old.stored()
		} else if !errors.Is(err, line.ErrLost) { // A force-push is the way off a lost pack.
			return false, err
		}
	}
	if known, err := reaches(ctx, h.old, n); known || err != nil && !errors.Is(err, line.ErrLost) {
		return known, err
	}
	return h.isOnTrunk(ctx, n)
}

func (h *history) isOnTrunk(ctx context.Context, n *node) (_ bool, err error) {
	if n.on == nil || !h.readsTrunk {
		return false, nil
	}
	if h.trunk == nil {
		var roots []objectdb.Root
		if h.trunkRecord == nil {
			h.trunkRecord, err = h.readTrunk(ctx)
		}
		if err == nil && h.trunkRecord.Exists() {
			roots, err = h.lastOfTrunk(ctx)
		}
		if err != nil {
			return false, err
		}
		h.trunk = append([]objectdb.Root{}, roots...) // It is nil only until it is known.
	}
	for _, root := range h.trunk {
		if has, err := reaches(ctx, &root, n); has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// lastOfTrunk returns trunk's tip. If that is lost, it returns the last root before the loss. If trunk's own line has none, it does so for
// what the tip covers of each base. Those excuse no more than the tip would.
func (h *history) lastOfTrunk(ctx context.Context) (roots []objectdb.Root, _ error) {
	own := h.trunkRecord.Line
	root, err := h.reader.TipRoot(ctx, h.trunkRecord)
	if !errors.Is(err, line.ErrLost) || len(own.FirstLost()) == 0 {
		return []objectdb.Root{root}, err
	}
	if last := lastBeforeLoss(own, own.Len()); last > 0 {
		root, err := h.reader.Open(own).Root(ctx, last)
		return []objectdb.Root{root}, err
	}
	for _, base := range own.Bases {
		base.Position = base.Covered
		if base.Covered == 0 {
			continue
		}
		open, err := h.reader.OpenBase(ctx, base)
		if errors.Is(err, line.ErrLost) {
			continue
		} else if err != nil {
			return nil, err
		}
		if last := lastBeforeLoss(open.Line, base.Covered); last > 0 {
			if root, err = open.Root(ctx, last); err != nil {
				return nil, err
			}
			roots = append(roots, root)
		}
	}
	return roots, nil
}

func lastBeforeLoss(l *line.Line, upTo line.Position) line.Position {
	if lost := l.FirstLost(); len(lost) > 0 {
		return min(upTo, lost[0].After)
	}
	return upTo
}

// readTrunk returns a record by which an update may be accepted. If trunk only grows, an old one excuses no more than the truth
// would. Otherwise it may have commits that were since forced away, so the update fails while trunk's shard is silent.
func (h *history) readTrunk(ctx context.Context) (*refdb.Record, error) {
	repo, db := h.push.Repo, h.push.store.RefDB
	if h.onlyLogs || repo.TrunkOnlyGrows() {
		recent, err := db.RecentTrunk(ctx, repo)
		if err != nil || h.onlyLogs || !refdb.HasMark(recent.Options, MirrorMark) { // A mirror may force even a protected trunk.
			return recent, err
		}
	}
	return db.Read(ctx, repo.ID, repo.Trunk)
}

func (n *node) stored() *objectdb.Root { return &objectdb.Root{Root: n.Root, Line: n.on} }

// reaches reports whether a stored root is in the history of a tip, which may be nil or empty.
func reaches(ctx context.Context, tip *objectdb.Root, n *node) (bool, error) {
	if tip == nil || tip.Line == nil {
		return false, nil
	}
	if tip.Covers.Includes(n.stored().Mark()) {
		return true, nil
	}
	return tip.Reaches(ctx, *n.stored())
}

// treesBefore returns the trees from which a new tip may take a path: the old tip's, and that of the newest commit of trunk that
// the new tip reaches. So to merge trunk changes nothing, and to merge an old commit for its version of a file does.
func (h *history) treesBefore(ctx context.Context, from object.ID, tip *node) (trees []object.ID, _ error) {
	if !from.IsZero() {
		old, _, err := h.peelTo(ctx, from)
		if old != nil && err == nil {
			trees = append(trees, old.Tree)
		} else if err != nil && !errors.Is(err, line.ErrLost) {
			return nil, err
		}
	}
	if !h.readsTrunk {
		return trees, nil
	}
	bases, err := h.mergeBases(ctx, tip)
	if errors.Is(err, errLongHistory) && len(trees) > 0 {
		return trees, nil
	}
	for _, base := range bases {
		trees = append(trees, base.Tree)
	}
	return trees, err
}

// mergeBases is "git merge-base --all TIP TRUNK".
func (h *history) mergeBases(ctx context.Context, tip *node) (bases []*node, _ error) {
	err := h.descend(ctx, tip.ID, map[object.ID]bool{}, func(n *node) (bool, error) {
		onTrunk, err := h.isOnTrunk(ctx, n)
		if !onTrunk || err != nil {
			return false, err
		}
		for _, base := range bases {
			if isOlder, err := reaches(ctx, base.stored(), n); isOlder || err != nil {
				return true, err
			}
		}
		bases = append(slices.DeleteFunc(bases, func(base *node) bool {
			isOlder, failure := reaches(ctx, n.stored(), base)
			err = cmp.Or(err, failure)
			return isOlder
		}), n)
		return true, err
	}, func(*node) error { return nil })
	return bases, err
}

// Hold implements rules.Objects.
func (h *history) Hold(ctx context.Context, id object.ID) ([]byte, error) {
	if err := h.checkAllowance(ctx); err != nil {
		return nil, err
	}
	return h.hold(ctx, id)
}

func (h *history) checkAllowance(ctx context.Context) error {
	if h.workUntil > 0 && budget.Worked(ctx) > h.workUntil {
		return errLongJudgement
	}
	return nil
}

// Size implements rules.Objects.
func (h *history) Size(ctx context.Context, id object.ID) (int64, error) {
	if e, sent := h.push.incoming.find(id); sent {
		return e.Size, nil
	}
	if o, ok := h.reader.Cached(id); ok {
		return int64(len(o.Data)), nil
	}
	e, found, err := h.findEntry(ctx, id)
	if !found {
		return 0, missing(id, err)
	}
	return e.Size, nil
}
