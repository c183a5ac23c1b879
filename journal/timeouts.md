# Timeouts from one round trip

The timeouts that wait on the network were constants in a dozen packages. Many had to stay in order (a read must
outlast an election, a caller must outlast a commit), and only comments said so. No operator could change them.
With 300 ms added to every link, a node of a restarted three-node cluster was still not ready after three minutes.

## Options

- **Multiply every timeout by one factor.** The order holds by construction. But most of each value is room for
  disks and pauses, which distance does not change: at 300 ms, a call to a shard that is down would wait a minute.
  This was not built.
- **Add a number of round trips to each value.** The same call waits 13.5 s. The order no longer holds by
  construction, so a test checks it at every round trip that is allowed.
- **Measure the round trip.** etcd fixes Raft's tick when a member starts, and the members of a group must roughly
  agree on it. This was not built.

We chose the second: `internal/support/timeouts`, set by `coppice node --round-trip`. At the default of 20 ms every
value is what it was. With the flag at 300 ms, the same cluster elects its leaders and takes a push through each node
with no further election (`TestADistantClusterElectsALeaderAndKeepsIt`). The numbers of round trips come from counting
the trips of each operation. They were not tuned, and no load has been run at that distance.

## What is left out

Admission's waits, the leases of the index and of tag seals, and the waits that only choose between a copy and
a fresh read are still constants. So is a leader's wait for its slowest member when a slot migrates.
Nothing checks that all nodes were given the same round trip.
