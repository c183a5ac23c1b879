# A rebuild waited for busy peers, and flooded a slow link

**How it showed.** `five-replicas` broke `recovery` at `starve`, 23 minutes into a run, on cores that were full: two wiped nodes took 37 and 38 s to get 75,000 packs each.
The fault checker found it. A model then found that on a link of 100 Mbit/s a rebuild was sent most bytes twice.

**Cause.** A rebuild had 16 calls for small packs under way, and 32 large packs. Each kept its place while it waited for its fsyncs, so the peers and the disk
worked in turn. On a slow link the same 48 MiB were too many: calls queued until they were hedged or timed out. A large pack also had to arrive at
1 MiB a second, though it had a thirty-second of the link. Each small pack was stored by a call to the node itself, and only two of its nodes were asked for it in a batch.

**Fix.** All of a rebuild's calls share one window, which is what arrived in the last second, from 16 to 64 MiB, or [less on a very slow link](rebuild-on-a-very-slow-link.md). A call leaves the window when its reply comes.
A batch is stored in one write, and every node of a pack is asked in turn. The time of each chunk is bounded, and not that of a whole pack.
`five-replicas` then passed. At `starve` the two nodes were ready after 18 and 19 s, with 66,000 packs each.
These are the times to copy 310 MiB, in packs of 20 KiB to 8 MiB, through a link that the kernel throttled:

| Link | Before | After |
|---|---|---|
| 100 Mbit/s | 62 s, and 778 MB were sent | 29 s, and 363 MB |
| 30 Mbit/s | 50 packs were left after four tries, 242 s and 909 MB | 218 s, and 817 MB |

Below about 45 Mbit/s even 16 MiB take longer than a hedge, so bytes are still sent twice there.

**Cost.** A rebuilding node holds up to 128 MiB of packs, where it held 48. If a fast link turns slow all at once, up to 64 MiB are on their way, and may be sent again.
With round trips of over a second, 16 MiB of large packs are on their way, where 32 were.

**Failed attempt.** To fetch during the scan, in eight parts that each had the old bounds, took a fifth off the time on full cores. At 100 Mbit/s it
doubled the time, and the heaps grew by up to 1.5 GiB. The scan still ends before the fetching begins, since its pages would queue behind the packs.

**Test.** `TestOnASlowLinkAWipedNodeHasAtMost16MiBOnTheirWay`, `TestAWindowGrowsForBusyPeersAndNotForASlowLink`, `TestGatherAsksEveryNodeOfASmallPack` and
`TestAPackThatIsGatheredAndRepairedAtOnceIsStoredOnce` in `internal/store/packstore/nodes`.
