// Package shardtest runs real shards in one process, on real sockets, for tests. Cluster can cut nodes off and
// meddle with calls, and Load checks that what concurrent clients saw meanwhile is linearizable.
package shardtest
