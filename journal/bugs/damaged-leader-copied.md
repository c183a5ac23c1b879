# One flipped bit on the leader's disk was copied to a lagging member, and the two condemned the sound one

**How it showed.** After a power cut the shard ended stuck, with two copies of a damaged tip and its only sound disk set
aside.

**Cause.** Digests take members for independent witnesses. But a member may lead before it has been compared with any,
and etcd sends its database to whoever is far behind.

**Fix.** A member verifies [every row's checksums](flipped-ref-name.md) before it starts, and those of a copy before
it accepts that. The sender of a damaged copy restarts, and so inspects its own disk. Damage in a replaced value is
compacted away, and an only voter serves [what is sound](only-voter-hides-a-ref.md), so that one harmless bit does
not stop a recovery.

**Cost.** A copy is read once more before it is used. `recover` does not start from a member with a damaged record, and
an only voter that has one cannot be copied. A receiver whose own disk damages copies restarts each leader once.

**Test.** `TestADamagedLeaderIsNotCopied`, `TestDamageThatHasBeenReplacedIsHarmless` and
`TestAnOnlyVoterServesWhatIsSound` in `internal/cluster/etcdgroup/damage_test.go`.

**Found by** the review of bd82da2.
