# An imported branch and a writer's tag that stands in for it could both be made at the same moment

**How it showed.** An import created the protected branch `tags/1` while a writer created `refs/tags/1`, and both succeeded. Git takes the
name `tags/1` for the tag.

**Cause.** The two are [in different slots](namesakes-made-at-once.md), so each creation only read the other's record before its own swap.

**Fix.** The branch's creation first claims the tag's name with a [directory marker](../../docs/design/data-model.md#directory-markers), and relies on
that marker. The tag's swap then meets the marker, takes the name back through the fence, and reads the branch again.

**Cost.** Such a branch takes one more swap to import. A ref that later takes the claimed name needs every shard, as any former directory does.

**Test.** `TestOfAnImportedBranchAndItsStandInThatAreMadeAtOnceOneIsRefused` in `internal/service/push`.
