# Invented user names left index entries that no quota counted

**How it showed.** A reader with a quota of 1,000 bytes a day cloned under 200 names, and each clone wrote to the index. So did new
addresses, partial clones, fetches by name, pushes that moved nothing, and each different `--deepen` in version 0.

**Cause.** Those entries have keys that a client chooses, and last for months or for good. A quota counted only what pushes moved.

**Fix.** A quota's bytes a day also bind, in a bucket of their own, the members that fetches add under such keys. An entry that
replaces another is free, so a fleet pays about 100 bytes for each ref and name, once. Hints stop at half of the bucket, so they cannot
spend what views need. Past the whole, a fetch that would add an unlisted ref to a view, or leave a new note of a boundary, is refused:
to serve it and forget would make a later listing short. Each ref of a push adds 1 KiB to its bytes, whether or not it moves.

**Cost.** Only for a credential with a limit on bytes: that refusal, larger pushes once hints stop, and a read of the index when a gateway
first meets a member. Its filtered fetches do not go to a branch's owner. With no quota
[only a reader is bounded](shares-are-per-credential.md).

**Test.** `TestAQuotaBoundsWhatInventedUserNamesStore` and the two after it, in `internal/server/gateway`.
