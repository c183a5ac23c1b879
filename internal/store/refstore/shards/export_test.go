package shards

import (
	"coppice.dev/coppice/internal/cluster"
)

// These are for the package's external tests, which are external because package shardtest imports this one.

const RelayMethod = methodRelay

var RelayThreshold = minRelayedGateways

func WaitingReads(c *Client, id cluster.ShardID) int { return c.shard(id).reads.Backlog() }

func PicksRelay(c *Client, id cluster.ShardID) bool {
	return len(c.shard(id).pickRelays()) > 0
}

var ServeRelay = (*Client).serveRelay
