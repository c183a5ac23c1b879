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
