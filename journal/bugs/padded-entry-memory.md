# Each read of a tiny tree took 200 MiB, on no budget

**How it showed.** A writer pushed a tree of 32 bytes whose zlib stream held 200 MiB of empty blocks. Sixteen shallow
fetches then took a node past 2 GiB.

**Cause.** A push bounded what an entry inflates to and not its length, and stored it as it came. A read took in all the
stored bytes, but was charged by the object's size.

**Fix.** A push encodes an entry again if it is over a quarter and 64 bytes longer than what it holds, or is a delta
that much longer than its object. To refuse it would strand whoever had fetched such a stream from elsewhere. The bytes
of a pack now count as work too, even if they inflate to nothing.

**Cost.** A wasteful entry for a file of over 128 MiB is refused, since it cannot be held to be encoded again.

**Test.** `TestAWastefulEntryIsNotStoredAsItCame` in `internal/service/push`.

**Found by** the review of bd82da2.
