# A stopping node waited out its 23 s for a search of the shared lines

**How it showed.** In `nine`, three of the twelve nodes that were removed or restarted waited that long for some request to end. Those requests were not caught, so
this cause was found by reading. In `twenty-four` two nodes waited for [landings](landings-in-doubt-on-full-cores.md).

**Cause.** A search for an id gave up between two batches of refs once its node was closing, but not between two batches of shared lines. There may be 4,096 of those, and
with tiny limits a batch has three.

**Fix.** Every scan that leaves line filters makes the same check. A push that is slow is still waited for, since a restart must fail none.

**Cost.** None.

**Test.** `TestAClosingNodeEndsALongSearchOfTheSharedLines` in `internal/service/fetch`.
