# A push that met the end of a cut was told "fetch first"

**Found by** a model testing from outside. 065f5527 has it too.

**How it showed.** One zone of three was cut off for 6 s. A plain push that reached one of its nodes as the cut ended was told "fetch first", though every shard was up and no one else had touched the branch.

**Cause.** Links return one by one. Once the node reached one shard it let the push in, but it still took the other shards for down.
It showed their refs as unread, or left them out if it had never listed them. Git refuses the first kind, and the server the second.

**Fix.** A node notes when a request finds that it reaches no shard, or waits 1.5 s to hear from one. For 4 s after that, an advertisement that has an unread ref, or lacks a shard's listing, is made again.
A link that is still down after those 4 s passes for [a dead shard](dead-shard-is-told-fetch-first.md).

**What failed.** At first only unread refs were waited for. The bug still showed in one run of three, and a trace of such a run had no unread ref.

**Cost.** If every shard was down and one stays so, a push that would be shown its refs waits until those 4 s have passed.

**Tests.** `TestANodeThatWasJustCutOffWaitsAWhileForItsOtherLinks` and `TestANodeThatWasJustCutOffLeavesOutNoRefThatItHasYetToHearOf`.
