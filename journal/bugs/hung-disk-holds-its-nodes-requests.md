# A node whose disk hung neither answered nor refused

**Who found it.** A model testing the fixes from outside. 065f5527 has it too.

**How it showed.** With n2's disk frozen, a push of 1.5 MB to it and a backup through it got no answer in 70 s.

**Cause.** The push waited in the system call that makes its spool. The catalog's follower held its lock while it wrote its cache, so after one change every
reader who needed a fresh catalog waited too, whatever its deadline. Handshakes likewise waited for a lock that was held over the certificate's files.

**Fix.** The catalog's cache is written in order by other goroutines, and is waited for only until the caller's deadline or the disk's failure. A handshake waits
a second at most for the files. On a node whose disk has failed, a request that makes no progress for 20 s is cancelled, and 2 s later loses its connection.

Two other ways were only reasoned. To run every call on a scratch file in its own goroutine would need a copy of each buffer, and would miss the next file that someone adds.
To end every request of such a node would end sound clones whenever a busy disk stalls.

**Cost.** A push that is stuck in a system call gets a broken connection, with no reason, and keeps its memory until the disk returns. On such a node, an idle event
stream or long poll ends after 20 s too.

**Test.** `TestAFailedDiskEndsOnlyTheRequestsThatStandStill`, `TestANodeWhoseDiskHangsFollowsTheCatalog` and `TestACertificateWhoseFileHangsStaysInUse`.
