# Another token could crowd what a user name has

**Found by** a model testing [exact listings](../exact-listings.md) from outside.

What a stored credential has itself pushed or named is safe from every other. What it inherits through its user name is not.

| Another token, under your user name | Then |
|---|---|
| names thousands of refs, or names yours and then forgets it | A name that your earlier token fetched leaves your listing, in silence. |
| makes refs, until the name has over 10,000 | Your earlier token's oldest refs can leave it. Only a fetch that is sent a pack says so. |
| makes over 4,096 refs | While a shard is down, your pushes at the plain URL fail. |
| is minted from your token's parent, and makes over 50,000 refs | Your plain fetches and pushes fail. |

**Cause.** A renewed token and a stranger's are the same to the server, so they share the name's bounded room. A ref's record names only a minted token's parent, so siblings are one owner.

**What has ended.** Each stored credential has [names](../names.md) and [rows](../rows.md) of its own, so the first three are gone. Other credentials share the room in one listing fairly,
and a fetch that is sent a pack says if any was cut.

**Fix of the last.** Past 50,000, a minted token's own refs are those that its patterns let it change, and the rest count as another token's. Nothing stored changed.

**Cost.** Each such listing first reads 50,001 refs, to find that it is past the bound. A member of 0.5 ignores the patterns, so the listing fails as before.

**What is left.** Siblings still share one set of names, and one record of rows. Only a user name that the parent fixes would part them.

**Test.** `TestNoOtherTokenCrowdsOutAnEarlierTokensNames`, `TestNoSiblingBlocksAMintedToken` and `TestNoSiblingFailsATokenWhoseRefsItCannotChange`.
