# Forks: a resume on an old disk, and the member that knew better

**The problem.** B misses some pushes, A is put back from a snapshot, and C is away. `coppice resume` goes on without those pushes, which no node within reach can help.
But C still had them, and a model testing from outside showed what its return did:

| C's log | What followed |
|---|---|
| Shorter than the group's | It was deleted, and `status` said healthy. 3 runs of 3. |
| Longer | The other two ended with `panic: need non-empty snapshot`. 7 of 7. |
| Longer, and those were restarted | The two histories were joined. 2 of 3. |

The leader judged a disk by its member ids and recovery epoch, and a resume changes neither. Raft answers an append from below its commit index with that index, unchecked.

## Telling that a history has forked

| Option | Result |
|---|---|
| A resume begins a recovery epoch | Not built. Every honest resume would end all lines, make the catalog leap, and have the absent member copied. |
| Record the fork in a file, and hand it on at admission | Not built. Members start on trust one by one, and a running member passes no gate, so some would lack it. |
| Compare with the leader's Raft log | Not built. That has only 5,000 entries. |
| **Store the first entry of each term in the database** | Chosen. It follows from the log, so no one has to agree on it, and it travels with a copy. One row, of 1 KiB as a rule. |

It keeps 64 terms. Between jumps Raft is safe, so older terms can be merged. At first the oldest went after some 30 jumps, and a disk that had missed them all was set aside without a verdict.
Now every jump since the last recovery stays, at 32 bytes each. 0.4 kept no terms: see [its forks](#forks-that-04-made).

**The jump.** A term and an index must name one entry, and the absent member may have been in any later term. Only 32 bits count elections, which is too few for a clock or a random number.
So a jump passes 262,144 terms, into a lane of 4,096 that belongs to the set of voters who start. That allows about 4,000 resumes between recoveries. After the last, `resume` refuses, and a start on trust no longer jumps.

We first thought lanes enough. The model found otherwise in 7 steps: A jumps with C's report, B returns and is elected in that lane, and A forgets it all and jumps with C again.
So the jump is above whatever any of the set has noted, and they note it first. The file `reached` did that already.

A lane must also stay its own. With two old disks of five, a member that had heard only the term of one resume passed that to the other, which then used a term twice.
The model shows it in 6 steps. So a member enters a lane only by a jump that it has noted, or behind a leader.

**A member that never stopped** passes no gate. We first planned to drop messages from beyond a jump. But a member that has started in good faith can still meet a leader that was elected without it.
The guard is now Raft's own argument: a leader that has every committed entry never sends from below a follower's commit index. One that does is not followed, and the member rejoins.

## What to do about it

| Option | Result |
|---|---|
| Go on, and set the disk aside | Not built. The group would knowingly serve branches that have gone back, and its workers would delete the packs. |
| Go on, and offer the disk's refs under `refs/recovered/` | Not built, though it is the kindest. The two sides give one position of a line to different commits, so it takes a second object store over a stopped member's database. |
| **The two are rivals** | Chosen. The stop, the advice and `recover --keep` exist, and a recovery also voids the caches and epochs that a fork has spoilt. |

The price is an outage until one command is run, and five steps to keep both sides' pushes. A group that was restored whole has made no jump, so a later disk is only set aside.

**Packs.** The lost pushes' packs are orphans to the resumed group. A shard that has jumped deletes no orphan while a voter is silent, nor on a node whose own member has yet to report.
At first the hold ended when the member was replaced, which a timer decides: a model testing from outside lost two large packs that way. Now a dead node holds it too, until an operator removes the node.
That needs no stored state, so any later dead node holds it as well, and `status` says so.

At first pins still expired, for fear that a dead node would fill the disks. A pack that the resumed side had compacted was then gone when C's history was chosen.
But C can name only packs from before the fork, and those are on the disks already. So pins of such packs now stay, and later ones go. The worker takes the epoch in which it first saw the doubt, which is never too early.
Shared lines are still hidden, but none is removed or cut meanwhile, since C's records may borrow from any shard.

On six nodes, `status` said healthy after `recover --keep` while the returned pushes had one copy: the other nodes had not restarted, and so had compared nothing. A shard's recovery now begins a redundancy check.

**The catalog** has copies, and the highest revision used to win. Both sides give out the same revisions, so a head now says where it left each branch.
They gave out the same ids too. A model testing from outside kept one side's catalog and the other's shard, and a token for one repository cloned another. A branch's first change now leaps over ids.

**Witnesses.** Each node stores, once a second, the last committed entry that it heard of in each shard. After a power cut any of them can then have `resume` refused.
They used to name a revision, which a stopped member can only bound, so entries that changed nothing hid as many lost ones. An entry is compared exactly, and needs no call.

## What waits for the missing node

0.5 held back only deletions of packs. It went on to move slots, purge repositories and give out ids, and `recover --keep` could undo none of that.

| Option | Result |
|---|---|
| Let the recovered shard win back every slot | Not built. That undoes the pushes to the new shards. |
| Hold only moves out of the shard that jumped | Not built. Slots that move into it are lost too, and a kept catalog lacks the new shards. |
| Refuse joins as well | Not built. The missing node cannot be removed until a spare has joined. |
| New ids alone | Tried. Nothing was served, since equal ids were what let a kept catalog find the moved slots. |
| **Add no shard, move no slot and purge nothing while any group may have forked** | Chosen, with the new ids. |

The question used to go to voters and dead nodes, and so forgot a replaced node at the moment of its return. It now goes to every node with the `refs` role.
That is nodes times groups in calls, so each process asks until all have answered once after a jump, and from then on only the voters.

## Writes that make no rival

A disk can have acknowledged writes that its group lacks, and not stop it: in a tail that it did not know to be committed, or with no jump at all.

| Option | Result |
|---|---|
| Stop the group | Not built. Nearly every power cut that takes a machine would need a second command. |
| Have the leader order a fresh copy | Not built. A member also starts with no leader, and may then be needed for the vote. |
| **The member compares its log with the leader's, or with the best, and copies its own folder aside** | Chosen. A member that was only cut off stops when a leader calls from beyond a jump, and so passes the same check. |

A tail that an election has overwritten is not reported, nor is one with no write that a user would miss.

## Forks with no jump

With no leader, the far side of such a fork may have the latest term. To make every such pair rivals would need an operator whenever one disk comes back from an undone future.
So a log that lacks what a majority have committed counts as damaged, and the sides are rivals only if its terms begin too late to tell.
A first form asked whether a majority plainly disagreed, or else whether a majority could not be placed. A random test found the mixture of the two, in which the far side still won.

Copies of the catalog from the two sides cannot be told apart either. A recovery that ends such a fork goes by its survivor's database, and surveys no copies.

## Forks with the same terms

A restore of every disk looks like a restart, so the group uses the abandoned history's terms again, often at the same indexes. We had taken a term and an index to name one entry, and so [a later disk could be elected](bugs/restored-cluster-uses-its-terms-again.md).

| Option | Result |
|---|---|
| Have each restart skip a random number of terms | Not built. A lane has 4,096, so histories would still meet. |
| Compare the databases' digests before an election | Not built. Stopped members are at different revisions, and the older may be compacted. |
| Have a leader put a random number in its empty first entry | Not built. It needs a change within Raft, and 0.5's leaders would put none. |
| **Keep how each term opened: the entry before it, and the id of its first request** | Chosen. It follows from the log, whoever led, and 0.5 carries the row along unread. 32 bytes for each of the last 64 terms. |

In one history a term opens alike in every log, committed or not, so an opening never has to be taken back. Two logs that differ in one are *strangers*, and a log that lacks an opening says nothing.
The request is that of the term's second entry, and not the first that a member happens to see: one that began in mid-term would otherwise contradict the rest.
etcd's ids begin at the clock's milliseconds, which a restored machine may repeat, so they now begin at random.

A leader sets a stranger aside. With no leader, a majority overrules it whatever its rank, since Raft would splice a shorter log too. Strangers with no majority are rivals.
So is a log that has had 64 terms since a majority's last, because nothing is then left to compare. The model has no restores, so seeded tests of the rule stand in for it.

## Forks that 0.4 made

0.4 resumed without a jump, and kept no terms. We listed this as a disk that is set aside with no alarm, and it was worse. A disk whose last entry came before the leader's first known term passed for one that the group holds.
It was deleted if it had been replaced, and overwritten by the leader's copy if not.

| Option | Result |
|---|---|
| Treat such a disk as a rival | Not built. Every member that was far behind at the upgrade would stop its group. And 0.4 held back no packs, so the other side could not be served. |
| Refuse the leader's copy, and ask for admission | Not built. In a group that was resumed with two members, the other cannot admit it. |
| **Mark the disk until its data has matched another member's** | Chosen. Until then it is set aside where it would have been deleted or overwritten, and `status` names the folder until an operator deletes that. |

A member that catches up by the log is compared before it serves, so an ordinary upgrade warns of nothing.
One that was far behind, or has been replaced, is reported though nothing may be lost. That is the last row below: the group keeps minutes of history, and no record of a resume under 0.4.

## What no node can tell

Each row has two pasts that leave the same bytes on every disk within reach. A loss needs two faulty members of three.

| Within reach | In this past nothing is lost | In this past a push is |
|---|---|---|
| A and B as of *t*, and no node that has seen more | The power failed at *t*, and C is gone. | B stopped at *t*. A and C took a push. A was put back to *t*, and C is gone. |
| The same, and C with one more entry, which it does not know to be committed | C stored the entry, and the power failed before A had. No one was answered. | A stored it too, and answered. The power failed before C had stored the commit index, and A was put back. |
| Under 0.4, A and B have gone on past their logs, and C has a branch that they lack | A and B took that push too, and later deleted the branch. | They were resumed without the push. |

To refuse the first would leave no way on from a power cut that takes a machine. To stop for the second would need an operator after nearly every such cut under load.
The second lasts about a second, and only if C knows of no earlier lost entry.

## The model

`test/model/fork_test.go` puts its worlds to `Reports.Decide` and `Progress.Judge`. Writes have identities, and its Raft goes by term and index alone.

| Case | States | Result |
|---|---|---|
| Three voters, one resume | 237,472 | safe |
| Two resumes, with the first forgotten | 306,981 | safe |
| Five voters | 108,379 | safe |
| Five, with two old disks after an earlier resume | 2,878,522 | safe |
| No old disk | 371,940 | never rivals |
| No jump; one lane; no note; terms from anyone; no verdict at admission; no guard | | each loses or splices |

Its members are fixed. Changes of membership, compaction and copies are left to the tests of `etcdgroup`.
