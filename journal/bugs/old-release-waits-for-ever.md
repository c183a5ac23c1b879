# An empty node of an older release waited for ever after `upgrade finish`

**Who found it.** A model testing the upgrade from 065f5527.

**How it showed.** An empty node of 065f5527 started beside a removed one, and did not exit. It repeats if the removed node is the first of its peers to answer.

**Cause.** It learned its cluster from that old node, and went on to join. A node looked for newer releases' refusals only before it knew its cluster, and after it had joined.

**Fix.** It also looks while it waits to join. That helps only at the next upgrade. A node of 065f5527 still waits, serves nothing, and logs the reason once for each peer.

**Cost.** None.

**Test.** `TestAnUpgradeFinishesUnderLoadAndTheOlderReleaseIsThenRefused`, with a folder that has only an identity.
[A script](../../test/bugs/old-release-waits-for-ever.sh) shows what is left, which is in the released program. That program refuses a newer node during the handshake,
so nothing that a migration stores can reach it.
