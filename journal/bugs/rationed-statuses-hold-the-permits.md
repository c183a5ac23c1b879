# Rationed statuses held the API's permits

**Found by** a model testing from outside. It came with [the ration](statuses-fill-a-shard-with-history.md), and is in no release.

**How it showed.** Three tokens posted large statuses until they were rationed. A fourth token's reads then took 0.8 s. Their own small statuses waited for seconds, or got 503 or 504.

**Cause.** The shard said only that it was busy, so each call slept and tried again, with one of the API's 64 permits in hand. A spent ration stopped swaps of any size.

**Fix.** The reply has an optional field which says that the ration is why, and the call then gets 429 at once. A swap of up to 2 KiB always passes, and those of up to 8 KiB have a ration apart.

**Cost.** A credential may keep twice as much history in a shard, 64 MiB. A short status of a check whose earlier ones were long still counts as large.

**Test.** `TestAPayerPastItsRationIsToldAtOnceAndKeepsItsSmallSwaps`.
