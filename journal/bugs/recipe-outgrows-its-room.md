# A recipe's size was guessed, and its room was not reserved

**Found by** a model testing from outside, three ways.

**How it showed.** Through a cache:

- A shallow fetch of large files that had been edited twice went on after its token was revoked, and failed if it took over 30 s.
- Sixteen slow shallow clones took 200 MiB under `--disk 20MiB`, and most then failed.
- A warm shallow clone crossed the link whole, once trunk's large files passed the cache's free room.

**Cause.** Home guessed an entry at the size of its stored delta, so 40 MiB passed for a short recipe, whose request is not kept open.
It also counted files that it would only name. And the cache offered all its free room to every request.

**Fix.** The plan keeps a true bound, and plans a large file that is stored whole as a copy. The cache offers a sixteenth of what is unreserved in half of `--disk`, and
reserves it until the recipe ends or the answer proves plain. A spool counts against `--disk`, and parts make way as it is written.

**What we did not do.** The cache could stop reading when a spool is full. A refusal would then queue behind it, where 100 bytes name 256 KiB.

**Cost.** A herd, or a small disk, gets more plain answers. A cache of 0.5 gains all but the reservation.

**Tests.** `TestAFetchOfEditedLargeFilesEndsWithItsToken`, `TestAHerdIsOfferedNoMoreRoomThanTheDiskHasAndIsServedAllTheSame`, `TestLargeFilesThatAreOnlyNamedNeedNoRoom`
and `TestSpoolsAndPartsTogetherStayWithinTheDisk`.
