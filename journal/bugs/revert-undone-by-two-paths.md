# A reverted commit landed again if two authors had merged the branch around the revert

**How it showed.** Random histories had two authors build on one landed commit. One merged trunk before trunk reverted that
commit, and one after. They merged each other's work, and the commit's patch landed again, as it would with Git. An author who
made a reverted edit again, and then merged the commit that first made it, was told "Landed" and lost the edit.

**Cause.** The queue [repeated an author's merges](landing-after-a-revert.md) to learn what Git brought back, but along one
path only. Nor did it look for a copy once the branch had the commit as itself.

**Fix.** The queue repeats every merge of the change, each with its own merge bases. It goes by the result if it has copied any
ancestor of the change, and refuses the change if a merge brought back an edit that the author had also made. An earlier fix
repeated the outermost two paths, and missed those between them.

**Cost.** A change with merges costs a few lookups for each commit. Where a merge joins two lines of the branch's history, the
queue walks back to where they forked, even if a later merge has both.

**Test.** `TestARevertedCommitStaysAwayHoweverAuthorsMerge` and `TestAnEditThatIsMadeAgainIsNotTakenForOneThatAMergeBroughtBack`
in `internal/service/mergequeue`; `revert-undone-by-a-peer.txtar` and `landing-after-a-revert-by-two-paths.txtar` in
`test/scenarios/testdata`.
