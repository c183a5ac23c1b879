# A member stopped for a missing pack during a failover, and its shard waited for the paused node

**Open, and not traced.**

**Found by** `make simulate SEED=7 ONLY=three/single/pause`, once in four games of single pauses, by the rule `failover`.

**How it showed.** n2 was paused for 13.5 s with pushes in flight. It woke, and `status` said healthy. A quarter of a second later, n1 was paused for 3.5 s.

    82.01  n2 wakes
    82.03  status is healthy
    82.27  n1 is paused
    83.02  n2: this member stopped, and will rejoin: it cannot keep the packs that come with its log: one is missing
    83.23  n2: dropped the unconfirmed end of the log, whose packs are not here, entries=4
    84.23  n2: the group has no leader; waiting to hear from n1
    85.81  n1 wakes, and the shard serves again

So the shard was down for the whole of one node's pause. Had n1 died, it would presumably have waited for `coppice resume`. The judge found no loss and no wrong answer.

**What is known.** The message is from `keeper.find`, which loads the sideloads of an entry that is to be sent. So n2 had uncommitted entries without their packs, which the rules in `sideload.go` are meant to prevent.
One of n2's pushes from before its pause was still running. The grace period was 2 s, far less than that pause, so a pack of that push may have been deleted as an orphan. That is a guess.

**Test.** None shows it at will. The command above may, and a scenario should pause a leader for longer than the grace period, and then at once pause its successor.
