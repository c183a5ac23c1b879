# Open in part: a change can land again after every copy of an index entry is lost

**How it showed.** In a test, a change landed on `dev` and was reverted. Every copy of the index was lost, and a clone pushed `dev` to trunk.
The change then landed on trunk a second time. A developer found it by reading. It takes the loss of more than a minority of disks.

**Cause.** A push that is [sent the queue's copy](resent-copy-forgets-landing.md) learns what that stands for from the index alone, and nothing wrote a lost entry again.

**Fix.** A worker that restores the entries of a line's commits now restores their lists too. Trunk needs none, since a push finds its commits there.

**What is left.** A copy that is sent before a worker has come to its line is stored with no list, for good. If no line has the copy any more, the list is nowhere.

**What was tried.** A push refused any commit with the queue's time zone and no entry. That also refused history that had been through the queue of another repository,
which looks the same: `TestACopyFromAnotherRepositoryCanBePushed` failed. To ask the lines that hold the commit would take its other entries, which such a loss takes too.

**Cost.** One more entry for each landed commit of a line that is restored.

**Test.** `TestWhatALinesCommitsStandForIsWrittenAgainToALostIndex` in `internal/maintain`.
`TestACopyStillStandsForWhatLandedThoughTheIndexIsLost`, in `internal/service/mergequeue`, is expected to fail.
