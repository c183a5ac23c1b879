# A bit that had flipped unseen stopped a group once another member was down

**How it showed.** A bit was flipped in a row that no one read, so for up to five minutes the member looked sound. Another member was
stopped and wiped. The first then met the damage and left Raft, and the third could admit neither. The group needed `recover`.

**Cause.** A member left Raft as soon as it distrusted its database, though it votes and acknowledges by its log, which has checksums.

**Fix.** It stops serving at once, and compares data with no one, but votes until the others are a quorum without it. So the group takes
writes meanwhile, admits the wiped member, and then copies the damaged one. It may be lent the lead, since a group needs a new leader to
forget what a wiped member had. Without that, the wiped member was never admitted.

The first form of this had four faults.

| Fault | Mended by |
|---|---|
| A damaged member that was elected sent its database. If no checksum showed the damage, the others then served it. | It sends no copy. |
| Two members met damage 50 ms apart. The second counted on the first, which was leaving, and left too. | A member says that it is going, and then asks again. |
| Of two damaged members among three that ran, of five, one did not count the other's vote, and gave up. | A vote helps while a quorum runs and one member serves. |
| `recover` said that it would lose nothing, counting a damaged member from which it would not start. | That member counts as having no data. |

If the damaged member's node restarts before then, its inspection keeps it out, and the group still needs `recover`. That is two bad
disks of three. The recovery loses only what the sound member had not logged when the other two stopped.

**Cost.** A damaged member asks the others how they are before it leaves, and waits ten seconds if its vote makes no quorum.
A write that is taken meanwhile may be on only one disk from which a recovery could start.

**Test.** `TestADamagedMemberVotesUntilTheOthersCanSpareIt` and the six tests after it in `internal/cluster/etcdgroup`, and
`TestAShardMendsItselfThoughAFlippedBitIsMetAfterAWipe` in `test/operations`.
