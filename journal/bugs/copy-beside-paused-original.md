# A copy of a node ran beside its paused original

**How it showed.** A node was paused, and a copy of its folder was started under its name and address. When the original
woke, both ran. Each could vote and each counted as the node's copy of a pack, and `status` said healthy.

**Cause.** A node looked for a twin only as it started, and a paused one does not answer. Certificates did not tell two
processes apart.

**Fix.** A certificate's serial number names its process. A node that meets a new process at an address refuses the calls of
those before it, and drops what they send by any connection, Raft's included. A process that is refused so starts again, and
exits if its address is taken. Peers keep this in memory, so one that has never met the copy still hears the original, until
the original calls one that has.

**Cost.** One atomic load for each read and each call. A new code of refusal.

**Test.** `TestAPausedNodeStopsOnceACopyHasTakenItsPlace` in `test/operations/identity_test.go`;
`TestOnlyTheLatestProcessAtAnAddressIsHeard` in `internal/cluster/rpc/identity_test.go`.
