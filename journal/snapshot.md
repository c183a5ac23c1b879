# Trunk's tip is read from a stored snapshot

## Problem

Deltas point backward, so the newest files end the longest chains, and a chain is followed one block at a time. With 125 MB of history
in a bucket 25 ms away, a cold push of ten files took 22 s and a cold depth-1 clone 76 s, which read 97% of all blocks. At
600 GB no cache holds the indexes, so cold is usual. Each gateway also built [its own cache of checkouts](shallow-checkouts.md), at
four to six times stock Git's CPU.

## Options

| Option | For | Against |
|---|---|---|
| Keep each gateway's cache, and follow more chains at once | no new stored thing | every gateway still reads all of history, and a chain of 50 is still 50 trips |
| Store the newest version whole, as Git does | no second copy | a prefix of a line could no longer be sent as it lies, and every push would rewrite old packs |
| One stored pack of the tip, and a thin difference for each clone | simplest to read | all of it is written again as trunk moves, or clones are sent what has been replaced |
| **Stored layers, with the graph of their trees** | exact for any commit; a renewal writes what changed; one build for the cluster | a second copy of one checkout, and its replaced layers for a grace period |

Only the last was built. [The earlier entry](shallow-checkouts.md) turned a stored checkout down because it would have to be repaired,
drained, checked and withdrawn. None of that proved necessary. Trunk's record names the layers, so the orphan scan, pins and read leases
cover them, and a reader finds them with no call. A layer that is lost, or whose nodes depart, is made again. And since a clone marks only
what it reaches, a snapshot of dropped history gives nothing out.

## Figures

    scripts/bench cold

The history is generated: 239,000 objects, 11,000 commits and 63 MiB. Every node has just started, and the bucket is 25 ms away. The
client drops the pack unread. *Before* is one run of `b42019b5` on a crowded machine, where the time is nearly all trips. Starred times are
the range of three runs of `adf96029` on a quiet machine, and the others are single runs on the crowded one.

| | Before | Bucket reads | With the snapshot | Bucket reads |
|---|---|---|---|---|
| Push of ten files | 13.8 s | 469 | 0.77 s* | 25 |
| The same, `--no-thin` | 15.1 s | 480 | 0.80 s | 25 |
| Depth-1 blobless clone | 20.5 s | 711 | 0.26 s | 7 |
| Depth-1 clone, 47 MB | 35.1 s | 2,247 | 0.60 to 0.66 s* | 7 |
| Its gateway's CPU; stock Git's is 0.8 s or more | 5.3 s | | 0.34 to 0.35 s* | |
| The same, warm | 0.11 s | | 0.12 to 0.13 s* | |

Go's first 12,000 commits along trunk (113,000 objects, 35 MiB) were tried only once the design was fixed. These are single runs on the crowded machine.

| | Time | Bucket reads | Gateway's CPU |
|---|---|---|---|
| Depth-1 clone; stock Git's CPU is 0.77 s | 0.32 s | 7 | 0.10 s |
| 1,000 files by id, as a sparse checkout asks | 0.8 to 0.9 s | 170 | 0.19 s |
| Depth-1 clone of a commit 1,000 behind the snapshot | 12.2 s | 351 | 1.3 s |
| The same, once its missing trees were read side by side | **4.5 s** | 331 | **1.1 s** |
| Push of ten files, once the advertisement read side by side too | 0.45 to 0.69 s, in four runs | 6 to 23 | |
| Depth-1 clone, with all history on the pack nodes | 0.25 s | | 0.08 s |

## What we got wrong

**A push's trips were mostly not the push's.** With the snapshot it still took 0.77 s. Its own lookups were three trips: the packs' tables of
commits must all be asked, and now are at once. The rest was the advertisement, which read its samples of trunk one after another.
Those are now read at once. At `a4bc44d0` the push took 0.38, 0.40 and 0.44 s on a crowded machine. With the bucket 500 ms away it took 3.5 s, so it makes six trips at most.

**A filter for each large pack would not help a cold search.** It is itself a block to read in each pack, as the id table is. The snapshot
knows each object's position, so a lookup of anything at the tip searches one pack. Any other searches all the cold ones at once.

**The disk cache need not outlast a restart.** It could save only the half second between a cold clone and a warm one.

## What it costs

A commit far from trunk's tip gains only what it shares with the snapshot. Its other objects are walked at every clone, where the old
cache kept their graph. Their entries are still cached, in a plain ring that does not outlast the process.

A clone that is being sent a layer when its last copy proves unreadable fails, since part of an entry may have gone. The next is walked.
