package proto

import "coppice.dev/coppice/internal/cluster/message"

// FeedRequest is about one consumer of a shard's feed.
type FeedRequest struct {
	Consumer string
	// Rev, if set, asks only that the consumer have passed a revision, and asks about slots that have left as well.
	Rev int64
	// AsOf, if set, is the Rev of an earlier answer that was Behind. Later swaps are not waited for.
	AsOf int64
	// Forwarded says that a follower has passed the request on, so that no other does.
	Forwarded bool
}

// Fields is the message's schema.
func (q *FeedRequest) Fields(c *message.Codec) {
	message.Text(c, 1, &q.Consumer)
	message.Int(c, 2, &q.Rev)
	message.Int(c, 3, &q.AsOf)
	message.Bool(c, 4, &q.Forwarded)
}

// CursorKey holds how far a consumer has got.
func CursorKey(consumer string) []byte { return []byte("c/cursor/" + consumer) }
