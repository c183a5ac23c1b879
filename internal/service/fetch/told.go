package fetch

import (
	"context"
	"crypto/sha256"
	"regexp"
	"slices"
	"time"

	"coppice.dev/coppice/internal/cluster/clock"
	"coppice.dev/coppice/internal/git/object"
	"coppice.dev/coppice/internal/git/protocol"
	"coppice.dev/coppice/internal/repo/objectdb"
	"coppice.dev/coppice/internal/store/index"
	"coppice.dev/coppice/internal/support/wire"
)

// In version 0 a client is told its new boundary first, and is sent its pack some rounds later. Some boundaries depend
// on what the refs reach, and may be drawn elsewhere by then. The client would go by the first, check only the refs
// that it fetched, and be left with commits whose parents never came. So the pack is refused if the boundary has moved.
//
// Over HTTP each round is a request of its own, to any node, and nothing in it says which answer it follows. So the
// first leaves a note of its boundary in the index, under a hash of all that every round repeats. A later round goes on
// only if no note names another boundary, and then renews the note. Where like requests were told different
// boundaries, none can be shown to be safe, and all are refused. A note must outlast even its fetch's last round, since
// a request is sent again if its connection dies before any answer. And a client may stand still for any time, so the
// note of a boundary that could break its clone never expires.

// toldTTL is how long any other note waits for its fetch's next round.
const toldTTL = 10 * time.Minute

var (
	errBoundaryMoved = refuse("a ref has moved the shallow boundary since this fetch, or one like it, began; " +
		"run the command with protocol.version=2")
	errBoundaryForgotten = refuse("the server no longer knows which shallow boundary this fetch was told; run the command again")
)

// stockAgent matches Git itself, which always asks for its boundary first. Some libraries ask for their pack at once.
var stockAgent = regexp.MustCompile(`^git/\d`)

// dependsOnRefs reports whether the same request can be given another boundary later.
func dependsOnRefs(args *protocol.FetchRequest) bool {
	return len(args.DeepenNot) > 0 || len(args.Shallows) > 0 && (args.DeepenRelative || args.Depth == protocol.InfiniteDepth)
}

// digest does not depend on the order in which the commits were found.
func (b *boundary) digest() string {
	var w wire.Writer
	for _, roots := range [][]objectdb.Root{b.added, b.lifted} {
		ids := make([]object.ID, len(roots))
		for i, root := range roots {
			ids[i] = root.ID
		}
		slices.SortFunc(ids, object.ID.Compare)
		writeIDs(&w, slices.Compact(ids))
	}
	return hashOf(w)
}

func (s *session) toldKey() index.Key {
	var w wire.Writer
	for _, text := range slices.Concat([]string{s.Caller.Credential, s.Caller.User}, s.Args.DeepenNot) {
		w.Text(text)
	}
	w.Len(s.Args.Depth)
	w.Int(s.Args.DeepenSince)
	writeIDs(&w, s.Args.Wants)
	writeIDs(&w, s.Args.Shallows)
	return index.Key{Kind: index.KindBoundary, Repo: s.Repo.ID, Name: hashOf(w)}
}

func writeIDs(w *wire.Writer, ids []object.ID) {
	w.Len(len(ids))
	for i := range ids {
		w.Fixed(ids[i][:])
	}
}

func hashOf(data []byte) string {
	sum := sha256.Sum256(data)
	return string(sum[:])
}

// tellBoundary answers a request that has no haves yet.
func (n *negotiation) tellBoundary(ctx context.Context, s *session) error {
	if n.boundaryDue && dependsOnRefs(s.Args) {
		n.told = s.boundary.digest()
		if n.stateless {
			note, needed, err := s.boundaryNote(ctx)
			if needed {
				err = s.leaveBoundaryNote(ctx, note)
			}
			if err != nil {
				return err
			}
		}
	}
	n.writeBoundary(s)
	return nil
}

// leaveBoundaryNote charges the caller's quota, since each different request has a key of its own.
func (s *session) leaveBoundaryNote(ctx context.Context, note index.Entry) error {
	if err := s.fetcher.toll.Pay(ctx, s.Quota, note); err != nil {
		return refuse("%v, or run the command with protocol.version=2", err)
	}
	return s.reader.Index.Put(ctx, note)
}

// checkBoundary fails unless the session's boundary is the one that the client was told.
func (n *negotiation) checkBoundary(ctx context.Context, s *session) error {
	switch {
	case !s.Args.Deepens() || !dependsOnRefs(s.Args):
		return nil
	case n.stateless:
		return s.checkNotes(ctx)
	case n.told != s.boundary.digest():
		return errBoundaryMoved
	}
	return nil
}

// boundaryNote returns the note of the session's boundary. What the wants reach never changes, so a commit that is
// lifted for their sake is lifted by every like request. If that goes for all of the client's, no note is needed.
func (s *session) boundaryNote(ctx context.Context) (note index.Entry, needed bool, _ error) {
	note = index.Entry{Key: s.toldKey(), Member: s.boundary.digest(), Stamp: clock.Now()}
	tips, err := s.wantedCommits(ctx)
	if err != nil {
		return note, false, err
	}
	excludes := len(s.Args.DeepenNot) > 0
	if excludes && len(s.boundary.lifted) > 0 {
		return note, true, nil
	}
	if all, err := newAncestry(tips, nil).reachesAll(ctx, s.boundary.lifted); !all {
		return note, err == nil, err
	}
	note.TTL = toldTTL
	return note, excludes || len(s.boundary.lifted) < len(s.boundary.before), nil
}

func (s *session) checkNotes(ctx context.Context) error {
	note, needed, err := s.boundaryNote(ctx)
	if !needed {
		return err
	}
	notes, err := s.reader.Index.Get(ctx, note.Key, 2)
	agent, _ := s.Args.Capabilities.Value("agent")
	switch {
	case err != nil:
		return err
	case len(notes) == 0 && stockAgent.MatchString(agent):
		return errBoundaryForgotten
	case len(notes) == 0:
		return nil
	case len(notes) > 1 || notes[0].Member != note.Member:
		return errBoundaryMoved
	}
	return s.reader.Index.Put(ctx, note)
}
