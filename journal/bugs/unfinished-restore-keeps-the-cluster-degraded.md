# A lost pack of an unfinished restore kept the cluster degraded, and nothing named it

**Who found it.** A model testing the fixes from outside.

**How it showed.** `status` said to run `fsck` and `mend`, which passed for every listed repository. In another run such packs, with a deleted repository's, held up three removals.

**Cause.** Workers reported only a count, which includes hidden repositories.

**Fix.** They also report the repositories. `status` names each, with the remedy for an unfinished restore or a deleted repository, and says that a removal may be waiting.
The packs still count, since a deleted repository can be brought back, and a leaving node may yet return with the last copy.
[So do those of lately deleted refs](lost-undo-holds-up-the-cluster.md).
A request that meets a lost pack before anyone has marked it now points to `fsck`, where it said only that the server had failed.

**Cost.** One more field in a node's report, which 065f5527 ignores.

**Test.** `TestStatusNamesTheRepositoriesThatHaveLostPacks`, and `mend.txtar`.
