// Package packstore is a blob store for immutable packs. A pack that was committed is on a write quorum of disks
// or in the bucket (I2), and a read returns verified bytes or an error. Contents are opaque here; package pack gives
// them meaning. There is no directory of packs: a writer gets a Location, and whoever keeps that can read the pack.
//
// Store is the contract, and package storetest checks it. A running node stacks these:
//
//	Cache              blocks in memory and on the local disk; Sequential and Uncached are views of it
//	  relay.Store      reads trunk's blocks through other gateways' caches, in a large cluster
//	    Tiered         writes to the nodes, and reads from wherever the Location says
//	      nodes.Client replicas on the disks of pack nodes
//	      s3.Bucket    aged packs, if the cluster has a bucket
package packstore

import (
	"context"
	"errors"
	"io"

	"coppice.dev/coppice/internal/cluster"
)

// SmallBytes is the size of the largest small pack. A disk that is nearly full takes only those.
const SmallBytes = 1 << 20

// BlockBytes is the unit of checksums, reads and caching.
const BlockBytes = 32 << 10

// ErrGone means that no copy of a pack could be read, and that most of the places that should hold
// one answered that they do not. A reader that meets it has outlasted the grace period, and plans
// again from fresh records.
var ErrGone = errors.New("pack no longer exists")

// ErrDamaged means that a copy of a pack failed its checksums.
var ErrDamaged = errors.New("copy of pack is damaged")

// NoCopyError is a read that failed with no place left to ask. If a record still names the pack after that,
// it is lost.
type NoCopyError struct {
	Name Name
	// Cause wraps ErrGone, ErrDamaged or ErrUnavailable.
	Cause error
}

func (e *NoCopyError) Error() string { return e.Cause.Error() }
func (e *NoCopyError) Unwrap() error { return e.Cause }

// NoCopy reports whether err is a NoCopyError.
func NoCopy(err error) bool {
	_, is := errors.AsType[*NoCopyError](err)
	return is
}

// ErrUnavailable means that too few of the places that keep packs are working. Trying later may help.
var ErrUnavailable = errors.New("pack storage is unavailable")

// ErrUnavailable comes with one of these when the cause is something that a user can be told.
var (
	ErrFull   = errors.New("disks are nearly full; add space or pack nodes")
	ErrBucket = errors.New("the bucket failed")
	// ErrWithheld is how some engines answer for an object that has rotted, and also for one whose disks are down.
	ErrWithheld = errors.New("it gives out other objects; if this one does not come back, `coppice mend` replaces it")
)

// Location is all that is needed to read a pack.
type Location struct {
	Name Name
	Size int64
	// Nodes were each sent a copy, and a write quorum of them confirmed it. They may be TheShard.
	Nodes []cluster.NodeID
	// Extents take the place of Nodes if the pack is stored in pieces. With neither, it is in the bucket.
	Extents []Location `json:",omitempty"`
}

// Store is somewhere to keep packs.
type Store interface {
	// Create begins a pack. The Writer holds a bounded amount of it in memory.
	Create(ctx context.Context, name Name) Writer

	// ReadBlocks returns count blocks of a pack, from block number first; the pack's last block may
	// be short. The caller must not change them.
	ReadBlocks(ctx context.Context, at Location, first int64, count int) ([][]byte, error)

	// Delete removes every copy that it can reach, but none of a pack's Extents. A pack that is not there is no error.
	Delete(ctx context.Context, packs ...Location) error
}

// Writer receives the bytes of one pack.
type Writer interface {
	io.Writer
	// Commit returns once the pack is durable.
	Commit() (Location, error)
	// Abort gives up. It does nothing after Commit.
	Abort()
}

// sideloader is a Writer that can leave the storing of its pack to the pack's shard.
type sideloader interface{ Sideload() (Location, []byte) }

// Sideload stands in for Commit, if the pack can travel with the swap that names it. It stores nothing, and returns where
// the pack will then be, and its bytes with their checksums. Otherwise those are nil. Commit may still follow either way.
func Sideload(w Writer) (_ Location, checksummed []byte) {
	if a, ok := w.(sideloader); ok {
		return a.Sideload()
	}
	return Location{}, nil
}
