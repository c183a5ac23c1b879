# A prune of notes failed with nothing to delete

**Found by** a model testing the fixes to 065f5527 from outside.

**How it showed.** Past 1,000 listed refs, every `git push --prune` of `refs/notes/*` exited with 1.

**Cause.** Such a push was shown the branches or the tags, and never the notes. So those always had [a canary](prune-of-other-namespaces-does-nothing.md).

**Fix.** The other usual namespaces come too, while they have 32 refs in all. A push that is shown no part of the listing is still refused, and is told to use the `/~` URL.

**Cost.** Up to 32 more lines in such an advertisement, and up to five fewer canaries.

**Test.** `TestAFewNotesAreShownInFullBesideManyTags`.
