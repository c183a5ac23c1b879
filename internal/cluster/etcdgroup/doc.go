// Package etcdgroup runs a node's members of Raft groups: the catalog group, and the shards of the ref store. Each
// member is an embedded etcd server, and this is the only package that imports etcd's server.
//
// It owns a member's life: starting it safely, moving the group's membership towards a Plan, replacing a leader that
// is gone or slow, and recovering a group that has lost its majority. What is stored, and when its history is
// compacted, is up to the caller, except that the keys "\x00barrier" and "\x00plan" belong to this package.
//
// It guarantees more than Raft, which assumes that a disk remembers what it acknowledged. Here any minority of
// a group's disks may be old, empty or damaged (I8). Such a member votes for no one who lacks an acknowledged write,
// and it answers no one until it has caught up and its data matches another member's. A member cannot tell
// that its own disk is old, so every start is a rejoin (what the literature calls protocol-aware recovery):
//
//	Inspecting -> Waiting -> Entering -> CatchingUp -> Serving
//	^  disk.go    rule.go                verify.go        |
//	+------------- whenever etcd has to stop -------------+
//
// A Host has a node's Members, and a Member that is serving offers a Server. To follow the safety argument, read
// rule.go, watermark.go, fork.go and lineage.go, which test/model searches. Before upgrading etcd, read internals.go.
package etcdgroup
