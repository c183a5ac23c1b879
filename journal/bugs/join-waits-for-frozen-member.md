# A new member waited up to 21 s for each frozen one, and might then start again

**How it showed.** In `five-replicas`, with two nodes cut off, their successors took 17 to 26 s to start etcd, and one then began again.
The first node was removed after 81 s, of the 90 that the checker allows.

**Cause.** Before it joins, etcd asks the members in turn for the membership, and twice about their versions. A peer that accepts a
connection and says nothing costs 10 s and twice 5.6 s, none of which can be set. If the membership changes meanwhile, the join fails.

**Fix.** The leader's admission also gives the group's id and etcd's version. If the version is its own, the member writes the empty log
that a join would leave, and asks no one.

**Cost.** Two new fields in the admission; without them, or in a group too new to have agreed on a version, a member joins as before. One more reach into etcd (section 7 of `internals.go`).

**Test.** `TestAMemberWithNoDiskAsksOnlyTheLeaderBeforeItJoins` in `internal/cluster/etcdgroup`.
