# A change landed twice on a branch whose base held two copies of it

**How it showed.** A fix had landed on trunk and on a release branch, and the release was merged into trunk. A third branch reached only
trunk's own copy, and had reverted it. Once trunk was compacted, a change that was built on the fix landed the fix there again.
A model testing the core found it.

**Cause.** The search took one copy from [each line](borrowed-copy-hides-a-landing.md), as it does for an object, which a line holds once.
That copy might lie beyond the branch's base, or in its surplus.

**Fix.** The search goes on until it finds a copy that the branch reaches.

**Cost.** None.

**Test.** `TestACopyDoesNotHideAnotherOnTheSameLine` in `internal/service/mergequeue`.
