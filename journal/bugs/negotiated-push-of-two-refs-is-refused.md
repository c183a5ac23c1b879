# A shallow push of two refs was refused for a file that the second one had

**Found by** a model reading 065f5527, as a lead. A test then showed it.

**How it showed.** With `push.negotiate`, a shallow clone pushed one ref at a commit of an unlisted branch, and another with a
cherry-pick of that commit. The second was refused for "missing necessary objects", or the pack for a delta's missing base.

**Cause.** Such a client leaves out everything in the tree of a commit that was acknowledged. The push looked on the lines of
its pack's parents, and of the refs that the client was shown. A tip that was stored already is neither.

**Fix.** A push that lacks an object also takes in the lines of its own stored tips, for its first 256 refs. It finds them by the index.

**Cost.** Lookups in the index, for a push of several refs that needs an object which neither trunk nor the ref's own line has.

**Test.** `TestARefMayUseAFileFromTheStoredTipOfAnotherInTheSamePush`.
