# A second credential's push of a waiting change was acknowledged, and forgotten

**Found by** a model reading 065f5527.

**How it showed.** Only in a test. Two tokens pushed one commit to a checked queue. The first was revoked, and the change was dropped.

**Cause.** The second push passed for a repeat, and wrote nothing.

**Fix.** It adds its credential to the change. A round that would drop the change for its credential gives it to the next, and lands nothing of it until another round has judged that one.
To give it to the latest pusher at once would let any writer take over another's change, and withdraw it.

**Cost.** One swap for such a push. A ninth seconder is not recorded, and a restore or a node of 065f5527 forgets them all. The change is then dropped as before.

**Test.** `TestAChangeThatSeveralHavePushedEndsOnlyWithTheLastOfTheirCredentials`.
