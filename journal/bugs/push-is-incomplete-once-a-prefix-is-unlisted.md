# A push was called incomplete once a prefix was unlisted

**Found by** a model testing 065f5527 from outside.

**How it showed.** A clone with bitmaps left out a file of a branch that it was shown. That branch was unlisted before the pack came, and the push was refused for missing objects.

**Cause.** The search for what a push may have been shown went by the present policy.

**Fix.** It goes on into each unlisted prefix that fits within its bound of 4,096 refs. A prefix that has grown past that during the push is still passed over,
so the refusal now says to push again. That push is not shown the branch, and sends the file.

**Cost.** A push that really lacks an object lists up to 4,096 refs of each unlisted prefix before it is refused.

**Test.** `TestAPushMayRestOnARefThatWasUnlistedAfterItWasShown`.
