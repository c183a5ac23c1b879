// Package shards is the refstore.Store of a real cluster. Keys hash to slots, each slot is owned by one shard, and
// each shard is an etcd group.
//
// This package is the client, which runs on every node. It routes each key to the shard that owns its slot, and
// follows redirects while slots migrate. It batches concurrent reads (read.go), and does scatter-gather over all
// the shards for listings (gather.go). In a large cluster other gateways do those for it (relay.go, aggregate.go).
// Merges into sets share calls too (merge.go). Its routes and caches only save work: every answer comes from, or is
// validated by, the slot's owner, after the call began (I4).
//
// The other parts are in the folders below this one, and each imports only from those before it:
//
//	proto      messages, stored formats and the slot table
//	conn       finding a member of a shard that can answer, and confirming its term
//	watch      following the shards' logs
//	balance    choosing which slots to migrate
//	replica    the server: reads, swaps, migration and recovery on one etcd member
//	shardtest  real shards and a faulty network, for tests
package shards
