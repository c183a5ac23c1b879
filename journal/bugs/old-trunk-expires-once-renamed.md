# The former trunk expired as soon as it was renamed

**Found by.** A model testing from outside, after 065f5527.

**How it showed.** With a time to live on `refs/heads/*`, `repo rename-trunk` said that no branch was deleted. The old trunk was gone seconds later, with
whatever only it had.

**Cause.** Trunk never expires, however old its last push. The rename took that away, and trunk's own rule too, so the wide rule counted from that old push.

**Fix.** If the rule that now governs the former trunk would expire it, the rename gives it a copy of that rule with no time to live. To exempt every former
trunk in the expiry itself was rejected: it would show in no policy, and would keep a topic that once stood in.

**Test.** `TestARenameExposesTheFormerTrunkToNoTimeToLive`.
