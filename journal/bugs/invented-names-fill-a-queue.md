# One credential could fill a queue, so that every other was refused at once

**How it showed.** With over 1,024 changes for `refs/for/main` under way at a gateway, each under another user name, one
token left no place in that ref's queue.

**Cause.** Half of a queue was kept for callers who had no one in it, but a caller is a credential and a user name, and names
can be invented.

**Fix.** The bounds on waiting count each credential's own waiters. A queue takes twice as many in all.

**Cost.** Under an overload by several credentials, a queue may be twice as long.

**Test.** `TestInventedUserNamesCannotFillAQueueAgainstAnotherCredential` in `internal/support/admit`.
