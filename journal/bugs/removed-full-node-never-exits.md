# A removed node with a full disk never exited

**Who found it.** A model testing a8e4e960 from outside.

**How it showed.** Its members were replaced, but the node ran on, and the cluster stayed degraded until the disk had room.

**Cause.** A stopped member learns of its removal in the rejoin, and one without room skipped all of the rejoin.

**Fix.** Once neither the plan nor the leader counts such a member, it asks the leader as any other would, and gives up its data.

**Cost.** None. It must first write a note of who stayed, so a disk without one free block still waits for that block.

**Test.** `TestAMemberWhoseDiskIsFullLeavesOnceItIsReplaced`.
