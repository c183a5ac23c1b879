# Git LFS

**The problem.** A team with large files could not move in: an import left them behind, and a push had nowhere to send them. They
need all that packs have: a quorum, repair, drains, the bucket, fsck, backups and deletion.

## Where a file is kept

| Option | |
|---|---|
| A store of its own, or the bucket alone | A second repair, drain and fence; or no LFS without a bucket. |
| A hidden ref, with the file as a Git blob | Backups would need nothing new. But entries are deflated and bounded in size, and every reader of refs must skip it. |
| A pin with a line, as the ref log's archive is | Pins are scanned at each tick, and there may be millions of files. |
| **A kind of key of its own, with a line of one raw pack** | Chosen. No reader of refs meets it. The census, repair, drains and the deletion of a repository needed no new code. |

Only the last was built. What opens a pack needed a case: the move to the bucket, the remaking of a pack that the bucket lost, fsck and backups.
Every pack that a file ever has holds the same bytes, so a reader needs no lease. Nothing collects files that no commit points to, since that takes a walk of all history.

## A wrong guess: the write lease

An upload first took a `WriteLease`, as any slow pack does. But health, drains and a restarting node wait for those, and an upload goes at its
client's pace, perhaps for hours. To revoke the lease would have each restart fail every long upload. To spool and then copy would write each byte twice.
So it takes a lease that nothing waits for, has its copies confirmed at the end, and relies on the epoch of that confirmation. That is reasoned, and not
model-checked. In one trial a node of three was killed and restarted during an upload of 50 s. The cluster was healthy 4 s later, and the upload succeeded.

## The stock client

- The locking API answers 404, after which the client says nothing and stops asking.
- A mismatched upload gets 400, and never 422, which the client takes for advice about content types.
- Transfers carry a *pass*. An SSH key has no token to echo, an administrator cannot mint one, and a signed URL ends up in a proxy's log.
- The client adds `.git` even to a URL that ends in a prefix of refs.

An import speaks the batch API itself. A mirror uses `git-lfs`, for the user's keys and helpers, and gives it a made-up commit of just the files that are wanted.
A failure to fetch them holds the refs back, so `--skip-lfs` exists for a repository whose files are on a third server.

## Speed

`scripts/bench-lfs` measures it. These are single runs with one node on a badly overloaded machine, so they show little.

| | File | Disk write | Upload | Disk read | Download | Peak memory, before and after |
|---|---|---|---|---|---|---|
| As built | 0.5 GiB | 763 MiB/s | 231 | 627 | 532 | 80, 302 MiB |
| As built | 3 GiB | 724 | 291 | 720 | 584 | 87, 394 |
| With both changes below | 1 GiB | 823 | 355 | 1,306 | 776 | 82, 304 |

So uploads have not been shown to reach half the disk's speed. SHA-256 is 31% of their CPU, on the goroutine that also copies, and a pack node syncs after each 4 MiB.
Commit 37b7e39e hashes beside the copying, and bd946627 begins write-back in place of those syncs. Their gain is within the noise here, and both are left out.
On a quiet machine, in turn, 2 GiB went up at 315, 684 and 683 MiB/s without the first, and at 615, 598 and 637 with it. The disk took 303 in the first run, and then 1,673 to 1,913.
The stock client pushed and cloned 100 to 330 files of 10 KiB a second.
