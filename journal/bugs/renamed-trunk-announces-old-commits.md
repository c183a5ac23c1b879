# A rename of trunk announced its old commits as new

**Found by** a model testing the fixes since 065f5527 from outside.

**How it showed.** The new branch's event listed trunk's last 100 commits as distinct. So did another branch's event that waited across a rename to an existing branch.

**Cause.** An event was compared with the branch that was trunk when it was sent.

**Fix.** A rename notes its time in the catalog, and an event goes by the trunk of its own time. If that branch has since been deleted, the event is `truncated`.
To name trunk in the event would only move the race, since the feed too runs behind the push.

**Cost.** The catalog keeps the last 16 renames. A node of 065f5527 notes none. A push that races the rename may be compared with either trunk.

**Test.** `TestAnEventGoesByTheTrunkOfItsOwnTime`, `TestARenameOfTrunkBringsItsQueuesWebhooksAndIsDated`.
