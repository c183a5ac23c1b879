# Large entries filled a member's memory

**Found by** a model testing from outside. 0.5 has it too.

**How it showed.** One token rewrote statuses of 300 KiB. Three nodes of six reached 4 GiB of live heap together, with no shard near full.

**Cause.** etcd keeps 5,000 entries of each group in memory, whatever their size. A start reads back up to 10,000.

**Fix.** A member takes a snapshot after each 32 MiB of entries, and keeps 128 to 160 MiB in memory.

**Cost.** A member that is further behind needs a whole copy. One more private field is used. As in etcd, nothing is dropped while a copy is on its way. The flood itself was not run again, since it takes 30 GB.

**Test.** `TestALogOfLargeEntriesIsBoundedInMemoryAndAtAStart`.
