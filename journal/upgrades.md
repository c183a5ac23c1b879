# Upgrades

## The problem

`2f65cbc` refused the folders of `bd82da2`, and its only advice was to import into a new cluster. Nothing said which format a cluster was in, so no release could change one without an outage.

## Keeping old and new nodes apart

Old nodes know nothing of formats, and etcd's dialler cannot be given a check. So a new node's Raft messages would reach an old server.

| Option | Result |
|---|---|
| Refuse in `VerifyConnection` | Misses etcd's outgoing connections. |
| Use the serial number that `2f65cbc` refuses | `bd82da2` does not refuse it, and serial numbers name processes. |
| Move the cluster's id to another field of the certificate | An empty old node would take its peers for blank founders, and name a new cluster. |
| Change the host name in certificates | Chosen. Whichever end dials refuses, etcd included, and the error carries the old certificate, which says whose it is. |

From format 3 on, a certificate gives a range of formats, and both ends check that the ranges meet.

## Format 0

The first guess was that it lacked only etcd's checksums and the bucket's new marker, since only those commits raised the number. A diff of the encoders showed more:
lines and watermarks had gained fields in the middle, with no change of any format byte. So a value cannot say which form it has.

A cluster step could not do it, as a shard cannot read its own slot table. Converting the database in place cannot resume, and leaves old values in Raft's log,
which a member that is behind would be sent. So each member's database and log are transcribed to a new folder, with the same revisions and indexes, which then takes
the old one's place. Every member gets the same bytes, so one that comes late still matches. The index's copies of records are dropped.

The bucket's marker is converted by a folder step. The catalog cannot tell format 0 from 2, so a cluster step would have made every upgrade wait for the bucket.

## While the cluster migrates

The first plan held back the whole API. But after a full stop a group waits for every voter, so one dead machine would have left no way to run `coppice resume`.
The routes that mend a cluster stay open.

## Finishing a rolling upgrade

One write of the new format is not enough: a node can step back between the check and the write, and serve from its cached catalog. So the catalog first names a target,
each node records that in its folder, and only then does the format rise. Dead nodes get no exemption, since one may only be paused.

## Rewriting records

At first any failed swap ended the step, which was then run again. With 3 million branches and a build that loses one reply in ten, it never ended. A batch is now sent again.

In the end no step of format 3 rewrites records. The rewriter is now [part of the test build](../test/devcluster/testdata/newer_migrate.go) that plays a later release, where a step that needs it can take it from.

## Numbers

One run each, on four cores of a machine whose load was over 60, with the folder in memory. One shard held all 3 million branches (992 MB). `fsck` passed afterwards.

| | Time |
|---|---|
| Transcribing format 0 | 29 s |
| From the start until the shard served | 66 s |
| From the start until ready | 102 s |

## Format 5

Release 0.5 changes how listings are made. To run beside older nodes would have kept both designs, so this upgrade stops the cluster once, as that to format 3 did.
That took two constants: the oldest format served is now the newest. The 14 tests of the format before a write went, and so did the allowances for what
a node of 0.3 does not answer. Rolling upgrades are still tested, against a build that has a later format.

A node whose folder has been migrated does not exit when it meets an old one, or one stray node could stop the rest. The old one exits, from 0.3 on.

The real programs made 3,015,000 branches for 45,000 users, on six nodes with two shards. The folders were in memory, on 32 cores that others kept at a load of 10 to 150.
Each time is from the start of all nodes until a push succeeded.

| From | Runs | CPU of all nodes |
|---|---|---|
| 0.4, restarted with no upgrade | 12 s, 20 s | 95 s, 103 s |
| 0.4 | 46 s, 44 s, 50 s | 270 to 302 s |
| 0.4, after all nodes were killed in the scan of refs | 31 s | 284 s |
| 0.1 | 51 s, 51 s, 53 s | 339 to 359 s |

No node took over 2.3 GiB. What grows with the branches:

| Work | When | Spread over |
|---|---|---|
| Each shard loads its refs | Any start | Its members |
| One scan of refs. Since [the index went](no-index.md#the-migration), also one write of each fetched name | Always | One node reads all shards at once |
| One more scan, to settle doubts | From 0.1 and 0.2 | One node |
| One more, for owners | Before 0.4, if a credential's name has a colon | One node |
| Transcribing each member, 7 s here | From 0.1 | Its node |

The steps for merge queues read only their records, of repositories from before 0.4. Real disks, branches with commits of their own, and many repositories were not measured.
