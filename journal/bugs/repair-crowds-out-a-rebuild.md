# A wiped node took 34 s to get 68,000 packs, most of them one to a call

**How it showed.** `five-replicas` broke `recovery` at `wrong-zone`, 22 minutes into a run. The node had served 43,000 calls to copy one pack.

**Cause.** Workers saw that it lacked every pack, and repaired them beside its own rebuild, which [gathers 128 to a call](rebuild-one-call-a-pack.md).
And the rebuild's scan asked the empty disk about the packs of each record in turn.

**Fix.** A node that starts with an empty disk lists nothing to workers until its first try has ended, so they wait for it as for one that is down. That try's scan looks up nothing.
On that run's cluster, under a lighter load, 65,000 packs took 21 s before, and 77,000 took 18 s after.

**Cost.** Until that try ends, a redundancy check cannot strike off a slot that has packs on the node. The cluster is not healthy before then in any case.
The node cannot list its own disk during that try either. So if it lacks packs of over 50,000 lines, the further scans of that try look up each record's packs.

**Test.** `TestWorkersLeaveANodeThatIsRefillingToItself` in `internal/maintain`,
and `TestAWipedNodeListsItsPacksOnceItHasFetchedThem` in `test/operations`.
