# Many tokens of one name hid its refs

**Found by** a model testing from outside.

**How it showed.** Each of 200 branches had been pushed by two tokens of its own. A clone succeeded with 171.

**Cause.** A shard stopped at 256 credentials, as if each brought another ref. Its caller took under 256 refs for all that there were.

**Fix.** A shard counts refs. An answer with that many credentials counts as cut too, since a member of 0.5 may have given it.

**Cost.** None.

**Test.** `TestAQueryChoosesAsAScanWouldThoughGroupsShareTheirRefs` and `TestEveryListingIsWholeUpToTheStatedCountsOrFailsInAnOutage`.
