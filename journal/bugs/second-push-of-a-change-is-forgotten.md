# A second credential's push of a waiting change was acknowledged, and forgotten

**Found by** a model reading 065f5527.

**How it showed.** Only in a test. Two tokens pushed one commit to a checked queue. The first was revoked, and the change was dropped.

**Cause.** The second push passed for a repeat, and wrote nothing.

**Fix.** It adds its credential to the change. A round that would drop the change for its credential gives it to the next, and lands nothing of it until another round has judged that one.
To give it to the latest pusher at once would let any writer take over another's change, and withdraw it.

A restore at first forgot the seconders. It now rebinds each, as it does the first credential. So rounds remove the revoked ones, which another cluster could not tell from the sound.

**Cost.** One swap for such a push. A ninth seconder is not recorded, a restore forgets those whose records the cluster lacks, and a node of 065f5527 forgets them all. The change is then dropped as before.

**Test.** `TestAChangeThatSeveralHavePushedEndsOnlyWithTheLastOfTheirCredentials`, `TestARestoreKeepsTheSoundCredentialsOfAChangeThatSeveralHavePushed`.
