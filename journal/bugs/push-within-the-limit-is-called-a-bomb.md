# A push within the limit on expansion was refused as a bomb

**Found by** a model testing 065f5527 from outside.

**How it showed.** A push that expanded to 886 MiB, and was allowed 2,800, was refused. With one file renamed, it was taken.

**Cause.** The scan compared what had been expanded so far with the allowance for the bytes read so far. So an early entry
was judged before the bytes that paid for it had arrived.

**Fix.** The sum is judged against the whole pack, at the end of the scan and before any delta's result is built. The scan
stops early only for a sum that the largest pack could not pay for.

**Cost.** A bomb is read to its end before it is refused. Its whole objects are inflated and hashed on the way, up to about
1,000 bytes for each byte sent, where it was 256. That work waits its turn for a core, like any other.

**Test.** `TestExpansionIsJudgedByTheWholePackInAnyOrder`.
