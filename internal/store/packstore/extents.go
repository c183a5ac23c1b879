package packstore

// A large pack on the nodes is stored as extents: consecutive pieces, each of which has a name, checksums and nodes of its
// own. So no disk needs room for the whole, and a merge can name its inputs' extents where it would have copied them:
//
//	inputs   [ blobs ][ blobs ][ structure ][ index ]     [ blobs ][ structure ][ index ]
//	             a        b          c          d             e          f          g
//	merged       a  b  e  c  f  h                         only the index, h, is written
//
// Two packs may therefore name one extent. Store.Delete leaves extents alone, and a scan deletes those that no
// record names (I5).

import (
	"context"
	"errors"
	"slices"

	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/support/limit"
	"coppice.dev/coppice/internal/support/panics"
)

// These bound the size at which an extent ends.
var (
	MinExtentBytes = limit.Of[int64](4<<20, 4<<10)
	MaxExtentBytes = limit.Of[int64](1<<30, 4<<20)
)

const (
	// An extent ends at one part in extentsPerLine of its line so far. So a short line is still fine enough to spread
	// evenly, and the record of a long one lists only some hundreds.
	extentsPerLine = 32
	// A merge copies an extent that is under one part in crumbsPerExtent of that, to join it with its neighbours.
	crumbsPerExtent = 8
	// extentsReadAtOnce bounds the calls of one read.
	extentsReadAtOnce = 16
)

// Parts yields what is stored of a pack: its extents, or else itself.
func (at Location) Parts(yield func(Location) bool) {
	if at.Extents == nil {
		yield(at)
	}
	for _, x := range at.Extents {
		if !x.isHole() && !yield(x) {
			return
		}
	}
}

// A hole is an extent that has been given up, since no one will use its bytes. It has no nonce, and reads as zeros.
func (at Location) isHole() bool { return at.Name.Nonce == Name{}.Nonce }

// Punch returns a pack with a hole for each extent that lies wholly within a range. If that makes any, the pack has a new
// name, so that no cache gives the zeros to a reader of the old one.
func (at Location) Punch(from, to int64) Location {
	punched, end := at, int64(0)
	punched.Extents = slices.Clone(at.Extents)
	for i, x := range at.Extents {
		end += x.Size
		if within := from <= end-x.Size && end <= to; within && !x.isHole() {
			punched.Name, punched.Extents[i] = at.Name.Next(), Location{Name: Name{Repo: x.Name.Repo, Slot: x.Name.Slot}, Size: x.Size}
		}
	}
	return punched
}

// Holders returns the nodes that have any part of a pack.
func (at Location) Holders(state *cluster.State) []cluster.NodeID {
	var all Location
	for part := range at.Resolve(state).Parts {
		all = all.With(part.Nodes)
	}
	return all.Nodes
}

// Equal reports whether two locations have the same pack in the same places.
func (at Location) Equal(other Location) bool {
	return at.Name == other.Name && slices.Equal(at.Nodes, other.Nodes) && slices.EqualFunc(at.Extents, other.Extents, Location.Equal)
}

// ReadExtents is how a Store reads the blocks of a pack that has extents. Those begin at any byte, so their own blocks
// need not line up with the pack's.
func ReadExtents(ctx context.Context, store Store, at Location, first int64, count int) ([][]byte, error) {
	start, end, err := at.Span(first, count)
	if err != nil {
		return nil, err
	}
	data := make([]byte, end-start)
	var reads panics.Group
	reads.SetLimit(extentsReadAtOnce)
	for _, x := range at.Extents {
		if from, to := max(start, 0), min(end, x.Size); from < to && !x.isHole() {
			into := data[from-start : to-start]
			reads.Go(func() error { return readRange(ctx, store, x, from, into) })
		}
		start, end = start-x.Size, end-x.Size
	}
	err = reads.Wait()
	if failure, is := errors.AsType[*NoCopyError](err); is {
		return nil, &NoCopyError{Name: at.Name, Cause: failure.Cause}
	} else if err != nil {
		return nil, err
	}
	return Split(data), nil
}

func readRange(ctx context.Context, store Store, at Location, from int64, into []byte) error {
	first, last := from/BlockBytes, (from+int64(len(into))-1)/BlockBytes
	blocks, err := store.ReadBlocks(ctx, at, first, int(last-first+1))
	if err != nil {
		return err
	}
	for _, block := range blocks {
		n := copy(into, block[from%BlockBytes:])
		into, from = into[n:], from+int64(n)
	}
	return nil
}
