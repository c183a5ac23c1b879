# A node that crashed after a change lost its line of the audit log

**Found by** reading the reference, which gave it as a limit.

**How it showed.** Only in a test. At the moment that a change was committed, the log had nothing of it.

**Cause.** The line was written afterwards.

**Fix.** The node first logs the attempt, with who asked and for what. That has a message of its own, so programs that count `audit` lines count as before.

To commit the actor with the change, and have every member log it, would also outlast a loss of power. But it needs a new format, and a member that catches up by a snapshot would still skip lines.

**Cost.** Twice the lines. Coppice does not sync its standard error, so a loss of power may still take what the log's collector had not stored.

**Test.** `TestAChangeIsInTheAuditLogByTheTimeThatItIsMade`.
