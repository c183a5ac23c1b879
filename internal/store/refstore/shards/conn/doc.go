// Package conn is a node's connections to the shards. It does leader discovery and failover: it finds a member of a
// shard that can answer, repeats calls that are safe to repeat, and leaves a member as soon as another has taken
// over.
//
// Calls go to the leader when it can be reached, because it is the fastest and because the writers of one key then
// queue in one place. No answer depends on that choice being right.
//
// The package guarantees that the answer to a linearizable call is used only once a majority has confirmed the
// leader's term (terms.go), and that a call fails within Shard.Patience if the shard has no quorum. It knows nothing
// of keys or slots. Clients use it, and so do replicas, which call other shards during a migration.
package conn
