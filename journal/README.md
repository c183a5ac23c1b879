# The journal

Each entry records one decision: the problem, the options that were tried, their numbers, and the wrong guesses. An entry describes the code
as it was then, and uses the words of its time, which [the table at the end](#old-words) translates. For the code as it is, read [the design](../docs/design.md).

## Start here

These decisions shape the rest. The sections below have every entry by subject.

| Why does Coppice | Read |
|---|---|
| keep a log of history for each ref, and let it borrow from others? | [lines-and-ranks](lines-and-ranks.md) |
| delete by a fence, and not by a timeout? | [holds-and-floors](holds-and-floors.md) |
| embed etcd, and not use PostgreSQL or a log of its own? | [other-engines](other-engines.md), [raft-over-pebble](raft-over-pebble.md) |
| put packs on its own nodes before a bucket? | [bucket-or-nodes](bucket-or-nodes.md) |
| send a pack inside Raft's messages? | [one-round](one-round.md) |
| have the reader, and not the leader, confirm a term? | [one-trip-reads](one-trip-reads.md) |
| leave some refs out of a listing? | [listings](listings.md), then [owners](owners.md) |
| wait for an operator after some power cuts? | [start-up-gate](start-up-gate.md), then [waiting-for-an-operator](waiting-for-an-operator.md) |
| test each queued change twice? | [checked-queue](checked-queue.md) |
| give up some undo when disks fill? | [making-room](making-room.md) |
| not get faster in proportion to its machines? | [where-the-time-goes](where-the-time-goes.md), [whole-target](whole-target.md), [scaling-out](scaling-out.md) |

The design pages give each idea without its exceptions, which are in [design-details](design-details.md).

## The data model

- [lines-and-ranks](lines-and-ranks.md): Why a line may repeat objects of its bases, and how ranks keep bases acyclic.
- [holds-and-floors](holds-and-floors.md): Pins in place of tombstones, and three watermarks in place of one.
- [cutting-lines](cutting-lines.md): Dropped history is cut from the end of a line, and never from its middle.
- [directory-markers](directory-markers.md): Creating a ref while its directory's shard is down.
- [pack-index](pack-index.md): A pack index that is searched where it lies.
- [object-formats](object-formats.md): SHA-256 beside SHA-1, and how a first push chooses.
- [ref-log](ref-log.md): Logging an update with the swap that makes it.
- [log-archive](log-archive.md): Why the ref log's archive is kept in packs.

## Pushes

- [one-round](one-round.md): A push in one call and one round of replication.
- [group-commit](group-commit.md): What a log entry costs a shard that is not busy enough to batch.
- [homes](homes.md): Branch owners: building a push where its branch's packs are.
- [pushed-pack-memory](pushed-pack-memory.md): Checking any pack in bounded memory.
- [inflate](inflate.md): Why Coppice has an inflater of its own.
- [rules-on-content](rules-on-content.md): Which commits a rule judges, what that costs, and the alarms for secrets in real histories.
- [uploads](uploads.md): How a stale clone uploads only its change.

## The merge queue

- [tree-merge](tree-merge.md): Landing the tree that Git would.
- [signed-landings](signed-landings.md): Keeping what a copy stands for in the commit itself.
- [text-merge](text-merge.md): Merging text exactly as Git does.
- [wide-folders](wide-folders.md): Landing in a folder of 50,000 entries.
- [checked-queue](checked-queue.md): Each change alone, then a chain of batches; what a durable queue stores.
- [queue-budgets](queue-budgets.md): A budget for each change, so that one cannot hold up the rest.
- [queue-head](queue-head.md): Ordering landings against what forbids them.
- [queue-rounds](queue-rounds.md): What a round of a checked queue may conclude.
- [squashes-stand-for-their-parts](squashes-stand-for-their-parts.md): How a change is known to have landed beneath a squash.
- [late-requests](late-requests.md): Why a write says which state it is meant for.
- [commits-keep-their-past](commits-keep-their-past.md): Who has pushed a commit, and what it is called, beneath another change.
- [revised-changes](revised-changes.md): How a new version replaces a change that waits.
- [approvals](approvals.md): Who an approver is, and whose word counts.
- [held-changes](held-changes.md): Waiting changes that release 0.3 left in doubt.
- [retired-landing-key](retired-landing-key.md): Retiring a key that was stored in the clear.

## Listings

- [listings](listings.md): Listing everything but the crowd.
- [url-forms](url-forms.md): A URL for one branch, and names with owners.
- [owners](owners.md): Owners in place of views.
- [named-refs](named-refs.md): Why a fetch fails if it cannot tell which refs were named.
- [same-prefixes](same-prefixes.md): Where two commands send one request, listing too much beats pruning.
- [named-prefixes](named-prefixes.md): No token chooses what is hidden.
- [unlisting-by-hand](unlisting-by-hand.md): Only an administrator unlists.
- [exact-listings](exact-listings.md): Showing a caller all of its refs, in the simple form.
- [names](names.md): Callers' names on their shard's members, with quorums and no log. It was replaced.
- [whole-listings](whole-listings.md): Only a stated count shortens a listing.
- [names-in-the-log](names-in-the-log.md): Callers' names as sets beside their rows.
- [cheaper-keys](cheaper-keys.md): What notices and names cost a shard, and the figures against 0.4.
- [cheaper-entries](cheaper-entries.md): Applying entries from their bytes, the pace of entries and of settling, and what a key still costs.
- [rows](rows.md): Keeping a caller's tips in two slots.

## Fetches

- [small-fetches](small-fetches.md): A small fetch in two round trips.
- [asking-less](asking-less.md): Fewer calls for a push and a fetch, notices for tags, and relays for watches.
- [hot-reads](hot-reads.md): Why some reads of trunk cannot go, aggregators, and hints that ride on other calls.
- [reads-in-series](reads-in-series.md): What each request waited for, and why a fetch takes four trips.
- [deepening](deepening.md): Which commits `--deepen` moves.
- [feed](feed.md): Each shard's changes with durable cursors, and an index whose miss is proof.
- [fetching-by-id](fetching-by-id.md): Serving what was listed, and finding a commit by its id.
- [dropping-repeats](dropping-repeats.md): Sending each object once, without a set of every object.
- [snapshot](snapshot.md): Reading trunk's tip cold, from a stored snapshot.
- [long-reads](long-reads.md): Reading ahead, and a herd of clones.
- [partial-and-shallow-pulls](partial-and-shallow-pulls.md): Cheap pulls in partial and shallow clones.
- [large-histories](large-histories.md): What changes when pack indexes outgrow the cache.
- [pack-links](pack-links.md): One link for `packfile-uris`, served by gateways.
- [distant-cache](distant-cache.md): A cache that is no member, and the round trips that real clients wait for.
- [no-index](no-index.md): Where the index's other entries went, and how its files are read once.
- [stale-copies](stale-copies.md): A cached copy of trunk's record that outlived its packs.

## The ref store and etcd

- [shard-layout](shard-layout.md): What a shard stores, and how it is read.
- [one-trip-reads](one-trip-reads.md): A linearizable read in one round trip.
- [sharing-watches](sharing-watches.md): How a node's watchers share one reading of the log.
- [start-up-gate](start-up-gate.md): The rejoin protocol: why a member catches up before it votes.
- [gate-watermark](gate-watermark.md): The vote watermark, for a member that has rejoined and has yet to catch up.
- [waiting-for-an-operator](waiting-for-an-operator.md): Where no node can know, a group waits for one command, and no clock ranks two histories.
- [forks](forks.md): When a member returns with what a resume has lost.
- [recovery-and-moves](recovery-and-moves.md): Recovering a shard while slots migrate.
- [failover](failover.md): Shortening the wait when a leader fails under load.
- [etcd-boundary](etcd-boundary.md): Where etcd's public API ends, and what still reaches inside.
- [other-engines](other-engines.md): Two other storage engines, and why etcd stays.
- [raft-over-pebble](raft-over-pebble.md): Whether the collector's marking is a reason to replace etcd.
- [spreading-leaders](spreading-leaders.md): A shard for each machine.
- [detours](detours.md): Calls that must not depend on one link.
- [gaps-in-the-log](gaps-in-the-log.md): Entries whose packs a member may have lost.

## Pack storage

- [pack-nodes](pack-nodes.md): What a pack and its index entries cost to store.
- [segments](segments.md): Small packs in segment files, and not in Pebble.
- [bucket-or-nodes](bucket-or-nodes.md): Pack nodes, a bucket, or both.
- [distrusting-the-bucket](distrusting-the-bucket.md): Guarding against a bucket that loses writes, or a wrong address.

## Maintenance

- [extents](extents.md): A trunk that is larger than any disk.
- [merging](merging.md): Which packs to compact.
- [cold-history](cold-history.md): Compressing cold history by resemblance.
- [reclaiming](reclaiming.md): Finding garbage without looking at everything.
- [ageing](ageing.md): Why the tenth minute of a load cost more than the first.
- [making-room](making-room.md): Whose garbage goes first when the disks fill.
- [purge-of-a-ref](purge-of-a-ref.md): Dropping one ref's history at once, and naming who else holds it.
- [counting-copies](counting-copies.md): Counting a pack's copies, by node and by zone.
- [many-nodes-few-cores](many-nodes-few-cores.md): The calls that a cluster saves when its cores are full.
- [slow-upkeep](slow-upkeep.md): Why drains, checks and backups missed their limits.
- [bytes-and-upkeep](bytes-and-upkeep.md): What a unit's packs and tables cost, and scans that do not kick.
- [tables](tables.md): Commits, census and owners on each member's disk.
- [census](census.md): Recovery that does not read every record.
- [keepers](keepers.md): Small packs follow their shard, so a move swaps no record.
- [recovery-under-load](recovery-under-load.md): What a start still reads, and how repair is paced.
- [repair-loop](repair-loop.md): Why repair has a loop of its own.
- [mending](mending.md): Mending a lost pack from a backup or a clone, and why positions are no longer renumbered.
- [fsck-waits](fsck-waits.md): What made `fsck` slow.
- [sound-parts](sound-parts.md): Searching a line of which only a prefix is sound.
- [what-is-live](what-is-live.md): Telling live data from the rest of a disk.

## The cluster

- [sharing-catalog-changes](sharing-catalog-changes.md): Joins, uploads and checks share one change of the catalog.
- [catalog-at-scale](catalog-at-scale.md): One catalog for a thousand nodes.
- [cheaper-messages](cheaper-messages.md): Raft on the links of calls, a spare follower, and frames that wait for each other.
- [calls-between-nodes](calls-between-nodes.md): Why calls between nodes do not use gRPC.
- [messages](messages.md): Messages that can gain a field during a rolling upgrade.
- [who-calls-whom](who-calls-whom.md): A full mesh of connections, and not relays.
- [timeouts](timeouts.md): Deriving timeouts from one round trip that operators can set.
- [node-identity](node-identity.md): Proving which node answers at an address.
- [cluster-time](cluster-time.md): Outvoting a wrong clock, and fencing a sleeping node.
- [counting-zones](counting-zones.md): Why a dead zone still counts, and keeps its members.
- [one-founder](one-founder.md): Why a cluster of one founder refuses joins.
- [healthy](healthy.md): What "healthy" and "ready" mean.
- [slow-leaders](slow-leaders.md): Replacing a leader that is starved, and keeping one that is busy.
- [offloading](offloading.md): A full node hands reads, and then a lead, to nodes with room.
- [slow-machines](slow-machines.md): One judgement of a peer's health, for machines that are slow and not dead.

## Features around Git

- [import](import.md): Importing millions of branches.
- [moving-in](moving-in.md): How a mirror knows its refs, and how a first push names trunk.
- [mirror-agreements](mirror-agreements.md): How a mirror tells which side has moved a ref.
- [lfs](lfs.md): A large file as a line of one pack, and a lease that nothing waits for.
- [git-without-a-clone](git-without-a-clone.md): Diffs, blobs by id, commits and links in the API.
- [webhooks-apart](webhooks-apart.md): How a failing ref or outbox is kept from holding up others.
- [webhooks](webhooks.md): Where events wait, and what to do about a receiver that fails.
- [minted-tokens](minted-tokens.md): Signed tokens that cost the catalog nothing, and the cache of issuers' keys.

## Operating it

- [upgrades](upgrades.md): Migrating old data, keeping releases apart, and finishing a rolling upgrade.
- [backups](backups.md): Backups that need no pause, and keep no garbage from being reclaimed.
- [off-by-default](off-by-default.md): The switches that are off for a reason other than speed.
- [reading-settings](reading-settings.md): Settings and secrets as templates and editors deliver them.
- [secret-rotation](secret-rotation.md): Replacing the cluster's secret, and keeping the keys that must outlast it.
- [proxies](proxies.md): Whose word to take for a client and a path, and what nginx may send again.
- [operating-details](operating-details.md): Rare cases of quotas, configuration and repair.
- [limits-of-credentials](limits-of-credentials.md): Limits of credentials that were examined and kept.
- [vouching-for-backups](vouching-for-backups.md): Which slices a backup may build on.
- [partial-backups](partial-backups.md): Saving the rest of a repository that has a broken branch.

## Overload and attacks

- [admission](admission.md): Admission under overload, and when many clients contend for trunk.
- [lateness](lateness.md): Windows for late shards, and one budget for second attempts.
- [the-gate](the-gate.md): Pacing handshakes and requests by the cores, and telling a burst from an overload.
- [narrowing-permits](narrowing-permits.md): Permits that narrow while requests are slow.
- [stretching-timeouts](stretching-timeouts.md): Why a slow cluster is not taken for a dead one.
- [request-wrapper](request-wrapper.md): One wrapper for every request, and what it could not take over.
- [connections](connections.md): A newcomer displaces whoever has the most connections.
- [budgets](budgets.md): One budget for each request.
- [kept-memory](kept-memory.md): Bounding the memory that a request keeps while it waits.
- [one-allowance](one-allowance.md): Charging memory by default, against one share of the node's.

## Measuring speed

- [performance-runs](performance-runs.md): Every run that the performance page has reported.
- [performance-at-abdc2abd](performance-at-abdc2abd.md), [performance-at-3e603e48](performance-at-3e603e48.md): The fuller tables that the performance page had then.
- [baseline](baseline.md): The first working commit, beside stock Git.
- [monorepo-baseline](monorepo-baseline.md): What agents cost in a monorepo, at the start.
- [load-generator](load-generator.md): A load generator that is cheap, and still honest.
- [ordinary-day](ordinary-day.md): A load with real owners, CI and plain fetches.
- [distance](distance.md): Why a long route is not queueing.
- [counting-trips](counting-trips.md): Counting round trips on one machine.
- [one-machine](one-machine.md): Where a push's CPU goes on one machine.
- [whole-target](whole-target.md): The whole target on 24 small machines, and two feedback loops that only they showed.
- [where-the-time-goes](where-the-time-goes.md): The whole target on 24 machines, beside the limit: what they spend their time on, and why the slowest are slow.
- [full-size](full-size.md): Does it hold 600 GB?
- [cheap-requests](cheap-requests.md): What a request costs outside storage, by HTTP, HTTPS and SSH, and what idle nodes cost.
- [what-a-request-allocates](what-a-request-allocates.md): One watcher for all requests, cheaper contexts, and what the gateway still allocates.
- [wake-ups](wake-ups.md): Why a half-busy cluster spends more CPU on each push.
- [writing-to-links](writing-to-links.md): Senders that write their own frames, a shared beat, and threads and timer slack set by trial.
- [collector](collector.md): How much room the garbage collector gets.
- [key-index](key-index.md): An index of keys without pointers, in place of etcd's.
- [scaling-out](scaling-out.md): What limits a large cluster.
- [cost-of-fixes](cost-of-fixes.md): What the fixes since 065f5527 cost.

## Testing

- [fault-runs-for-0.6](fault-runs-for-0.6.md): The fault runs for 0.6, and why recovery is slow on full cores.
- [fault-runs-for-0.5](fault-runs-for-0.5.md): The fault runs after the index went, and why disasters were slow to mend.
- [fault-runs](fault-runs.md): Earlier fault runs, and the first bugs that they found.
- [fault-checker](fault-checker.md): Making the fault checker able to fail, and able to finish.
- [leases-on-cores](leases-on-cores.md): Why each test's cluster leases its cores, and what a failure keeps.
- [simulation](simulation.md): Whole clusters on a simulated clock and network.
- [ordinary-requests](ordinary-requests.md): Judging requests that fail, on a machine where any one may.
- [unanswered-writes](unanswered-writes.md): What the fault checker counts as a write with no answer.
- [differential-test](differential-test.md): Comparing with Git's own server.
- [other-clients](other-clients.md): Comparing five libraries, and raw answers, with Git's own server.
- [second-reading-0.5](second-reading-0.5.md): Verdicts on the new limits and the changed tests.
- [second-reading-of-rules-and-backups](second-reading-of-rules-and-backups.md): Verdicts on the tests that changed with 0.6's rules, purges and backups.
- [second-reading-of-forks-and-the-queue](second-reading-of-forks-and-the-queue.md): The same for forks and the merge queue, and a rolling upgrade from 0.5.
- [second-reading-of-listings-and-overload](second-reading-of-listings-and-overload.md): Verdicts on the tests that changed with 0.6's listings, admission, cache and mirror.
- [runs-for-0.5](runs-for-0.5.md): The checks of the first fixes for 0.5, and those that failed.
- [runs-for-0.6](runs-for-0.6.md): The checks of the first fixes for 0.6, and those that failed.
- [last-checks-for-0.5](last-checks-for-0.5.md): The checks from outside of the last work on 0.5, and what they found.
- [written-once](written-once.md): Looking for dead and repeated code, and finding little.
- [trying-the-deployment](trying-the-deployment.md): Running what is in `deploy/` by hand.

## Designs that were replaced

- [views](views.md): What a large repository lists to each caller. See [owners](owners.md).
- [full-views](full-views.md): What full views and fetches of nothing cost. See [owners](owners.md).
- [three-trips](three-trips.md): Committing a push in three round trips. See [one-round](one-round.md).
- [read-barrier](read-barrier.md): Linearizable reads that do not wait for an fsync. See [one-trip-reads](one-trip-reads.md).
- [shallow-checkouts](shallow-checkouts.md): Serving shallow clones from a cache. See [snapshot](snapshot.md).

## Bugs

Each file in [bugs/](bugs) is one bug: how it showed, its cause, its fix, what that cost, and the test that shows it.
It says who found the bug, except in some older entries, where that was a model at work on the code, or a fault run.
Those that are still open are under [Known issues](../docs/known-issues.md).

## Old words

| An old entry says | Now |
|---|---|
| hint, hint store | index entry, the index |
| shelf; stand-in; arrears, debt; stray | partition; fallback replica; hinted handoff; misplaced entry |
| current, whole, settled (of the index); catching up by digests | synced, ready, drained; anti-entropy |
| hold; floor; marker; trail; draft; life | pin; watermark; directory marker; log tail; pending pack; incarnation |
| home, guest, crew | shard's leader, forwarded request, affinity group |
| steward, duty, roll call | maintenance owner, and its election |
| view | a caller's own refs, and hints |
| branch owner; a copy of a record; the queue's copy | shard's leader; cached record; rewritten commit |
| ticket (in admission; in the merge queue) | a request's permits; waiter |
| census (of listed refs) | headcount |
| rival, stand-in; to shadow, to swallow (of refs' names) | namesake; to be taken for |
| root group | catalog group |
| landing queue | merge queue |
| guess, peek; screen; prove; patience; settle a swap | local read; precheck; connectivity check; timeout; resolve |
| move a ref; move a slot | update; migrate |
| survey, census; chore | shard scan (of etcd's members: member reports); task |
| sweep of holds; sweep in a fetch; sweep of hints | expiring pins; exhaustive search; expiry |
| merging packs; nudge; head and tail of a line; refill | compaction; compaction request; large and small tier; replica rebuild |
| gate; seat; era; reign; heir | rejoin; member ID; recovery epoch; term; transferee |
| vigil; courier; echo; witness | leader failure detector; commit notices; stale acknowledgement; term confirmation |
| recall; mirror (of a shard); feed | read cache; list cache; watch multiplexer |
| lane; slot (in admission; in a view); room | queue or connection class; permit; cell; memory permit |
| outline; scout; ladder; racer; flight; shun | line filter; prefetch; have samples; contending client; singleflight; circuit breaker |
| `ledger`, `history`, `view`, `land`, `home`, `quorum`, `hint` (packages) | `refdb`, `objectdb`, `advertise`, `mergequeue`, `forward`, `etcdgroup`, `index` |
