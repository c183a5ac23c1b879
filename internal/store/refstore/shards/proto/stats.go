package proto

import (
	"coppice.dev/coppice/internal/cluster"
	"coppice.dev/coppice/internal/cluster/message"
)

// Stats describes a shard, as one member that has a quorum sees it.
type Stats struct {
	Leader cluster.NodeID `json:"leader"`
	// Slots is the number that it owns, and Arriving the number on their way to it.
	Slots    int `json:"slots"`
	Arriving int `json:"arriving"`
	// Keys counts ref records, directory markers and pins. In a large shard the count may be a minute old.
	Keys     int   `json:"keys"`
	Revision int64 `json:"revision"`
	// UsedBytes is the part of the database in use, history included.
	UsedBytes  int64 `json:"used_bytes"`
	FileBytes  int64 `json:"file_bytes"`
	QuotaBytes int64 `json:"quota_bytes"`
	// Full shards take no new refs.
	Full bool `json:"full"`
}

// Fields is the message's schema.
func (s *Stats) Fields(c *message.Codec) {
	message.Int(c, 1, &s.Leader)
	message.Int(c, 2, &s.Slots)
	message.Int(c, 3, &s.Arriving)
	message.Int(c, 4, &s.Keys)
	message.Int(c, 5, &s.Revision)
	message.Int(c, 6, &s.UsedBytes)
	message.Int(c, 7, &s.FileBytes)
	message.Int(c, 8, &s.QuotaBytes)
	message.Bool(c, 9, &s.Full)
}
