# Keep the ref log's archive in packs

This replaces the archive of [ref-log.md](ref-log.md). Trails in records stay as they were.

## Problem

The archive was in the hint store, under stricter rules than any other hint. That entry lists two ways left for a read to come
back short, and after an outage of five minutes the log gave way by design. With the hints emptied, a deleted branch's
log of 151 entries read as none, and with no error.

## Options

| Option | |
|---|---|
| More rules in the hint store | The last set took two tries, and did not close it. Not built. |
| Packs named by a record for each ref | Every deleted ref keeps a key in etcd for the retention. Rejected before, and again. |
| Git packs of made-up objects, so that the usual merging applies | They are indexed by id, so reading one ref's log would read its whole slot's. Not built. |
| Sorted packs, named by one record for each slot | Chosen. At most 1,024 keys a repository. |

The record lists its packs as a line, so repair, draining, refill and the count of copies needed no change. A push no longer
sends anything for the log: the swap that finds a trail full also writes it to a hold.

## Measured

`go test ./internal/repo/reflog -run ALongLog -v`: 40,000 moves of one ref, over five of its retention's eight periods, make 15 packs of
1.1 MB in all. A page of 100 from the middle reads 20 blocks, most of them indexes. The cost to a push's CPU was not measured.
A deletion now writes one more key, and a sweep rewrites up to 2 KiB for each slot that had one.

## The wrong guess

We deleted the rule that a read fails when its nodes are behind, as only the log had used it. A test that replaces all three
owners at once then read an empty set. For the index of commits that is "not our ref". So one narrow form stays: a read of the
index fails if it finds nothing and every node that answered is still catching up. Handing over before a node leaves stays too, for
the same index. What went is the second kind of quorum, the reply that named misplaced shelves, the retried read, and a lock.

## Left

The archive's packs stay on the nodes, and do not move to a bucket. A read that cannot reach a pack fails. A pack that has
lost every copy cannot be mended, and is reported as lost until it expires.

## The archive, as built

An *archive* is one record for all of a repository's refs in a slot, and is a small log-structured merge tree. It
carries some entries itself, and names packs that hold the rest, sorted by ref. Those packs are repaired, drained and
checked like any others, and each is dropped whole once it is past the retention. If such a pack cannot be written, the
pins wait. If one is lost, `coppice mend` takes it from a backup, or else drops it once every node that it lists has denied having it or is being removed.

A reader looks in the order in which entries travel, so it misses none, and it fails rather than return too few. Each
entry belongs to one *incarnation* of its ref, from a creation to a deletion. Incarnations are shown in the order in
which they ended.
