// Package proto is what the clients and the replicas of a shard must agree on: the calls and their messages, the
// keys and values as etcd stores them, and the slot table. It does no I/O.
//
// Start with Table, which says which slots a shard owns, and with the list of calls in methods.go. A message's
// Fields method is its schema, for both encoding and decoding. format.go and the stored form in table.go are on
// disk, so they must not change.
package proto
