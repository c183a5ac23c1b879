# Making the fault checker able to fail, and able to finish

Figures are from a busy 32-core machine, or from virtual machines of 4 and 8 cores.

## Faults that catch a broken build

The first guess was that cutting a node off and then wiping it would catch a build that acknowledges a pack
once one node has it. It did not: a pack's copies and its swap travel the same links, so whatever lets the swap
through lets the copies through. They have to be parted by something that only packs mind. `starve` leaves a
majority too little room for packs but enough for records, and caught that build in its first 14 s.

A single long pause did not catch the build without the fence either. The pause must fall between a push's pack
and its swap, and the ref must not move meanwhile, or the swap is simply stale. So a tenth of pushes create a
branch that no one else touches, and `stutter` freezes one node many times. On 9 nodes with a grace of 200 ms,
that build lost one pack in 14,095 pushes; the real one lost none in 20,902.

## Keeping Porcupine's search small

An outage makes hundreds of reads of a hot ref overlap. Porcupine tries operations in the order they began, so it
often places a write too early, and then tries every subset of those reads before it takes that back.

| Tried | Result |
|---|---|
| Unknown writes may only take effect, or wait for the end | enough for short runs; two refs of a 64,197-operation run were undecided after 2 minutes |
| Also drop reads that a shorter read implies, and unknown writes that left no trace (6e82724) | that run took 0.8 s, but one of 170,031 operations reached 13 GB |
| In place of dropping, have the model refuse any step while a read could go first | that one takes 1.7 s, and a run of 2.6 million operations is judged too |

The last is kept. It leaves out no order that matters: an operation that changes nothing and can go now can be
moved to the front of any order that works. An undecided search counts as a violation. One family in a run of 3.8
million operations still was undecided after a minute, for its unknown creations. So the search is now first
tried without the unknown pushes that no one saw, which decides that family in seconds.

## Who is calling

On loopback every node has the same address, and traffic between nodes is encrypted, so a proxy cannot see whose
connection it carries. Network namespaces would tell, but need root. The rig looks the socket up in `/proc`
instead. Proxies also allow faults that packet filters do not: replies lost while requests arrive, and requests
that arrive long after their sender gave up.

## Wrong guesses about the load

With 200 user names at over 1,000 pushes a second, views fill up and every advertisement reads all their refs: in a
profile of one of three nodes, 26% of the CPU went to serving reads of records. Nine machines took 800 pushes a
second. With 45,000 names, and a somewhat newer build, they took 1,060, so runs on separate machines use that.

The last round went back to 200 names, on larger machines: nine of 6 cores took 1,290 a second between faults. Reading
back 20 minutes of that takes 4 more, so three short runs side by side end sooner than two long ones.

## The ref log

Once the log was promised whole, the judge took it as a chain of moves whose end is a read of the ref. Its first
run found two bugs, and the next ones three more, none of which touched a tip. Reading logs only at the end misses
holes that close by themselves, so the 24-node run reads them during the faults too.

## Twenty-four nodes broke the rig first

Two runs reported violations of liveness that were the rig's own. It scanned `/proc` once for each
of thousands of connections when a partition began, and healthy links waited with the rest: cutting off a zone stopped
progress for 30 s. With one shared scan the same fault took 5 s. Then proxies stopped accepting for good, most likely
out of sockets, as dials that had given up piled up behind a partition. They are now dropped if they never got a
byte, and the checker holds at most about 6,300. Someone else read each change, and found it as strict as before.

The layout earned its cost: it found the one loss of acknowledged pushes, which takes several spare nodes in a zone.

## Real histories, and a trunk that is forced

Plain Git crashed a node while the checker passed, since its commits had one parent and its lines never grew large enough
to be shared. It now makes merges, tags and stacks, and runs the nodes with tiny limits. Trunk is judged by its final
history, which needs no search but only works if it grows. So a forced trunk has a repository of its own, at a low rate,
and is judged as any branch is. The price is that nothing lands on a trunk that is forced.

The first judge of `-o merge` was wrong twice. It expected every reply to name the merge commit, and the queue names the
pushed commit when it finds that merged already: on a repeat, and also on a first attempt. Both commits are on trunk, at one position.

When fetching by name became a listing and a fetch by id, the checker at first listed a lone prefix, and not the names that
Git sends. It also dropped the listing from the record if the download then failed. Both are mended.

## What a whole deck found, once limits were tiny

A whole deck now takes a quarter of an hour, and leaves 15,000 to 20,000 refs. Each configuration had a machine of eight cores, which its
nodes and clients kept full. No run that was judged had lost anything. What failed was time, late in each run, in work that grows with the repository.

| What was late | Cause | Change |
|---|---|---|
| Removing a node, 102 s | Repairs went eight at a time | Small ones go 64 at a time, each line's in turn |
| Removing a node that was cut off, 98 s | Deletions waited for it | They pass over a silent node |
| Refs of live shards, while another was down | Each call to the dead shard took its whole patience | After an unbroken outage such calls fail early |
| `fsck`, over 90 s | Each id that does not exist swept every line, at 62,000 reads a second in all | Searches share a sweep, which then rests |
| `fsck` again, at 140 refs a second | We first blamed its cache, which let each proof read trunk's newer packs again. Mending that (21 reads for 60 in its test) changed nothing. Dumps then showed three refs in flight: tiny limits listed three to a page | Each page is twice the last |
| A node with a damaged disk, unsettled after 30 s | By reading: digests of 256 shelves at a time differed because of the writes between them, and a second damage waited for a whole round | Groups of 16, and a round that stops |
| "Healthy" after two joins, by 4 packs of 34,643 | By the log: a survey's chores took 10 s, before the next could see its repairs | The chores wait while slots are being struck off. Waiting only after a repair was not enough |
| A mirror, silent for 60 s | Dumps showed each entry being looked up in every line that was too long to remember. Besides, five bytes every 5 s is just under `http.lowSpeedLimit=1` | Ids are remembered once 16 lines are searched, and keep-alives come every 2 s |

These were [not enough](fault-runs.md#the-latest-runs) for three configurations. Chores are no longer put off: [repair has a loop of its own](repair-loop.md).

One more was a landing's "outcome unknown: conflict". A queue that took 2 s had been abandoned, so the next one's refusal proved nothing.
The first offer now stays open, and a refusal waits for it.

The shared sweep bounds the load, and not the wait. To be told that an id does not exist takes about 7 s among 16,000 refs with tiny limits,
and the 2,000 such questions of the read-back take ten minutes.

## Damage that no one has read

`flipped-rows` first left its victim running. `status` said healthy, the next fault wiped another member, the victim then met a flipped bit, and the group
stopped. That asked too much, since no member can know of a bit that flipped after it last read it. But the restart that was put in asks too little:
a damaged copy is to be made again with no operator.

So `rot` restarts nothing until the member has had its five minutes. In both runs the shard's damage was met within 2 s, and the catalog's only by
that periodic read. The fault first ended by wiping the other zones in turn, and a build without the periodic read passed, since the wiped member's
copy showed the damage in time. It now restarts the victim just as it wipes another zone, and that build fails.

The limit on a rescue was also raised after a failure, from three timeouts to six. No promise names a time for `coppice mend`, but that failure was
[a real defect](bugs/mend-one-line-at-a-time.md), and a repair gets three. It is three again.
