# A long listing passed for a silent shard

**Found by** `TestBystandersPushBesideEveryAttack/many-refs`, in two runs of the whole suite. A bystander's advertisement got 503, "shard 1 did not answer in time".

**Wrong guesses.** That the machine had stalled, and that the gate had held the request back.

**Cause.** The log of slow requests showed the bystander's advertisements take 2.0, 3.5 and 4.2 s, at a load of 200 with the race detector, and none of that in a queue. They fell to 0.7 s
once the other token had over 10,000 refs. Both give one user name, so until then the bystander is shown all of those, and one call to the owner tables reads every record.
That call had the 4 s of any other. The shard's other replies were prompt, so nothing stretched. That this call is the one that ran out of time is inferred, since the 503 itself did not recur.

**Fix.** A query for over 512 refs has 24 s while most of its shard's members answer. An advertisement still has 10 s in all.

**It failed again,** and the log of slow requests showed that the call that ran out of time was the first, for 256 refs. So the size of the answer was a third wrong guess.
Every query first replays the shard's log into the tables. Timed with the race detector beside 50 busy loops, that took members a quarter to two thirds of each second of this flood.
We did not catch a wait of 4 s there, so that replay caused it is still inferred. Every query of the owner tables now has the longer limit.

**It failed a fourth time,** so the longer limit was no fix. Run whole at a load of 120, the test failed at once in `deep-names`, and then in `deepen-not`, which writes nothing: the replay was still over 10 s behind.

**The real cause,** from a profile. The replay read each entry's old rows with a `Get`, which opens every table file that may have the key. With the race detector, Pebble records a stack for each of those.
`Get` was 95% of the replay. The tables are first flushed after 30 s, and have no files until then, which is why no subtest failed alone.

**Fix.** A step sorts its entries, and reads them through one iterator.

| With the race detector; one run each | Before | After |
|---|---|---|
| The tables' updates, as a share of the nodes' CPU beside `many-refs` | 16% | 2% |
| Longest wait for the tables beside `deep-names` | over 10 s, at a load of 120 | 0.5 s, at a load of over 300 |

**What is left.** A query still waits for the replay of others' writes, though that now costs less than the writes did. Until a stranger under the same user name has 10,000 refs,
each push is shown them all. That took up to 8 s at a load of 300, with the race detector.

**Tests.** `TestAnUpdateOpensEachFileOnceHoweverManyEntriesItHas` and `TestOnlyALengthyCallIsAwaitedWithNoStrainAndOnlyWhileItsShardAnswers`.

**Found on the way, by reading.** `reused-folders` bounds how fast clients can raise the epoch. Nodes that waited for a new one woke at random within half a second, and each raised it unless it had heard of another's.
With a slow catalog all three could. A proposal now names the epoch that it raises (`TestNodesThatAskTogetherAdvanceTheEpochOnce`). No run was seen to fail so.
