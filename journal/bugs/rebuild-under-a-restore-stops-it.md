# A ref that was rebuilt under a restore stopped it for good

**Found by** the fault run `three`, at f49b31f3. Its nodes' logs were lost, so the cause is inferred, and then shown in tests.

**How it showed.** A restore that had been interrupted stayed at 1,962 of 1,965 refs, with "the server failed".

**Cause.** Retirement's first scan leaves out a repository that is being restored. Its second, which a stranded ref of any repository sets off, did not.
It took "not scanned" for "reached by no ref", and had every restored ref with surplus rebuilt. The new line can be shorter than the backup's.
A resumed restore compared only the lengths, sent the slices again, and met the record that was already there. That conflict has no message of its own.

**Fix.** The second scan skips what the first did. A ref that has the backup's tip on another line counts as restored, so a restore that is stuck finishes, even beside a worker of 065f5527.

**Cost.** None.

**Test.** `TestAStrandedRefOfOneRepositoryHasNoRefOfARestoreRebuilt` and `TestARestoreResumesThoughARefHasBeenGivenAShorterLine`.
