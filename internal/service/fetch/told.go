package fetch

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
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
// first leaves a note of its boundary in the index, under a hash of all that every round repeats. The last takes one
// note away, and gets its pack only if no note names another boundary. Where like requests were told different
// boundaries, none can be shown to be safe, and all are refused until the notes expire.
//
// A request is sent again if its connection dies before any answer. So a note that is taken leaves a stub, and a last
// request that finds no note goes by the stubs.

// toldTTL is how long a note of a boundary waits for its fetch's last round.
const toldTTL = 10 * time.Minute

var (
	errBoundaryMoved = refuse("a ref changed during the fetch, which moved the shallow boundary; " +
		"run the same command again, or run it with protocol.version=2")
	errBoundariesDiffer = refuse("a ref has moved the shallow boundary since a fetch like this one began; "+
		"run the command with protocol.version=2, or again in %.0f minutes", toldTTL.Minutes())
)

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
			note := index.Entry{Key: s.toldKey(), Member: rand.Text(), Value: []byte(n.told), Stamp: clock.Now(), TTL: toldTTL}
			if err := s.reader.Index.Put(ctx, note); err != nil {
				return err
			}
		}
	}
	n.writeBoundary(s)
	return nil
}

// checkBoundary fails unless the pack is about to be planned for the boundary that the client was told.
func (n *negotiation) checkBoundary(ctx context.Context, s *session) (err error) {
	if !s.Args.Deepens() || !dependsOnRefs(s.Args) {
		return nil
	}
	if n.stateless && n.told == "" {
		n.told, err = s.takeNote(ctx)
	}
	if err == nil && n.told != "" && n.told != s.boundary.digest() {
		return errBoundaryMoved
	}
	return err
}

// takeNote returns the digest of the boundary that the client was told. There is none if it asks for its pack at once.
func (s *session) takeNote(ctx context.Context) (string, error) {
	notes, err := s.reader.Index.Get(ctx, s.toldKey(), index.MaxMembers)
	if err != nil || len(notes) == 0 {
		return "", err
	}
	if untaken := slices.DeleteFunc(slices.Clone(notes), isStub); len(untaken) > 0 {
		notes = untaken
	}
	oldest := notes[len(notes)-1]
	told := string(oldest.Value)
	if slices.ContainsFunc(notes, func(note index.Entry) bool { return string(note.Value) != told }) {
		return "", errBoundariesDiffer
	}
	if isStub(oldest) {
		return told, nil
	}
	removal := index.Entry{Key: oldest.Key, Member: oldest.Member, Stamp: oldest.Stamp.Add(time.Millisecond), TTL: toldTTL, Removed: true}
	stub := index.Entry{Key: oldest.Key, Member: told, Value: oldest.Value, Stamp: clock.Now(), TTL: toldTTL}
	return told, s.reader.Index.Put(ctx, stub, removal)
}

// isStub reports whether an entry is what taken notes have left. It is named by its boundary, so like notes share one.
func isStub(note index.Entry) bool { return note.Member == string(note.Value) }
