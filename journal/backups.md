# Backups that need no pause, and hold nothing back

## The problem

A backup froze every node, and restored only at the same addresses. One that runs beside pushes takes hours at 600 GB. Meanwhile
packs are merged and deleted, lines are cut, and `x` may be deleted to make room for `x/y`.

## Options

Only the last was built. The figures for the others are estimates.

| Option | For | Against |
|---|---|---|
| A Git mirror or bundles | Any Git reads it. | No policy or log. A restore pushes everything again, at 8,800 objects a second: three hours for 100 million. It keeps no positions, so it cannot replace a lost pack. |
| Copy packs by name | Very simple. | Each merge has up to 64 GiB copied again, and a copy must end within the grace period. |
| A job in the catalog, with a leased hold in each slot that stops reclaim | It scales with the shards. | A new watermark, a lease and a loop. Three hours of hold keep 4.7 TB of garbage, unless it is narrowed as it goes. Nodes cannot write to the caller's folder. |
| The caller drives stateless steps, and copies lines by position | Nothing is held, and no node keeps a job. | All bytes pass through one node and one client. |

The hold proved needless. A backup promises only that each ref is closed and as new as the start. History is reclaimed only once
its ref has moved, so whoever finds it gone reads the ref again. The same argument settles `x` against `x/y`: if both were seen, each was
absent at some moment since the start, and either may be left out. A resumed backup is just a new one, which takes slices from
the old one's checkpoint and no refs.

## Smaller choices

- **A shared line is restored into a pin, and its ref begins a new line.** Trunk may be read at position 100, and a later branch need
  it up to 120. Trunk's own record cannot have those 20. The price is one more base on trunk for each restore.
- **Private lines are restored as ended.** Otherwise the original and the copy would put different commits at one position, and could
  not follow one another in a store. Keying slices by cluster would also do, but the first backup after a restore would then copy everything.
  The price is that the first push to each restored branch copies or shares its line.
- **A restore does not run `fsck`.** Checksums cover each slice from the node that read it to the node that writes it. In a disaster, hours
  of hashing or one bad branch should not keep the rest away.
- **A lost pack fails the backup,** unless an earlier one has those positions. To leave the ref out would let a prune trade a whole backup for a partial one.
- **A prune takes no lock.** A lock that a dead process left must expire by a clock. A list of condemned files need not.
- **Hidden repositories stay among the others, under a reserved name.** A map of their own would have to be added to every background loop, and
  a loop that forgot it would let a deleted repository rot before it was brought back.

## Wrong guesses

- The ref log can be read last and restored as it is. It then tells of updates beyond the saved tips, so a restore trims it.
- Pieces of the log can be reused by id. Those still in records have none, and a repeat took the first of them for all. A test of pruning found that.
- `WritePrefix` can make slices. It reads the whole pack's id table, which for 64 slices of one pack is 64 times.

## Figures

`scripts/bench backup` and `backup-bulk`, at small sizes: one run each, on three nodes with their data in memory, and on a machine
of 32 cores with a load of 60 to 160. They show the order of magnitude, and no more.

| | Time | Client's memory |
|---|---|---|
| First backup of 200,000 branches, each with a pack of one empty commit | 17 s | 113 MiB |
| A repeat, which copied no history | 6.7 s | 99 MiB |
| Restore of 202,000 such branches. Pushing them had taken 87 s | 135 s | 146 MiB |
| Backup of 1 GiB of trunk; `dd` wrote as much in 0.9 s | 3.5 s | 116 MiB |
| Its restore, to three replicas | 12 s | 122 MiB |

Push p99 alone and beside a first backup was 49 and 49 ms, 76 and 143, and 120 and 231. With 30,000 branches it was 31 and 76, 93 and 45, and 44 and 34.
So these aims are not shown: p99 within 1.25 times, half the speed of the disk, and a restore of 3 million branches in 15 minutes.
All need a quiet machine. The client holds one entry for each shared line and each file, and none for a private line.

### On a quiet machine

Three runs of each, in turn, with 300,000 branches of one commit on three nodes, 32 cores and ext4. The copies were not checked with `fsck`.

| Seconds | First backup | Repeat | Restore | Client's most memory, MiB |
|---|---|---|---|---|
| As it is | 12.6, 12.9, 13.6 | 3.5, 3.6, 4.4 | 17.2, 19.8, 20.7 | 155 |
| With each restored pack sideloaded in its swap, and the bundles' buffers reused | 11.1, 11.5, 16.8 | 3.6, 3.7, 4.6 | 17.5, 18.3, 21.7 | 168 |

