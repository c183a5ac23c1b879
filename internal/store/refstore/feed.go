package refstore

import (
	"context"

	"coppice.dev/coppice/internal/cluster"
)

// A Consumer follows the feed of every shard: the changes that its swaps make, in the order of its log.
//
// Each shard keeps a durable cursor under the consumer's name, which advances only when Take returns nil, and any work that it
// left in the Backlog is done. So a change is
// offered at least once, and first after every earlier change of its key, even if the key's slot has moved between the two.
// A new leader may offer again what was taken in the last moments. Versions tell those repeats apart.
//
// A shard waits for no consumer. If it has dropped changes that one has yet to take, or a recovery has undone some, it says which
// slots they were in, and rescans those.
type Consumer struct {
	// Name is part of the stored format. A new one begins with a shard's whole history, or else with a rescan.
	Name string
	// Take is called for one batch of a shard at a time, and for several shards at once.
	Take func(context.Context, Batch) error
	// Scatters says that a batch costs a call to nearly every node. A large cluster offers fewer of those, unless someone waits.
	Scatters bool
	// NeedsHistory says that no rescan makes up for missed changes. A shard keeps them for it, for as long as it has room to spare.
	NeedsHistory bool
}

// Batch is the next part of one shard's feed.
type Batch struct {
	// Changes are those of some whole swaps. They have no Cursor.
	Changes []Change
	// Missed are the slots whose rescan begins with this batch. No rescan shows a deletion.
	Missed []cluster.Slot
	// Rescanned are some entries as the changes so far have left them. Later changes do not wait for the rescan to end.
	Rescanned []Entry
	// Policy is at least the shard's policy watermark at the last of the changes. A consumer that goes by the catalog
	// needs that revision of it.
	Policy int64
	// Backlog takes work that may end after Take has returned. It may be nil.
	Backlog *Backlog
}

// Feed is what any node may ask about a Consumer.
type Feed interface {
	// AwaitConsumer returns once a consumer has taken every swap that was acknowledged before the call, or a whole rescan in
	// its place. If any shard is silent, or the consumer refuses its batches for some seconds, it fails with ErrUnavailable.
	// That may be an *OwedError.
	AwaitConsumer(ctx context.Context, name string) error

	// Rescan has a consumer offered every entry again, as if it had missed them all. It does not wait for that.
	Rescan(ctx context.Context, name string) error
}
