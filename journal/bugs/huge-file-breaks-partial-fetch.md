# A partial clone's fetch panicked on a branch with a file of over 4 GiB

**How it showed.** A `blob:none` clone is sent a private line's files whatever their size. With one of 4 GiB, the fetch
sent a broken pack and panicked, every time.

**Cause.** A pack with offsets noted each entry's length in 32 bits.

**Fix.** The lengths are varints, which as a rule take less memory too.

**Cost.** None.

**Test.** `TestAnEntryOfOverFourGiBKeepsItsLength` in `internal/service/fetch`.

**Found by** the review of bd82da2.
