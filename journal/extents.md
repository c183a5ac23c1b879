# A trunk that is larger than any disk

## Problem

One worker compacts a line, a writer preferred its own disk, and nothing moved. So one node held all of trunk. Merges made
packs of up to 64 GiB, and needed room for a second copy. A trunk of 300 GB could not live on disks of 30 GB.

## The shapes

Only the last was built. The others were rejected by reasoning.

| Shape | For | Against |
|---|---|---|
| An immutable manifest, stored as a pack | The record stays under 1 KB. | Each repair or move writes a manifest. Scans, drains and restarts must read them all, though a shard's scan may do no I/O. One lost manifest loses 64 GiB. |
| The manifest as a second record of the slot | The same, and one scan sees both. | Pushes read trunk's packs while its shard is down, so manifests need copies in the index, a cache, and a rule for stale ones. They need a collector too. |
| Packs that stop at 1 GiB, under a list with one merged index | No byte is shared. | A position is never divided, so one commit of 5 GB breaks the bound. The list is a manifest, and the merged index is a second format for every reader. Without it a lookup searches 300 packs. |
| **Extents listed in the record** | No new kind of object. The pack's format, its readers and the number of packs that a lookup searches stay as they were. | The record grows, by about 35 bytes a GB. A transaction has 512 KiB, so a line ends at several TB. |

## How large an extent is

`go test ./internal/repo/line -run FullSize -v` grows a line to 300 GB with the real writer and the real choice of merges, on a
store that keeps only sizes. Each cell has pushes of about 8 MiB, 100 MiB, 1 GiB and 8 GiB. Every row ends with 16 to 20 packs.

| An extent ends at | Shared from | Record, KB | Writes a byte | Most GiB that one merge wrote |
|---|---|---|---|---|
| never, as before | | 0.6, 0.5, 0.5, 0.4 | 5.2, 3.8, 2.8, 1.7 | 63, 36, 61, 60 |
| 256 MiB | an 8th of that | 37, 34, 23, 13 | 3.0, 1.9, 1.0, 1.0 | 2.2, 1.6, 1.4, 1.2 |
| a 128th of the line | an 8th | 22, 20, 14, 12 | 3.5, 2.0, 1.1, 1.0 | 3.3, 6.0, 8.4, 1.3 |
| **a 32nd** | **an 8th** | **11, 11, 10, 6** | **3.7, 2.1, 1.2, 1.0** | **3.8, 7.2, 6.3, 1.4** |
| a 32nd | a 16th | 12, 18, 15, 6 | 3.7, 2.0, 1.1, 1.0 | 2.9, 3.8, 3.4, 1.2 |
| a 32nd | any size | 17, 22, 17, 6 | 3.7, 2.0, 1.1, 1.0 | 2.9, 1.4, 1.7, 1.2 |

A fixed size fails at both ends: the record is large, and a trunk of 480 MiB has two pieces for twelve nodes.

So a large merge does still copy: its index, which is 2% here, and small extents, which it joins. That was a fifth of the
worst merge. To share those too doubles the record and saves a tenth of a write a byte. What a merge writes is spread like the rest.

## Deleting

A merge's pin names extents that the new pack has too, so the plain expiry of pins loses data. `reclaim.pml` fails without each of
four rules: a pin deletes no extent; the swap checks that the inputs are still in the line; a lease covers all of its pack's
extents; and a record that cannot be read stops the scan. Extents count up from their pack's first name, so a lease need not list them.

We first left extents to the shard scan. A test of dropped history then failed: space must be back in about three grace periods,
and a scan's period grows with the cluster. So whoever releases extents now scans their slots.

## Moving

| Way | Verdict |
|---|---|
| Write the extent again under a new name | It needs no new rule. But it copies three times as much, and the space comes back an hour later. |
| Delete the old copy behind the pack watermark | A node would have to keep an epoch for each copy, and a copy that took over a minute would be fenced every time. |
| **A ticket from the node, which any confirmation cancels** | It keeps nothing on disk, and is safe whatever the record says: `shed.pml`. It reads each remaining copy once more. |

The first fault run failed its rule `repair`. `fsck` read a record, the mover then moved a pack, and `fsck` called that pack short of copies.
It now reads the record again. The same run then passed: six nodes, tiny limits, seven faults and 3,246 pushes.

## On twelve nodes

`scripts/bench disks`, with the usual limits and a grace period of 4 s. These are MiB on the fullest and the emptiest node.

| After | At b42019b | With extents, two runs |
|---|---|---|
| 80 pushes of 6 MiB | 480, 0 | 126, 115; 126, 116 |
| one more of 480 MiB | 960, 0 | 246, 232; 250, 228 |
| three nodes join | 960, 0 | 200, 182; 201, 184 |

Merges replaced 876 MiB there, and shared 786 of them. On six nodes, a push of 1,104 MiB spooled 1,024 on its gateway, and left 532 to
572 on each node. The same pack as 2f65cbc stored it, whole, was divided within 20 s of the upgrade, and passed `fsck`.

## What is left

- The bucket keeps whole packs, so merges there still copy. Each upload waits for the bucket marker, and extents would multiply those.
- A pack is lost with any one of its extents, and `mend` rebuilds all of it. More sets of three dead disks now hit trunk.
  Its other extents are still repaired, and in a trial they outlasted a wipe of each node in turn. But `mend` does not read them. With one extent of seven lost,
  a backup of the first four positions left the last three lost, and it took a clone to finish.
- A push holds its commits and trees back on its gateway's disk, however many they are. Only its spool overflows to the nodes.

[A run at 632 GB](full-size.md) has since tried them.

## Finer points, as built

A record that cannot be read stops the deletion of extents in its slot.

A merge still copies whole packs, very small extents, and whatever goes to the bucket.

A slow reader whose nodes have all shed a pack asks the others.
