# A protected ref and its namesake could both be made at the same moment

**How it showed.** A writer's tag and a protected branch of the same name were created at once, and both pushes succeeded. So
did a tag whose push had begun before the rule was made.

**Cause.** Each creation [read the other's record](tag-before-protected-branch.md) before its own swap, and by the rules with
which its push began.

**Fix.** The refs that one short name may mean share a slot, so the swap itself now requires the others to be absent, by the rules
that fence it. A name such as `refs/tags/origin/X` is in another slot. A claim there would need a fence of its own, so instead only an
administrator may create such a ref where a rule would protect the branch `X`.

The same goes for `refs/tags/X` and a protected branch `tags/X`, which at first nothing kept apart, and likewise for `heads/` and `remotes/`. There
the branch is refused. An import may bring one in, so the creation of the other ref [still reads it](import-races-a-stand-in.md).

**Cost.** Those refusals, of which the first also meets a writer's `refs/remotes/origin/X`. Under a rule such as `*`, the creation of a tag
needs one more shard. Other creations read fewer records than before.

**Test.** `TestOfTwoNamesakesThatAreMadeAtOnceOneIsRefused` and the two tests after it, in `internal/service/push`.
