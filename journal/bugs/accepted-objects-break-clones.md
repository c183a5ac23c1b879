# Two objects that Coppice accepted made every clone fail

**How it showed.** After a push of a tag of 63 bytes, every clone died with "invalid tag". A `.gitmodules` with the byte
0xff in a URL did the same to clones with `transfer.fsckObjects`.

**Cause.** Git parses no tag of under 64 bytes. Where bytes are signed, its check of `.gitmodules` takes 0xff for the
end of the file. Coppice knew neither rule.

**Fix.** `ParseTag` refuses the short tag, so that not even a lenient push stores one. `ParseCommit` likewise refuses a
commit that ends with a parent. A `.gitmodules` may not hold 0xff at all, since no one reading of it matches every Git.

**Cost.** A new `.gitmodules` in Latin-1 cannot have the letter "ÿ".

**Test.** `TestObjectsThatStopAPackFromBeingIndexedAreRefused` in `internal/git/object`.

**Found by** the review of bd82da2.
