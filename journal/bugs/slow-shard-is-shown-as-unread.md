# On full machines, a branch is shown as unread though its shard is up

**Open,** and not traced.

**Found by** `coppice bench` on [216 full machines](../scaling-out.md#fifth-round-with-rows-and-no-index), with no fault: 25 advertisements in 35 s, at 16,500 pushes a second. It counts each as a wrong answer.

**How it shows.** The pusher's own branch is advertised at the id of all `f`, as for a shard that is down. Nothing is changed, but Git may say "fetch first" where nothing has moved.

**Cause,** by reading. An advertisement does without a shard that it takes for down. Some leaders there took half a second for a commit, and some were being replaced.

**Test.** None is marked. One machine has not shown it.
