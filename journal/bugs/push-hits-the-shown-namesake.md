# `git push --delete v1.0` deleted the branch in place of the tag, if only the branch was shown

**How it showed.** A model testing the clients found it. A repository had 1,100 tags, and a branch and a tag named `v1.0`. The push succeeded, the branch was gone, and
the tag stayed. With 1,100 branches it was the reverse, and `--force` likewise moved the wrong one. `HEAD:nightly` made a branch beside the tag that it was meant to move.

**Cause.** Git resolves a short name against the advertisement, and stops only if it sees both.

**Fix.** The swap of a deletion, a force-push or a new branch also requires that the ref's twin is absent, which takes no call since they share a slot.
If the twin exists and the caller was not shown it, the push is refused, and the twin joins their view. To show every ref's twin instead would double the reads of each advertisement.

A second model found that the first fix failed every push of a ref named `HEAD`, whose twin is in another slot. It also refused some pushes twice, and some
that made hundreds of branches. Those are mended. [A race is left](short-name-takes-another-ref.md).

**A failed attempt.** A twin also counted as shown if the listed refs were few enough for a push to be shown them. A third model found that
this can become so between the advertisement and the swap, as after a clean-up of branches, and the wrong ref was deleted. Now only the view counts.

**Cost.** The server cannot tell that a full name was given, or that a large repository's listed twin was shown, so such a push is refused once as well. A fast-forward and a new tag discard nothing, and still go ahead where
Git's own server would call a short name ambiguous, or take it for the branch.

**Test.** `unshown-twin.txtar`.
