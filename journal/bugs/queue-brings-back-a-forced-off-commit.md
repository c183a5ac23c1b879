# Queue brings back a forced off commit

**Found by** a model testing 065f5527 from outside.

**How it showed.** Two stacked changes waited. The first landed and was forced off, and the second then landed it again. It was the same if the commit had come by a plain push.

**Cause.** The only guard was the list of commits that the branch lacked at admission. A commit that came and went afterwards stayed in it.

**Fix.** The swap that forces or deletes a branch notes the line that it leaves in the queue's head. The next round drops each older change with a commit that the line had and the branch lacks. If the line is lost or reclaimed, it drops every older change. See [the decision](../queue-head.md).

**Test.** `TestAChangeBringsBackNothingThatCameAndWentWhileItWaited`. `TestAForcePushDropsNoChangeThatIsApartFromItOrCameAfterIt` guards the other side.

**Cost.** One more step in each swap that forces or deletes a branch, and one read if it requires checks. Nodes of 065f5527 ignore the new fields, so the format stays.
