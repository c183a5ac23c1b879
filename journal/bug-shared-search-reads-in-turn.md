# A fetch by id waited for a slow shared search, and then searched again by itself

**How it showed.** Reading back `nine` asks for 2,000 ids that do not exist, of which about 60 a minute were answered. Under load, such a fetch often
outlasted a client that waits for 60 s. So could a fetch of an unlisted tip that the index lacks.

**Cause.** A shared search read one batch of records at a time, which with tiny limits is three. It said only what was absent, and only at its end. So
a request for something that exists waited for all of it, and then began again alone.

**Fix.** Four searchers share the records, those whose tips are wanted come first, and a request is told at once where its objects are.

**Cost.** A flood of mistyped ids can keep four cores of a node busy for half the time, and not one. A request still waits for its turn, which
is up to twice as long as a search takes.

**Test.** `TestASharedSearchReadsSideBySideAndTellsAtOnceOfWhatItFinds` in `internal/service/fetch`.
