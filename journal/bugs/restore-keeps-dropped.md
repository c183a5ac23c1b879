# A restored copy kept its original's dropped history

**How it showed.** A repository was restored under another name in its own cluster. History that was then dropped from a shared
line of the original was served by id for good.

**Cause.** A restore keeps the ids of lines, and four places took an id to be unique in the cluster.

| Place | What went wrong |
|---|---|
| Retirement's count of borrowers | A ref in one repository kept the other's line from being hidden or cut. |
| The indexer's batch | Of two such lines in one batch only the first was indexed, which could give a false "not our ref". |
| Read leases | One line's fate decided both, so a slow reader lost its packs, or kept dropped ones. |
| The merge queue's cache of patches | Two such lines, each mended as often, could have different commits at one position. Found by reading. |

**Fix.** Each keys on the repository too. New ids were no option: every root in a pack names the lines that it needs, so a restore
would have to rewrite every pack. All other maps of line ids belong to one request or one repository.

**Cost.** Four small maps for each repository in a retirement round.

**Test.** `TestABorrowerInAnotherRepositoryKeepsNoDroppedHistory` and `TestALeaseIsJudgedByTheLineOfItsOwnRepository` in
`internal/maintain`, and `TestALineIsIndexedThoughAnotherRepositoryHasOneOfTheSameID` in `internal/repo/objectdb`.

**Found by** the check of the promises, seed 310.
