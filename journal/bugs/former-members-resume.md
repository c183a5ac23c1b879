# One old disk and two former members resumed a group

**How it showed.** Two of three members were replaced. One stayed off, and one came back and dropped its data. After a power
cut the third's disk was put back from before that. The three resumed the old membership, and the present members joined
them.

**Cause.** A member that had left forgot the group, and answered as a wiped one does. It was the only one to know of a later
membership.

**Fix.** It keeps the rebuild note, with the membership that the leader gave when it turned the member away, and reports
that. Since the note now lasts, it has a checksum and is replaced in one step.

**Cost.** One small file for each group that a node has left. A note from before has no checksum, and counts as naming no
members.

**Test.** `TestAFormerMemberSaysWhoStayed` in `internal/cluster/etcdgroup/former_test.go`.

**Found by** the review of bd82da2.