We had guessed from the busy machine that the restore was the worst gap. It is not, and the second row is within the noise, so it was not kept.

Push p99 was taken at 9fbd6306, with 100,000 branches and 1,000 pushes a second, for 8 s a time. Two of four rounds miss the aim of 1.25 times.
The median rose by under 1 ms. A third run's figures were lost behind the warnings of `fsck`, which passed with 68 packs short of a copy.

| Push p99, ms | Run 1 | Run 2 |
|---|---|---|
| Alone | 24.8, 18.4 | 21.2, 21.6 |
| Beside a first backup | 36.2, 40.0 | 20.8, 23.2 |

The restores that followed took 8 s and 357 MiB, and counted 836 and 936 MiB as copied for 680. A busy machine showed the same, with 366 for 325.
There a swap had met a renewal of its own pack's lease, which failed the whole batch, and the batch was sent again. Such a swap is now repeated.

| 1 GiB of trunk, seconds | |
|---|---|
| `dd` with a sync | 0.49, 0.51, 0.55 |
| Backup | 1.5, 1.6, 1.6 |
| Restore, which writes three replicas to that disk | 1.9, 1.9, 1.9 |

### 3 million branches

This is one run of `ROUNDS=0 UNCHECKED=1 scripts/bench backup` on the quiet machine, at b605db86 with minor changes. Making the branches and
the first backup took under 13 minutes together, so the backup meets the aim of 15, though its own time was not captured. A repeat took
38.5 s in 144 MiB. The restore was not reached.

### Faster bulk

Each row of 909d8888 was timed twice in each of three runs, on 1 GiB. The first run's host was busy. Every row also has ce53b511, in which the node
writes each slice straight to the answer, and not through a pipe. We had guessed that the pipe was the limit, but the first row is no better than the 1.5 to 1.6 s above.

| Seconds | Run 1 | Run 2 | Run 3 | Client's most memory, MiB |
|---|---|---|---|---|
| No pipe, and nothing else | 2.5, 2.4 | 1.8, 1.6 | 1.4, 1.4 | 168 |
| Hashing each bundle beside storing it | 2.4, 2.5 | 1.6, 1.3 | 1.5, 1.2 | 148 |
| Storing 16 bundles at once, and not 8 | 2.4, 2.1 | 1.6, 1.2 | 1.5, 1.3 | 159 |
| Reusing the bundles' buffers | 1.9, 1.9 | 1.3, 1.1 | 1.3, 1.1 | 122 |
| **The last two together** | 2.0, 1.7 | 1.3, 1.0 | 1.1, 1.1 | 127 |
| The first row, into memory | 1.9 | 1.3 | 1.4 | 143 |
| `dd` with a sync | 0.70 | 0.52 | 0.48 | |

So the limit was the client's one goroutine that fills fresh bundles, and not the disk or the hash. The bold row was kept. It goes at 35 to 52% of the disk's speed,
and 42% at the median, so the aim of half is still missed. The pipe stays out, since that row was not timed with it. The trial kept its spare bundles in a channel, where the code has a `sync.Pool`.
Next would be slices side by side,
for which the client must learn where each ends before it has read the one before.

### A backup that gives way

909d8888 also has a gentle backup, which reads 4 slices at once and not 128, and lists 256 refs at a time and not 4,096. That is the most that a backup which
narrows beside requests could gain by those means. The load was 1,000 pushes a second for 6 s, into 100,000 branches. Each run was cut short, and the first two had a busy host.

| Push p99, ms | Run 1 | Run 2 | Run 3 | The backup's seconds |
|---|---|---|---|---|
| Alone | | | 18.2 | |
| Beside a usual backup | 32.8 | | | 5.5 |
| Beside a gentle one | 27.4 | 55.0 | 37.7 | 9.3 to 11.3 |
| Beside a usual one into memory | 169.4 | | 19.7 | 4.5 to 7.1 |

The gentle backup takes twice as long and still doubles p99, so it was not kept. The last figure suggests that pushes wait for the disk, which the benchmark's
backup shares with all three nodes, as a real one would not. But that is one figure, and run 1 is against it. Time a backup to another disk before building anything more.
