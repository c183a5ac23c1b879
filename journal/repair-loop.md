# Recovery that does not wait for chores

Three configurations of the fault checker broke its 30 s bounds, late in long runs on full machines. An expiry was late, a
redundancy check stopped at its last slot, and a wiped node was not ready. Their logs were not kept. So we sampled goroutines
in shorter runs of five replicas with tiny limits, and read the code. **The three failures themselves were not reproduced.**

| Seen | Why it would be late | Change |
|---|---|---|
| A survey did its repairs, the redundancy check and its chores in turn | Each waited for the others | Repair and the check have a loop of their own |
| In most samples the sweep was removing holds, one batch at a time | It kept surveys out until its last batch. And a check, a drain and a refill each wait for the sweep to remove the holds of dead writers | Batches run side by side, and a survey waits only for those under way |
| `task=hint context deadline exceeded` | The roots of a refused push were looked up in turn. Orphans of 699 and 713 roots each used up the 10 s | Sixteen at a time |
| By reading: a wiped node that waits for a slow write scans again and again | Each scan copied some pack of a new push, which counted as progress, so its patience never ran out | Packs from after the wipe are copied, and not counted |

Copying was not the trouble: a wiped node fetched 16,721 small packs and was ready 3 s after it started.

## How to separate repair from chores

| Option | Verdict |
|---|---|
| Put chores off while a check advances (2689ea1) | It took a flag, a counter and a bound, and made expiry late instead |
| Two loops, each with its own full scan | Not built. It doubles the cost of a cluster in which all is well |
| The survey hands its list of repairs to another loop | Not built. A list waits behind a long drain, goes stale, and would copy packs a second time to other nodes |
| **The survey names slots, and the repairer takes a census of just those** | Chosen. Its evidence is always fresh, it is idle while all is well, and a check's last slot costs no listing of the others |

## Draining a node

A pack took two swaps of its line's record, and a line's packs went in turn. Now a line takes two swaps, and 256 lines go at once.
Both swaps stay, because a new copy counts only if it is found after it was listed. We did not batch the copies into one call:
small calls already share packets and fsyncs.

`coppice dev --nodes 4`, `coppice bench populate --commits --branches 40000`, and `coppice node remove` of a member of the shard.
There were no pushes, and other work kept the machine at twice its cores. Each time includes a fixed wait of 5 s for writers.

| | Before | 6c0f10b |
|---|---|---|
| Seconds until the node has left | 16, 16 | 9, 8 |
| Seconds of CPU, over all nodes | 29, 26 | 19, 20 |

A drain does not yet yield to pushes, and its cost to their p99 was not measured. A census keeps 50,000 repairs, so a drain of
millions reads the shard's records once for each 50,000.

## Stopping

In a run of nine nodes, a node that was stopping waited out its whole patience in five removals of six. Its logs showed fetches of ids
that do not exist, which had waited up to 59 s for a shared sweep. Those are now told to try again when the drain ends.
Other requests get 20 s, and not 30, so a node with the usual drain is gone before Kubernetes would kill it.

## What the next long runs showed

On b275aee, `five-replicas` and `bucket` still failed `recovery`, for other reasons. Neither is mended by the changes above.

- In `bucket`, a bit was flipped in a Pebble block of 1.6 MB, and the node took 28 s to report it. Before Pebble reports a bad checksum it
  looks for the flipped bit, with up to 327,680 checksums of the whole block. We guess that the block held one large set of hints.
- In `five-replicas`, five nodes had joined five on a machine of 8 cores. After 30 s every node was still refilling, and two groups were still moving members.

We then made five changes, and kept the first though it was not the cause.

| Found | Change |
|---|---|
| That file went on failing reads after it was cut out. An earlier cut had split it into two tables, and the second was taken for a repeated report. | A report is known by its bounds too. A test fails without that. |
| Only the set of shared lines can grow to 1.6 MB, with 4,096 copies of records. We did not read the block itself. | It keeps 512, and a second set has the names. With long records, a block can still be that large. |
| A node handed over the index one partition and one owner at a time, and each call waited for a disk. | One round of calls carries 64 partitions. |
| The catalog group's five members moved one after another to the emptier nodes. | It no longer moves for the sake of load. |
| A wiped node of 27 compared its index with one peer at a time, and on 8 cores was not ready in 30 s. | It asks up to eight at once. |

With the hand-over and the catalog group mended, `five-replicas` failed at the same fault on 8 cores, at a load average of 37. One member's move took 13 s there.

A reader of those changes found an older race: a write reached Pebble outside the lock under which a set is compared and deleted. A test lost an entry within 250 tries, and
a set is now kept while its partition has a write under way. The smaller set has a cost that we accepted. Removals count towards its 512, so if that many shared
lines are reclaimed while trunk is idle, trunk's copy is gone until trunk next changes.

On bedbb9b, `bucket` failed a third rule: after 25 minutes of load, `fsck` took over 90 s on 8 full cores. We have not looked into that.

## Finer points, as built

- A departing node stays listed until other nodes, in enough zones, have been listed and then found to have the pack. It
  stays a member of the cluster, even if it is dead, until nothing lists it.
- A node that knows that it is leaving takes no pack from another node, since that one may not have heard.
- A node that lacks its copy and cannot take it, because its disk is full or its file system is damaged, departs too.
- Repair deletes no copy. The mover deletes the large ones that are left over.
- `fsck` does not wait for repair. It has a node fetch again, at once, a copy that it finds damaged.
