# Health waited for the leases of packs that were on no disk, or had been given up

**How it showed.** In the long fault runs, a node that had restarted stayed "rebuilding" for several seconds after it had all its packs, with
"a write may be counting on a copy that this node has lost". The redundancy check and drains waited in the same way. Each wait ends in another scan.

**Cause.** A pack took its name, and so its write lease, before its first byte was made. And the lease of a writer that had lost a race, or had built
a pack for another node to publish, stayed until it had been silent for 5 s.

**Fix.** A pending pack holds its first MiB in memory, and takes its name only when that goes to a store. Closing it removes its lease.

**Cost.** Each pack's first MiB is copied once more. A pack that was slow enough to have a lease costs one more call, which changes nothing if it was published.

**Test.** `TestAWriteHasNoLeaseWhileItIsAllInMemoryNorOnceItIsGivenUp` in `internal/maintain`.
