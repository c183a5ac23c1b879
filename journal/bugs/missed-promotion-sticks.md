# A group that had just grown from one voter was stuck after a power cut, though every disk was sound

**How it showed.** An only voter gave a learner its vote, and both stopped before the learner had that entry. The group then
needed `recover`. That could happen to a cluster of one replica while it was being moved, and to any group just after a
recovery.

**Cause.** A log that was behind and named one voter [did not count](sole-voter-replay.md), even if that voter was another
member. That left one log of two.

**Fix.** Only the lone voter's own log is set apart. Any other needs a vote to be elected, which a watermark can refuse.
`test/model` has the same rule.

**Cost.** None.

**Test.** `TestAGroupOfOneResumesWithASuccessorThatMissedItsPromotion` in `internal/cluster/etcdgroup`.
