# Partial backups

**Problem.** One throwaway branch with a lost pack, or one that a recovery had severed, failed every backup until someone deleted it. That is when a backup is most wanted.

**Chosen.** The backup leaves the branch out, lists it in its manifest, and the command fails. A backup stands in for an earlier one only if that left out all
the same things. That one rule keeps the last sound copy from a prune, and leads a mend and the next backup to it.

| Considered, and not chosen | |
|---|---|
| Copy the branch's entry from the last backup | A restore would need no second step. But the entry needs its old lenders, which a recovery may have shortened since. |
| Do not count partial backups towards `--keep` | A branch that no one deletes would stop all pruning. |
| Keep the manifest's format | An earlier release would restore it without a word, and prune the last copy. |
| Go on without trunk | Nearly every ref rests on it, so the latest backup would be of no use. |

**What counts as broken.** A pack that the cluster has marked as lost, or a base that is gone while the ref's record stays the same. Any other failure is tried for a minute,
and then fails the whole backup. A wrong verdict would cost no data, since a partial backup displaces nothing.

**Lenders.** A backup copies all of a shared line at once. So one lost pack at a line's end would take every borrower with it, trunk included.
A ref that fails twice is therefore saved with just what it borrows, and the longest sound prefix is found by bisection.

**Left.** A lost pack of the ref log still fails a backup, until `coppice mend` puts it back or gives it up.


**A wrong guess.** We feared that a backup of a restored partial one, which leaves out nothing, would let a prune take the last sound copy. On the real program three rounds of backup and prune kept it:
a copy's backups stand in only for the one that it was restored from. So that earlier backup stays until someone deletes it. `TestBackupsOfARestoredPartialOneNeverDisplaceTheLastSoundCopy` keeps that so.
