# A copy of trunk that outlived its packs

On separate machines, with a grace of 3 s, some nodes stayed down for minutes after a power loss of all. About 19,000
requests failed meanwhile with "pack no longer exists". Yet an outage of one shard should stop only its own refs.

## What the logs said

In each of three clusters nearly all of those in the kept logs named **one** pack, in trunk's slot. They ended when the last member of
trunk's shard came back, and `fsck` passed afterwards. So nothing that a record named had been deleted. Every gateway had
restarted, and had only the hinted copy of trunk's record, which was stale.

Three others failed after exactly 6 s, with no outage. That is how long the checker stalls an upload, and was a second bug.

## Reproducing it

`coppice dev --nodes 9 --grace 3s` under `faultcheck load --rate 300`, on a busy machine, one run each. All nodes are killed,
and one member of trunk's shard stays down for 22 s. For a fast clock, one node runs for 7 to 10 s a build whose `time.Now`
is 3 hours ahead, and is put right 12 s before the kill. Idle refs come from `coppice bench populate --commits`.

| Idle refs | A fast clock | Pushes told "the server failed" |
|---|---|---|
| none, and 60,000 | no | 0, 0 |
| none, and 60,000 | yes | 0, 0 |
| 180,000 | no | 0 |
| 180,000 | yes | **1,328**, for one pack |
| 180,000, with the fix | yes | 0 |

Of two hints the later stamp wins, so one from a fast clock beats every copy for the next three hours. A survey renews the
copy with a stamp just above the one that it finds, which hid the bug from the first runs.
But surveys grow apart as refs grow in number, and sweeps do not: once the gap passes the grace period, a clock decides whether
pushes work. The run on separate machines had four clock jumps. Their times were not kept, so that one came first is an inference.

A merger that dies between its swap and its hint leaves the same stale copy, with no clock at fault.

## Options

Only the last was built.

- **Order copies by the record's version.** That is the right order, but stamps also say which lines were used last, so it
  takes a new field in every stored hint. It does nothing for a hint that was never written.
- **Survey more often.** A survey's cost is fixed on purpose, and it would still be a race against time.
- **Have the deleter look.** Before a sweep removes holds of replaced packs it reads their repository's copies, and renews
  those that name one. That is one read of hints for each shard, repository and tick, and as a rule no write (`b526ab3`).

What is left: after a fast clock a copy can lack trunk's commits since the last survey, so while the shard is down a push
on top of those is told to try again. A writer that paused between its swap and its hint could put an old copy back, which was
[mended later](bugs/late-copy-of-trunk.md).

## The stalled landing

A push to `refs/for/` read its branch's record, then its upload, and then used the record. Every other reader starts again
when a pack is gone; this one had been missed (`baa8cc7`).
