# A member that has passed the gate, and has yet to catch up

**Problem.** C is cut off and replaced by D. B is wiped and admitted, and then reaches only C. C still counts B as a
voter, B's empty log elects it, and there are two leaders. The gate had made sure that a quorum of the *present* members
held every write, and forgot that a quorum of *former* members is a quorum too.
`TestAWipedMemberDoesNotElectThoseWhoMissedAReplacement` failed 3 times of 3 on 644e086, with three voters and with five
(given the fix to joining, below, without which it cannot get that far).

## Three designs

All three are in `test/model/rejoin_test.go`. Only the last was built.

| Design | Holds | Loses a committed entry |
|---|---|---|
| Until it has caught up, ignore those outside the membership that the gate saw | three voters and a former member (34,788 states) | **five voters.** The stale one is a member still, and with B and the former member makes three of the old five. |
| Give an empty or discarded disk a new seat, as a learner | three voters, B wiped or rolled back (934,973) | **when an intact disk has just been discarded, and another is old.** The old disk starts with its old membership, and the former member elects it. |
| **A watermark:** act as if the term and the log that the gate saw were one's own | every case below | |

A new seat would have been the smallest change, by our estimate, and is etcd's own procedure. But it does nothing for an old disk
when there is no leader to hand out a seat. We expected that alone to break it, and were wrong: the rule that only a quorum
start keeps the old disk out, until a discarded disk stops counting against it. The gate does discard intact disks, after two
crashes in a row or a missed change of membership, since it cannot tell them from damaged or old ones.

The watermark asks nothing about membership, and never needs lifting. It also replaces the rule that exactly a quorum start,
and its argument about surveys taken at different moments.

| Case | States |
|---|---|
| three voters; with two crashes and three terms | 17,702; 4,148,500 |
| a former member; during the replacement | 50,507; 2,843,235 |
| five voters, two of them stale; one of those still leading | 489,521; 88,205 |
| an intact disk discarded, and another rolled back | 1,303,806 |
| trusted disks, one wiped | 16,493 |

    COPPICE_LONG=1 go test ./test/model -run 'Rejoin|Designs|Membership' -v   # prints the shortest story for each broken variant

## Size

We set out to make the gate smaller, and did not. Lines of code, without comments and blanks:

| | Before | After |
|---|---|---|
| `gate.go` | 146 | 142 |
| `watermark.go` | | 37 |
| `recover.go`, which no longer stops members to read their logs | 107 | 86 |
| all of `quorum` | 1,860 | 1,991 |

The total also has `trust-disks`, setting data aside, and the check of who Raft's caller meant, which came at the same time.

## What went wrong

- **Our first watermark lost writes too,** in the model. B's disk is discarded, A's is rolled back, and C is a former member.
  The three then know only the old membership, and never ask D. So a member writes down the membership before it clears its folder.
  The same note keeps `trust-disks` from taking half a copy for an intact disk, which the model also needs.
- **A stale follower kept a newcomer out for ever.** etcd has a joining member believe the first list of members that it gets.
  The new test hung on that. Now only a leader gives the list.
- **A watermark can outlive its log.** If the best log's holder dies before an election, the others can vote for no one. Found by
  reasoning. They now return to the gate, where `status` calls them stuck, as it did before.

## Old memberships

The model first left out recovery, a lone voter and a second replacement, and the gate had a bug in each: see
[an only voter's disk](bugs/sole-voter-old-disk.md), [its replay](bugs/sole-voter-replay.md), [former members](bugs/former-members-resume.md)
and [trust](bugs/trust-disks-comes-back.md). `test/model/history_test.go` now has them, with a variant that fails for each rule.
It found [one more](bugs/learner-ahead-of-voters.md) at once.

| Case | States |
|---|---|
| a group grows again after a recovery; with a disk that was once trusted; with two crashes | 141,510; 147,084; 256,658 |
| a second replacement | 126,015 |
| two bad disks of five; with two entries | 255,568; 9,150,295 |
| two bad disks of a group that grew from one voter to five | 36,872 |

## Not covered

The model's surveys and elections are single steps. By reasoning, one survey is not enough with five voters, since a leader may
commit on a lost disk's old acknowledgement while it is under way; so the gate takes two. The model's plan never changes while a
group grows, and it has one recovery at most.

No gate can stop a whole former membership that knows nothing of the present one, such as an old disk, an emptied former member and
one that has been off since before either. Their reports are those of a group that has lost one disk, which must resume. Only
[a call from the present members](bugs/old-majority-resumes.md) can tell them.
