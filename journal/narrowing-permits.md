# Permits that narrow

**The problem.** A fixed number of permits bounds the work under way, but not its time, so [overload passed for dead shards](bugs/overload-passes-for-dead-shards.md).

Each row is one run of that case: six nodes on one core of a very busy host, whose capacity was 78 to 109 pushes a second. The counts are the quiet token's.

| Permits | Failed as if shards were down | Missed in all | Median push |
|---|---|---|---|
| 128 | 149 | 182 | 10.8 s |
| Half a permit fewer for each slow hold, once half are in use | 3 | 53 | 1.0 s |
| The same again | 0 | 107 | 1.0 s |
| The same, but narrowing from the number in use | 0 | 1 | 0.7 s |

An earlier trial of 12 fixed permits ended those failures too, but missed eight times as many of the quiet token's requests.

**Why from the number in use.** A trace showed that the harm came in a burst's first seconds. All 128 permits were taken within two, and a hold is
seen to be slow only when it ends, so holds reached 9 s. Narrowing from what is in flight, as TCP does, kept them under 3 s.

**Why only for lack of cores.** Work that waits for a slow disk or link is no faster with less company, so narrowing would only cut its throughput.
The node's own scheduler is too weak a sign: with six processes on a core, it called itself busy for under half of the samples. So late replies from most peers count too.
The mark of 2 ms at which calls are shared was passed even under a light load, so this takes 10 ms, as elections do.

**What narrows with it.** The shards' queues, so that a dead shard still takes only about half. The reserve stays as large as the narrowed queue, so a quiet credential enters at once.

**What that broke.** In the next fault run of `bucket`, on a very busy host, about 19,000 requests were refused as overloaded, and `recovery` failed on those in a resize. Most of the requests then under way
were over 3 s old, and many waited for the indexer. A few such fill a narrowed queue, and one slow hold among eight permits in use was enough to narrow it.
So permits that are older than 1.5 to 3 s now count only against the full number, and narrowing begins only with three eighths of that in use.
That costs something at the start of a burst: in two more runs of the case, 1 and 0 pushes failed as if shards were down, and 26 and 12 were missed.

**Why it was taken out.** `three` too had failed under the first form, with 1,962 violations of `gentle`; those printed were refusals as overloaded. No full run had tried the
second form, and it did not end the bug. A refusal in an ordinary resize is worse than a misleading error under overload, so eb4b7fd5 and b2c61144 are reverted.
[Timeouts now stretch](stretching-timeouts.md) instead.
