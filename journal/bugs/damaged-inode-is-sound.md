# A copy that the file system reported as corrupt was counted as sound for ever

**How it showed.** The inode of a large pack was damaged on ext4. Every read failed with "structure needs cleaning", yet
the node listed the copy as sound, and each scrub ended there.

**Cause.** Only EIO counted as the system's word for damage. ext4 and XFS say EUCLEAN or EBADMSG of their own
structures.

**Fix.** Those count too, and such a file no longer stops a start or a deletion. A scrub goes on past a copy that it
cannot read for any other reason, and does not mark it. A node that cannot put a new file in the damaged one's place
says so, and repair gives the pack another node.

**Cost.** None.

**Test.** `TestACopyWhoseInodeIsDamagedIsNotListedAsSound`, which needs root, and
`TestAScrubGoesOnPastACopyThatItCannotOpenAndDoesNotMarkIt` in `internal/store/packstore/nodes`.
`TestANodeThatCannotReplaceItsDamagedCopyIsReplacedForThatPack` in `internal/maintain`.

**Found by** the review of bd82da2.
