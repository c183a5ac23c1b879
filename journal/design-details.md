# Details that the design pages leave out

**The problem.** The design pages had gained a sentence for each fix, and a model that reviewed them could no longer find the idea among the exceptions. One example:
"three times what is free for what large requests keep, seven times for what they work on".

**The choice.** Each page keeps the idea, the invariant and one example. Most of the exceptions were already in the comment beside their code, and were cut.
Those below were not, or not in one place. They are as built in 0.5, and the tests are what keeps them true.

## Admission

- While a node cannot confirm a credential, its answer pauses, for 30 s at most. The outcome of a change is always told. A few routes (`api/outage.go`) answer without a majority.
- Clients may have half of a node's file descriptors. Beyond that, a newcomer displaces a connection of whoever has the most.
- A burst waits for up to a minute, and a clone for an hour. Probes of health, pushes that have begun, and callers who lately landed a change are never shed.
- A node has 256 to 1,024 permits. Pushes that wait for their shards count in its backlog, so slow shards shed advertisements. While one credential has over half of the permits, the others have a reserve.
- Clients that keep losing a race are held for up to 2 s, outside every queue.
- While most nodes are short of cores or have slow disks, the timeouts that would call a shard dead [stretch](stretching-timeouts.md), up to sixfold.
- A request is long after 16 MiB of work, and then gives up its permit. With over 4 MiB in use, or 2 MiB kept while it waits, it queues for a memory permit, of which a token may have half.
  After a minute it goes on without one, if its credential then has no more than is free. Each user may have one such request.
- The requests' allowance is at least 1,280 MiB, of which 512 MiB is reserved for work that waits for no client, and for two administrators' transfers. A request under way waits up to 20 s for room, or loses its SSH connection.
- A credential may have three times what is free for what large requests keep, seven times for what they work on, and fifteen times for small requests. So some is left for a newcomer.
- The backstop begins once three quarters of the memory is live. Strangers then have 32 MiB, and large requests get no more. It cancels no change.

## The cluster

- A change of the catalog returns once every node that is in touch has it. Any two changes conflict, so the leader batches joins and the like.
- Each group refuses a plan that is older than one it has acted on. The controller asks a node through others before it judges it.
- A recovery of the catalog *leaps*: it raises the revision, the epoch and the ids past any that the lost members could have given out.
- A shard's recovery begins a redundancy check too. The slots that remain are listed in the catalog, so a check outlasts any restart.
  `status` and `can-stop` also ask the nodes: each group's voters must be spread over the zones and able to call one another, and no node may have packs to fetch.
- A busy node among *n* has about 2*n* sockets. To relay every call would double its round trips and CPU. Joins and pings get rarer as nodes get more.
- Of two processes that claim one address, a peer hears only the one that it met last. Until a peer has been judged, an overdue call is hedged.

## The ref store

- On full cores the leader confirms its own term, for all its readers. Relays are √*n* of the *n* gateways. If they or the aggregator fail, a gateway asks the shards itself.
- A stale swap writes nothing, and is refused only after a linearizable read. A leader whose disk has failed, or who can call no one, hands over.
- Each move raises a slot's *generation*, with which its keys' new versions begin, so versions keep rising.
- The feed reads on past a consumer's unfinished work for up to 32 MiB, and a shard keeps its log for a consumer until its database has 2 GiB. A client's watch keeps its own cursor.
- A member answers only once a digest of its data equals another member's. One that is rebuilt checks what the leader sends, so one bad disk cannot become two.
- While a voter or a dead node has yet to be heard after a resume, workers delete none of the shard's orphans.
- A recovered shard's table of slots may be any earlier one. So it serves nothing until it has fenced, and read every other shard's table. Each slot then goes to the shard with its latest complete generation.
- A member that has not built its tables is passed over when its turn comes to lead. `fsck` checks the leader's, and has them built again if they are wrong. The tables pass over a lost pack until it is back.

## Pushes and the data model

