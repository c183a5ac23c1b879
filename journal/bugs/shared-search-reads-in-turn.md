# A fetch by id waited for a slow shared search, and then searched again by itself

**How it showed.** Reading back `nine` asks for 2,000 ids that do not exist, of which about 60 a minute were answered. Under load, such a fetch often
outlasted a client that waits for 60 s. So could a fetch of an unlisted tip that the index lacks.

**Cause.** A shared search read one batch of records at a time, which with tiny limits is three. It said only what was absent, and only at its end. So
a request for something that exists waited for all of it, and then began again alone.

**Fix.** Four searchers share the records, those whose tips are wanted come first, and a request is told at once where its objects are.

**Cost.** The search rests for as long as all four took, so a flood of mistyped ids can use 0.8 of a core, and not 0.5. A shorter rest would take the
time that a recovery needs. So a request still waits for its turn, at worst half as long as before, and on full cores that can be over a minute.
Time that a search spends on a shard that is down counts too. In a test, the first such fetch after an outage of 20 s waited for 39 s.

**Test.** `TestASharedSearchReadsSideBySideAndTellsAtOnceOfWhatItFinds` in `internal/service/fetch`.
