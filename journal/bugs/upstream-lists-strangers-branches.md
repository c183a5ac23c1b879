# An upstream listed strangers' branches

**Found by** a model testing 065f5527 from outside.

**How it showed.** Once `agents/1` was deleted, its agent's plain `git fetch` took all 1,110 branches `agents/1*`. A shallow clone was listed them while its branch existed.

**Cause.** Git sends an upstream as it does [a glob in last place](glob-in-last-place.md). One that did not exist, or came beside another name, was taken for a glob.

**Fix.** The requests are the same, so the caller decides: such a prefix is an upstream if they have lately pushed or fetched exactly that name. The last 32 names whose
hints were removed are kept in a set of their own, which no advertisement reads. Anyone else's is a glob, and complete. So is everyone's if the index cannot tell.

**Cost.** A read of the index in such requests. One who pushed `agents/1`, and fetches `refs/heads/*` and then `agents/1*`, gets no strangers' refs after its deletion, as was so before it.

**Test.** `TestAnUpstreamThatItsCallerHasPushedListsNoStrangersRefs`.