- The usual small push reads only a replica's local record, which its swap checks. Only a linearizable read refuses a push, or calls it done.
- A pack's entry is copied unless a later request could not read it within its budget, as with a padded stream or a long chain of large deltas.
- A push is forwarded if it has one ref and up to 1 MiB. Nothing is forwarded where every node is a replica, nor for a shared line.
- A pack is sideloaded only if the shard's members are all in step and all hold packs, and any majority of them spans enough zones.
- A line has few bases. The new refs of a push go deepest first, so that they borrow one line. A new line that would have too many copies the small ones at the top of its stack.
- A stored value marks SHA-256 in its version byte, so it can be read without the catalog. A worker renews standby copies before it raises the watermarks.

## Listings and fetches

- Past 2,000 names, the next fetch that sends a pack drops those of deleted refs, keeps the latest 1,000, and says which others went. At 4,096 the fetch by name does so, and fails once.
  For 90 days after a recovery that may have lost names, each caller is told once. The name of a deleted ref goes after 90 idle days.
- The tag seal is in the slot of `main`, and keeps 16 notices.
- Git resolves `--delete v1` against what it is shown. So that is refused if a branch and a tag both have the name, and only one was sure to be shown.
- A have is shown only while a ref still reaches it. Some libraries keep one id for each name, so the likeliest comes last, and for them each line is repeated as `.have.N`.
- A fetch may meet records of several ages, so it checks that its spans hold all that the wants need. If a pack has gone before any of the answer has left, it starts again.
- Bundles last only seconds, so that they give out no dropped history late. The first filtered fetch of a protected branch shares its line. When trunk is forced, its snapshot is dropped.
- A node makes only a few large plans at a time. One that waits for its client moves to a temporary file, as do the ids that a fetch remembers. So no repository is too large to mirror.

## The merge queue

- After a lost race the queue builds half the batch. If a batch's push is refused, its changes are tried one at a time.
- A change with merges is compared with its *bare tree*: what those merges would have made if its new commits had all been empty. What Git brought back is then no part of it, and what the author chose in a conflict is.
- The key that signs landings is sealed under the cluster's secret. A repository keeps the public half of every key that has signed for it.
- Before a change is dropped, the branch is searched for it, since a commit can also come by a plain push, or beneath another change.
- A new version stores its record before it reads the queue, so of two that race, one sees the other. A force-push or deletion of the branch writes the head.

## Packs and maintenance

- A damaged copy is kept until repair replaces it, because its other blocks may be the last good ones. A pack node audits its database against its files at each start.
- Lookups and long reads have separate parts of the block cache, so a clone does not push out what pushes need.
- An extent is a 32nd of its line, from 4 MiB, and ends where a pack's blobs or structure do.
- A paused mover must not delete a copy that is needed again. So it takes a ticket from the node, and then has the others confirm their copies. To confirm a copy cancels any ticket on it.
- A pack in the bucket is lost if it is missing, has wrong bytes, or always breaks off at one byte while the marker can be read. So is one that alone gets errors, for 10 s of an `fsck` or in two scans in a row.
- A backup mends a line once its roots agree with those that have survived. Unless the catalog [vouches for it](vouching-for-backups.md), they are first verified as `fsck` would.
- After a recovery each creation asks every shard, until the directory markers are rebuilt. A line that had borrowed what was lost is *severed* at the first root that needs it, and everyone goes by its sound prefix.
- A cut rewrites the pack in which it falls. If the disks are too full for that, extents that hold only hidden entries first become *holes*.
  Hiding and cutting take two scans of every record. If those outlast two grace periods, so does the dropped history.
- Garbage may take two thirds of the room that live data leaves, or all but 32 GiB of it. Writes under way, orphans, scratch files and caches count as room. A shard that is down is awaited for two minutes.
- A reader takes a lease after 30 s, or once it has found a pack gone. Replaced packs then stay for up to 24 grace periods, or four minutes if that is more.
  A grace period after a line has lost its ref, its leases hold only for readers who keep within what other refs borrow.
- A run of packs is due at six times the size of its largest. Packs of 4 MiB or more have their own queue, and go to any bucket, as does a line that has been idle for a grace period.
  On nearly full disks a push compacts only what makes a small pack, and one that would add a 65th is refused for space.
- A scan rests in proportion to what it has read, so its cost is fixed and its period grows. A leaving node may go once the census has no row for it, and it keeps no slot.
