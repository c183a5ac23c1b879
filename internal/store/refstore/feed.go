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
// slots they were in. So it keeps its history for each consumer, for as long as it has room to spare.
type Consumer struct {
	// Name is part of the stored format. A new one begins with a shard's whole history, or else with word that it has missed that.
	Name string
	// Take is called for one batch of a shard at a time, and for several shards at once.
	Take func(context.Context, Batch) error
}

// Batch is the next part of one shard's feed.
type Batch struct {
	// Changes are those of some whole swaps, but for the keys that serve listings. They have no Cursor.
	Changes []Change
	// Missed are the slots of which some changes will never be offered.
	Missed []cluster.Slot
	// Policy is at least the shard's policy watermark at the last of the changes. A consumer that goes by the catalog
	// needs that revision of it.
	Policy int64
	// Backlog takes work that may end after Take has returned. It may be nil.
	Backlog *Backlog
}

// Feed is what any node may ask about a Consumer.
type Feed interface {
	// AwaitConsumer returns once a consumer has taken every swap that was acknowledged before the call, or word that it has
	// missed it. If any shard is silent, or the consumer refuses its batches for some seconds, it fails with ErrUnavailable.
	AwaitConsumer(ctx context.Context, name string) error
}
