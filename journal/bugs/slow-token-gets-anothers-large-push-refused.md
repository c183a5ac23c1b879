# One token's slow requests had another's large push refused

**Found by** a model testing the fixes to memory from outside.

**How it showed.** One token dripped 180 pushes and 2,500 batches of Git LFS. Another's edit of a file of 40 MB was refused after 20 s.

**Cause.** The allowance did not tell memory that waits for a client from memory that is being worked on. The first kind could take all but 91 MiB.

**Fix.** [512 MiB is reserved](../one-allowance.md) for the second kind.

**Cost.** On a node of 4 GiB, one credential's large requests may keep 897 MiB and not 1,098, and about 150 uploads run at once and not 180.

**Test.** `TestWhateverSlowClientsKeepTheLargestPushHasRoom`.
