# While every shard was slow, a node went on advertising to pushes that it could not serve

**Found by** `TestOverloadOfSeveralShardsRefusesNoPushThatWasAdvertisedTo`, when it first ran on 32 cores with the gate. It had passed on 26.

**How it showed.** Each read takes 2 s, and 500 pushes come a second. No advertisement was refused in 8 s, and every push waited until it was served.

**Cause.** Pushes wait in their shards' queues, and advertisements in the node's. Each queue judged only its own trend. Whenever the pushes ahead of them had gone in, all the
advertisements were served at once, so the node's queue shrank, was no longer watched, and began its three seconds again. The pile had only moved to the shards' queues.
The number of permits went by the cores, so the outcome did too.

**A wrong fix** capped the permits at 416 in place of 512. The test then passed here and failed in CI, since the order of goroutines within one instant decided it.

**Fix.** Those who wait for a shard are part of the node's backlog, and its trend is followed until all of it has gone. A node has 256 permits on any machine, since the gate already goes by the cores.
The test now sees 2,214, 2,214 and 2,213 of its 4,000 pushes refused, with 2, 8 and 32 threads.

**Test.** `TestNewWorkIsShedForABacklogInSubqueues` also tries an overload of only one and a half times.
