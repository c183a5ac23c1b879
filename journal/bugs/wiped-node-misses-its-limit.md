# Under load, a wiped node of an aged cluster is not ready within 30 s

**Open,** with another cause. In [the run for 0.6](../fault-runs-for-0.6.md) no node took over 16 s to be ready. But with 22,000 refs, two wiped members were still building their tables of commits after 30 s,
so the cluster was not healthy. Each reads every line itself, [as with a bucket](new-members-read-every-line-from-the-bucket.md). The rest is of 0.5.

**Found by** `make faults ONLY=three`, by the rule `recovery`, after 700 s of load.

**How it shows.** The node's members served within 4 s of its return. It was ready only after 34 s, once it had fetched 99,434 packs, of about 1.6 GB. The cores were about 90% busy. Nothing was lost.

**Cause.** A refill takes time in proportion to the packs, which this load keeps adding. Why it makes only 3,000 a second is untraced. An earlier wipe in that run made 3,300,
and the same wipe at f764fac7 made 4,700. Those are single runs on a busy machine, so a regression is possible and not shown.

**Test.** Only the command above shows it.
