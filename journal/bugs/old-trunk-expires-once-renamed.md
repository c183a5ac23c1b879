# The former trunk expired as soon as it was renamed

**Found by.** A model testing from outside, after 065f5527.

**How it showed.** With a time to live on `refs/heads/*`, `repo rename-trunk` said that no branch was deleted. The old trunk was gone seconds later, with
whatever only it had.

**Cause.** Trunk never expires, however old its last push. The rename took that away, and trunk's own rule too, so the wide rule counted from that old push.

**Fix.** If the rule that now governs the former trunk would expire it, the rename gives it a copy of that rule with no time to live. To exempt every former
trunk in the expiry itself was rejected: it would show in no policy, and would keep a topic that once stood in.

**Test.** `TestARenameExposesTheFormerTrunkToNoTimeToLive`.

**It came back,** found by a model testing 0.5 from outside: the rename spared the branch only from the rules of that day, so a later `policy set '*' --ttl` deleted it.
The expiry itself now spares every former trunk, which also saves those that such a rule already covers. A first fix let a rule for its very name expire it. The same model found that
`policy set main --no-force` copies the wide rule's time to live into just such a rule, so there is now no exception. The price is the one that was
rejected above: up to eight topics that once stood in no longer expire, since nothing stored tells them from a trunk. The test is `TestAFormerTrunkNeverExpires`.
