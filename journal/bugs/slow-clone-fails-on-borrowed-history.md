# A slow clone failed on borrowed history

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A clone of an untouched branch, built on a deleted one, failed after five grace periods with "pack no longer exists".
- **Cause.** Leases were ignored a grace period after their line had lost its ref, though workers go on rewriting such a line for its borrowers.
- **Fix.** A lease says up to which position its reader gives out each line. Workers honour the leases of a shared line while none of those is hidden. The position is in the lease and not in the pin, because the input of a trim holds both kinds, and because it needs no new format.
- **Test.** `TestASlowCloneKeepsWhatItBorrowsFromADeletedBranchAndNoMore`.
- **Cost.** One more entry for each leased line. A reader of the dropped part at first [ended the leases of the line's other readers](strangers-clone-ends-a-lease.md). Archives, shallow clients' fetches and plans count as reading all that was visible when they began. A private line that a fast-forward has left still goes after one grace period.
