// Package shards is the refstore.Store of a real cluster: a Client on every node, and a Server in
// front of the etcd members that a node hosts.
//
// Any member of a shard may answer any call, so no answer depends on knowing who leads. A read is believed
// only on proof that the member has all that a quorum has acknowledged (I4): see replica_barrier.go. A swap
// is planned from the member's own copy, and the log applies it only if all that it was planned from
// is unchanged (I3). Clients prefer the leader, because it is the fastest and because writers to one
// key then queue in one place.
//
// Each shard keeps a table of the slots that it owns, with their floors. Every read, scan and write
// sees the table and its keys at one revision. The cluster's State only says whom to ask first.
//
// The files are in three groups: what both sides share (format, table, move, recovery, messages), the
// client (client*.go), and what runs beside each etcd member (replica*.go).
package shards
