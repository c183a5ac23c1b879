# A push across a cut still missed its branch

**Found by** a model testing [an earlier fix](cut-off-node-hides-own-branch-from-a-push.md) from outside.

**How it showed.** One node of six was cut off for 4.3 s. Of 20 runs of `git push origin :` through it, 4 said "Everything up-to-date", and pushed nothing.

**Cause.** Links return one by one. Once trunk's shard answered, the advertisement made do with a part of the index and some of the owner tables.

**Fix.** It is made again for up to 4 s, until the index or every table has answered. It fails if the node is then cut off from every shard.

After a longer outage of both, a push still went on with what could be read.

It then [failed](../exact-listings.md) after those 4 s, unless one replica of the caller's hints answered. But that replica could not know of a hint that was written beyond a partition.
A model testing from outside found 8 of 8 such branches missing.

**What has ended.** [Rows](../rows.md) replaced the hints. A writer tells two of three places, and a reader hears from two or fails.

**What is left is a limit.** Six to eight nodes have only two sets of shards, A and B, and so no third place. A node that reaches only A cannot tell these pasts apart:

| Past | What a push must do |
|---|---|
| B is dead. | Go on, since a dead shard stops only its own refs. |
| B is cut off, took A for dead, and has made the caller's branch `x`. | Fail, or `git push origin :` passes over `x`. |

B must make `x`, by the same rule. So the push goes on. The same holds if B dies within 15 s of A's return, before it has handed over its notices. No tip is stale, and a push that names `x` fails.
Nine nodes close this. [Names](../names-in-the-log.md) follow the same rule, and have the same limit.

**No design can end it while a dead shard stops only its own refs.** Let A's members be three nodes, and B's the other three. That promise has A's three make branches and serve pushes while B's three are dead,
and the reverse. Now cut the two apart. Each side hears just what it would if the other were dead: nothing. So B's side makes `x`, and A's side serves a push that knows nothing of `x`. This holds wherever anything is stored.

So the lead that was untried here, to keep the spare's notices on four nodes of the six, only moves the cost: with either shard's nodes dead, no branch could be made on the other.
With three sets of shards the promise is weaker than it sounds, since a side with only one of them may fail, and that is what closes the gap.

**Test.** `TestAPushIsShownARefThatWasMadeBeyondAPartition`. `TestWithTwoDomainsAPushIsShownARefThatWasMadeBeyondAPartition` is expected to fail.
