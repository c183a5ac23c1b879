package fetch

import (
	"context"
	"slices"

	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
)

// In version 0 a client is told its new boundary first, and is sent its pack some rounds later. The boundaries of
// --unshallow and --shallow-exclude depend on refs, which may move meanwhile. A client that was told to unshallow a commit,
// and is then not sent its parents, is broken: Git checks only the refs that it fetched.
//
// Over SSH the server remembers what it told, and refuses the pack if the boundary has moved. Over HTTP each round is a
// request of its own, to any node. So an answer without a pack unshallows only what every later round will too.

var (
	errBoundaryMoved = refuse("a ref has moved the shallow boundary since this fetch began; run the command again")

	errUnshallowInV0 = refuse("protocol version 0 over HTTP cannot safely unshallow a branch that is not being fetched; " +
		"use protocol.version=2 or SSH, or fetch with a large depth")
	errExcludeInV0 = refuse("protocol version 0 over HTTP cannot safely deepen a clone with --shallow-exclude; " +
		"use protocol.version=2 or SSH")
)

// checkBoundary fails if the client could be left going by another boundary than that of its pack.
func (n *negotiation) checkBoundary(ctx context.Context, s *session, packFollows bool) error {
	switch {
	case !s.Args.Deepens():
	case n.told != nil && !n.told.equals(s.boundary):
		return errBoundaryMoved
	case !n.stateless || packFollows || len(s.boundary.lifted) == 0:
	case len(s.Args.DeepenNot) > 0:
		return errExcludeInV0
	case s.Args.Depth == protocol.InfiniteDepth:
		return s.liftOnlyWanted(ctx)
	}
	return nil
}

// liftOnlyWanted leaves shallow the commits that the wants do not reach. It fails if some ref may reach one.
func (s *session) liftOnlyWanted(ctx context.Context) error {
	tips, err := s.wantedCommits(ctx)
	if err != nil {
		return err
	}
	history := newAncestry(tips, nil)
	var wanted, others []objectdb.Root
	for _, root := range s.boundary.lifted {
		if reached, err := history.reaches(ctx, root); err != nil {
			return err
		} else if reached {
			wanted = append(wanted, root)
		} else {
			others = append(others, root)
		}
	}
	live, err := s.findCommits(ctx, sortedIDs(others), func(root objectdb.Root) (bool, error) {
		pinned, err := s.isPinned(ctx, root.Line)
		return !pinned || root.Line.Shared(), err
	})
	if err == nil && len(live) > 0 {
		return errUnshallowInV0
	}
	s.boundary.lifted = wanted
	return err
}

// equals does not depend on the order in which the commits were found.
func (b *boundary) equals(other *boundary) bool {
	return b == other || sameRoots(b.added, other.added) && sameRoots(b.lifted, other.lifted)
}

func sameRoots(a, b []objectdb.Root) bool { return slices.Equal(sortedIDs(a), sortedIDs(b)) }

func sortedIDs(roots []objectdb.Root) []object.ID {
	ids := make([]object.ID, len(roots))
	for i, root := range roots {
		ids[i] = root.ID
	}
	slices.SortFunc(ids, object.ID.Compare)
	return slices.Compact(ids)
}
