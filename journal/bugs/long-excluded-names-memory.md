# Thirty fetches that excluded very long names took a node past 2 GiB

**How it showed.** Each was 20 KB of gzip, with 256 `deepen-not` names of 64,000 bytes.

**Cause.** The parser bounded the number of names and not their length. Each became four keys, which were copied into
shared batches and by the shard, and none of that was charged.

**Fix.** A `deepen-not` that is longer than any ref's name is refused. A prefix of a listing reaches the shards in the
same way, and is cut to 1,024 bytes, at which it still matches nothing. The list of `packfile-uris`, which took 16 bytes
for each comma, is bounded too.

**Cost.** None.

**Test.** `TestANameThatIsTooLongForAnyRefIsNotExcludedAndListsNothing` in `internal/server/gateway`, and
`TestAPrefixThatNoRefCanHaveIsCutShort` in `internal/git/protocol`.

**Found by** the review of bd82da2.
