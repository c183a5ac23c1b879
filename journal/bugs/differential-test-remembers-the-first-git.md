# The differential test took Git 2.56 for 2.39

**Found by** the first whole run of `make differential`, on 7bda1541.

**How it showed.** Nine games with Git 2.56 failed at a `--deepen`, after which the twins differed in their shallow commits. All nine passed when replayed with that Git alone.

**Cause.** The test, and not the server. Which differences it accepts depends on the version of Git. It asked for that once in a process, and a whole run plays with the system's Git first.
So it expected Git 2.56 to deepen as 2.39 does. It could also grant 2.56 the excuses that are meant only for 2.39.

**Fix.** It asks each time. That costs the server nothing.

**Test.** `TestExcusesGoByTheGitInUse`.
