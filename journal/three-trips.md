# Committing a push in three trips

**Problem.** After its advertisement, a push on a large cluster waited for four round trips in series: the gateway to the
branch's owner, the owner to the pack's replicas, the gateway to the shard's leader, and the leader to its followers. On three
nodes it waited for the last three. On 24 machines with no fetches, storing the pack took a mean of 3.7 ms, of the 10.6 ms that
the owner and the swap took together.

The second trip only tells the owner something, so that the gateway can tell the leader. But a small pack is written to the members of its
shard, so the leader knew it first.

## Options

Only the last was built. The trips of the others are by reasoning.

| Design | Trips, large cluster; three nodes | Why not |
|---|---|---|
| The owner sends the swap | 3.5; 3 | Two senders. If the owner's reply is lost and two forces restore the old tip, the gateway applies the push again. |
| The owner is the leader | 3; 3 | A third of the nodes do all the building, and nothing is gained on three nodes. |
| The owner tells the leader when the copies are synced | 3.5; 3 | One more call for each push. |
| The swap carries the leader's copy | 3; 2 | The pack crosses the network once more, and the two fsyncs run in turn. It fails when the owner is the leader. |
| The gateway sends the raw pack to the replicas while it is checked | | The stored pack is not the one that was sent: it is ordered, indexed and partly encoded again. |
| **The leader holds the swap until it knows of a second copy** | 3; 2 | Chosen. It adds no call. |

The rule on quorums and zones stays with the writer, which names the nodes whose copy would complete it. The leader checks only that one of
them has synced. Anything unusual, such as five replicas, an unwell member or a second attempt, waits for the quorum as before.

## What it costs

**The index entries no longer come before the swap.** They are placed by the commit's id, so the leader cannot know of them, and waiting would
give the trip back. The gateway sends them just before the swap, and they need one trip where the swap needs two. It acknowledges
only once both are done. So a ref can now move without its entries if the index is down, or if the gateway dies at that moment. The pusher
is then told "unknown", or nothing. A replay writes the tip's entry, and a fetch that misses it finds the commit through its listing.

**A failed attempt loses the owner.** The old code asked the owner a second time for a ref that had not been listed. Now every later attempt
is built at the gateway, which leaves one loop and one flag.

## Measured

One run each, on a busy machine, with `SECONDS_EACH=8 scripts/bench trips`. The figures include the advertisement.

| Trips in series for a whole push | 3 nodes | 27 nodes |
|---|---|---|
| Before (`4c93e7f`) | 4.9 | 6.0 |
| After (`1f68096`) | 4.2 | 5.4 |

We expected a whole trip from each, and have not found where the rest went. With 20 ms added to every round trip, storing the pack now takes
a mean of 2 ms, so it does wait for no other node.

## The unsafe forms

Each was planted, and its test failed.

| Form | Test |
|---|---|
| The leader does not hold the swap | `TestASwapIsHeldUntilWhatMustComeFirstIsSeen`, and `scripts/broken-builds hold`, which lost an acknowledged push |
| The writer's own copy counts as the second | `TestAnEarlyCommitIsNotDurableUntilASecondNodeHasSynced` |
| Any two copies will do | `TestTwoCopiesAreTooFewInOneZoneOrOfFive` |
| The swap does not carry what the pack lacks | `TestAPackWhoseCopiesFailIsNeverPublishedAndThePushBuildsAnother` |
| A new leader's "no copies" settles a swap that the old one may still hold | `TestASwapThatMayYetApplyIsUnknownThoughAnotherLeaderMissesItsCopies` |
| A swap whose reply was lost is built again | `TestAPushWhoseReplyIsLostDoesNotApplyAgainOnceForcesRestoreItsOldTip` |
| A push, or its replay, is acknowledged without its entry | `TestNoRefMovesWithoutItsIndexEntry` |

## Left

The first ref of a new directory takes about three more trips, to read and then write the directory's marker. A build also waits for
trunk's newest packs if its node has not read them yet. On 24 machines, 7% of checks took over 1 ms, and we suppose that this is why.
