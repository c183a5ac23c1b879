# One node's cut links left slots frozen

**Who found it.** A model testing 065f5527 from outside.

**How it showed.** The leader of a migration's destination lost its links to the source after the freeze. Every listing failed until the cut healed.

**Cause.** Only that leader made the migration's calls, and it kept the lead.

**Fix.** A call that is unanswered for 400 ms is also made through the leader's followers. To hand over the lead would fight the preferred leader, and
to thaw slots by time could give them two owners.

**Cost.** A new call, which followers of 065f5527 refuse. A slow source may be asked for a page once by each member.

**Test.** `TestAMigrationEndsThoughItsLeaderLosesTheSourceAfterTheFreeze`.
