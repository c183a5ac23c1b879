# While every shard is slow, a node can go on advertising to pushes that it cannot serve

**Open.** It is only avoided for the load of one test.

**Found by** `TestOverloadOfSeveralShardsRefusesNoPushThatWasAdvertisedTo`, when it first ran on 32 cores with the gate. It had passed on 26.

**How it shows.** Each read takes 2 s, and 500 pushes come a second. With 512 permits no advertisement was refused in 8 s, and every push waited until it was served. With 416 or 128 they are shed.
`TestOverloadIsRefusedAtTheAdvertisementAndSparesTheModest` saw no refusal either, until its flood lasted 7 s and not 4.

**Cause,** by reading. Pushes wait in their shards' queues, which shed only first requests. Advertisements wait in the node's, which stands only once it has 256 waiters, and has grown for 3 s.

**What was done.** A node has at most 416 permits while its requests are slow, and not 512. The tests are unchanged. That is tuning, and a load a little lighter presumably shows the same.
An advertisement should be shed when the queues of the pushes that follow it stand.

**Test.** None is marked. Set `maxNodePermits` to 512, and run the first test on 32 cores.
