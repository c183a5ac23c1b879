# A node that could not call a shard's leader failed every short id

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** The node took pushes, but answered short and absent ids with "the indexer has yet to catch up".

**Cause.** It turned to a follower, which waited for an indexer of its own. Only a leader runs one.

**Fix.** A follower passes the call on to its leader, by one hop. That also serves `webhook add`, and the feed of a slot that has migrated.
The saved cursor would not do, since an idle one is seldom saved.

**Cost.** A new field in the request. A leader of 065f5527 ignores it, and a follower of that release still waits in vain.

**Test.** `TestAConsumerIsAwaitedByANodeThatCannotCallTheLeader`.
