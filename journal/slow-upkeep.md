# Why drains, checks and backups missed their limits

**The problem.** After packs became extents, `three` and `nine` failed on time alone: a drain or an `fsck` took over 90 s, and a round of backup
and restore outlasted the run. With tiny limits an extent is 4 KiB, so whatever is done once for each extent, or for each in turn, is done far more often.
Most causes were found in goroutine dumps of a running checker. Its CPU profiles were flat.

| What was slow | First guess | Cause | Change |
|---|---|---|---|
| A restore | The restore, which the violation named | The log showed it beginning after 31 minutes. The backup read five refs at a time, and each line over a bound in turn, more slowly than the load made refs. | It lists while it copies, and lines of any size overlap. A separate path for small lines is gone. |
| `fsck` | Its four calls for each pack | It waited 10 s for each copy that the mover had taken away, one extent after another, before it read the record again. One check of 14 MiB did not end in 90 s. | It reads the record first. A pack's extents are checked and read side by side, and each is read once and not twice. |
| A redundancy check | Slow writers' leases | A pass took each page of the census, and then each node's answer, in turn: 11 s for one shard. One that begins while a node is starting is wasted. | A shard's quarters are checked side by side. |
| A drain | | Three calls for each pack, and two swaps for each line. | Small packs share calls, and the new node gathers them as a rebuild does. |
| A drain, again | Its swaps | Each extent asked every node how full it was: 3,800 calls a second, for 700 repairs. And a long line copied four extents at a time. | Repairs share those answers for 100 ms. Twice as many lines are repaired at once, and 16 packs of each. Under half the load, that made 1,900 repairs a second. |
| The check of names after a recovery | | It read every whole record twice, and once took over 90 s. | It reads only the tips. |

Each change was checked by a count in a test. None was timed by itself.

**One swap for a repair** would halve the rest of a drain, and loses nothing while the nodes that stay are a quorum. We left it, since a leaving node would
then be dropped for a copy that a wipe may just have taken, and `TestCopiesThatWereWipedBeforeTheyWereListedDoNotReplaceTheLeavingNodes` holds repair to more.

**A power cut just after founding** was thought to leave groups waiting for `coppice resume`, if one founder has yet to write its log. We cut the power of three nodes 38 times,
at random and within 200 ms of a group's first serving, and each cluster came back by itself. The rule is unchanged.
