package shards

import (
	"coppice.dev/coppice/internal/cluster"
)

const RelayMethod = methodRelay

var RelayThreshold = minRelayedGateways

func WaitingReads(c *Client, id cluster.ShardID) int { return c.shard(id).reads.Backlog() }

func PicksRelay(c *Client, id cluster.ShardID) bool {
	s := c.shard(id)
	return s.pickRelay(s.currentRelays()) >= 0
}
