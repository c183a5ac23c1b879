# Small packs in segments, and not in Pebble

**Problem.** [Pebble held small packs](pack-nodes.md) so that we need write no storage engine. At saturation it was
a fifth of all CPU, hints included, and it set the wait for the disk too:

| | Share of CPU |
|---|---|
| Reading: Pebble fetches a whole pack for any block of it, from the disk once it has left the memtable | 8.3% |
| Flushes and compactions | 5.4% |
| Committing, and writing the log | 6.2% |

A pack was copied six times in memory and written twice, to the log and then to a blob file. Blob files also needed three of
our five workarounds, and a read error in the middle of rewriting one could still crash a node. No setting removes the second
write: Pebble cannot keep a value where its log put it.

## Options

- **Tune Pebble further.** We had tried blob files, direct writes, memtables and batching.
- **A file for each pack.** Creating a file and syncing its folder, 3,000 times a second on each node, shares no fsyncs. Not built.
- **Append packs to a file, and index them in Pebble, with an fsync for each.** That is two fsyncs in turn. In parallel, a crash
  can leave an entry with no bytes behind it. Not built.
- **The same, but each record says whose it is,** so that the index needs no fsync and is caught up after a crash. Chosen.

Pebble still does all that is hard: ordering, lookups, listing, and hints. What is ours is an append, a replay and a rule for
reclaiming, in `packstore/segments` and `nodes/{small,reclaim,salvage}.go`. It replaced 250 lines of care for blob files.

## Measured

On a shared machine, in ten cores, one run each (`scripts/bench peak --users 3000 --clients 128 --warmup 8s --duration 12s`),
a node wrote 46 KB to its disk for each push where it had written 94, and read nothing where it had read 16. Puts and reads
together fell to 8-11% of CPU. On 32 EPYC cores, in turn, three runs each, with
`scripts/bench latency --users 3000 --warmup 5s --duration 10s`:

| At 3,000 pushes/s | p50, ms | p99, ms | CPU per push, ms |
|---|---|---|---|
| Pebble (`1dc86b4`) | 67\*, 14.4, 12.7 | 197\*, 36, 34 | 4.88\*, 4.89, 4.66 |
| segments | 13.4\*, 10.8, 10.5 | 35\*, 23, 22 | 4.52\*, 4.41, 4.32 |
| allocated in advance | 12.0\*, 10.4, 10.7 | 32\*, 25, 33 | 4.51\*, 4.31, 4.39 |
| and with `O_DIRECT` | 14.8\*, 13.0, 13.5 | 38\*, 29, 32 | 4.39\*, 4.16, 4.32 |
| 1 ms between fsyncs, and 2 ms for hints | 10.5\*, 11.4, 10.2 | 23\*, 24, 21 | 4.44\*, 4.57, 4.37 |
| only the newest 512 MiB in the page cache, and 2 ms for hints | 11.7\*, 10.4, 10.5 | 26\*, 21, 23 | 4.49\*, 4.40, 4.36 |

\* The first round, when the host was crowded and the machine's memory untouched. The variants are switches in `4af3370`.

**Direct writes lost, though they had won for blob files.** A push reads about three blocks of its branch's recent packs, and
each then waited behind the fsyncs. So segments go through the page cache. Allocating in advance saved nothing, since the
first write to such space still changes the file's metadata. That file system has no journal; on one that has, each fsync of a
growing file is a commit of it, and we have not measured that. Hints no longer share the packs' fsync, so theirs is now 2 ms apart.

The page cache has one price. In a virtual machine whose memory has never been touched, filling it was 13% of all CPU, and the
first run cost 3.9 ms a push where the next cost 3.1. That ends once the memory has been used, so warm such a machine up.

## Reclaiming

The index is the only record of what is live: a round tallies it by segment, and so keeps no counts that a crash could spoil. It
reads the whole index twice, so it waits until an eighth of the node's bytes have been deleted. Punching holes would copy
nothing, but rounds every pack up to a page and is not portable.

How empty a segment must be trades disk for copying. One run each of 155 s on a very busy machine, with
`SERVER='dev --grace 5s' scripts/bench churn --users 3000`, in which 4 GB were pushed and none missed:

| A segment goes when it is | Copied, on each node | Files over stored bytes, after 120 s | CPU per push |
|---|---|---|---|
| half garbage | 3.8 GB | 1.5 | 5.5 ms |
| **two thirds garbage** | 2.1 GB | 1.8 | 5.4 ms |

Pebble's files were 1.7 times, over twenty minutes. At worst ours are three times, until the disk is nearly full: then a segment
goes at an eighth. Survivors are appended among new packs, and so may be copied again; giving them segments of their own was not tried.

## What went wrong

- The first version gathered a batch in a pooled buffer. Under a stalled disk, growing those was 23% of all bytes allocated.
- Opening the segment for each read cost as much as the read.
- Cutting a corrupt table out of Pebble does not hide it from iterators until a flush, if the cut overlaps recent writes. Now
  they always do, so the scrub that followed met the table again, and gave up for ten minutes. An old test showed it.
- A model reading the code found that a restart while a lost index was being rebuilt made the other segments look like garbage. The loss is
  now noted in a file first.

## Reusing the page cache

On 24 virtual machines that give free pages back to their hosts, writing segments was 3.9% of the CPU, and syncing them 1.2%. So pages go once they are 256 MiB and 20 s behind the end, in steps of 2 MiB.
The price is a read of the disk for an older pack that no cache has. In the next profile the writes were 1.3%, with other changes too. Dropping only followers' copies would spare leaders that read, but copies share pages, and others read any replica.
