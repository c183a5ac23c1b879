// Package replica is the server side of a shard: it answers the calls of package proto from one member of the
// shard's etcd group.
//
// Any member may answer any call, so no answer depends on knowing who leads. A replica guarantees three things.
//
//   - Reads are linearizable (I4). A read is believed only with proof that the member has every write that a
//     quorum has acknowledged. barrier.go explains the proof.
//   - A swap is a compare-and-swap (I3). It is planned from the member's own copy, and the Raft log applies it only
//     if nothing that it was planned from has changed. See swap.go and commit.go.
//   - A slot has at most one owner. Every read, scan and write sees the slot table and the keys at one revision.
//
// A shard's leader also does the shard's background tasks (tasks.go). It migrates slots in and out (migration.go),
// and after an operator has recovered the shard from a minority, it agrees with the other shards who owns each slot
// (reassign.go). It feeds the shard's changes to their consumers (feed.go). Every member looks after its own etcd
// database (upkeep.go), and keeps the tables of owners, packs and commits up to date (derived.go).
// The leader also merges into sets, many to a log entry (merge.go).
package replica
