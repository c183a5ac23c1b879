# Five hundred small calls to the API could use up a token's share of a node

**How it showed.** Of 600 calls that one token had open, each with 100 bytes of a chunked body, over a hundred were refused as an overload.

**Cause.** A body of unknown length counted as the largest that is allowed, 1 MiB, until its call ended.

**Fix.** It counts as 4 KiB until more has come.

**Cost.** None.

**Test.** `TestABodyOfUnknownLengthCountsAsLittleUntilMuchHasCome` in `internal/server/api`.
