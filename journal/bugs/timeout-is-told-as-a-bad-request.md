# A body that timed out was told as a bad request

**Found by** a model testing from outside, in a record of requests under faults.

**How it showed.** A sound commit through the API got 400, "the body cannot be read: i/o timeout". Its node had probably been paused. A client does not repeat a request after a 400.

**Cause.** The API and Git LFS's batches answered 400 to any error in reading a body. That included the server's own deadline, and its refusal to read on if it cannot confirm the token.

**Fix.** A timeout gets 408 and "try again", as it does in a push. A refusal keeps its own status. It costs nothing.

**Test.** `TestABodyThatTheServerGaveUpOnIsNoBadRequest`.
