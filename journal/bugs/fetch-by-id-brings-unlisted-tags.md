# A fetch by id brought every unlisted tag

**Found by** a model testing 065f5527 from outside.

**How it showed.** With Git 2.56, `git fetch origin COMMIT:REF` came away with 500 unlisted tags of another user.

**Cause.** A request for `refs/tags/` alone was answered in full, since no routine command was thought to send it. But Git sends no prefix for an id.

**Fix.** It is answered with the listed tags and the caller's own. A fetch of `refs/tags/*` that also follows tags sends the prefix twice, and is still answered in full.

**Cost.** `git ls-remote --tags`, and a fetch of `refs/tags/*` with `--no-tags`, send the same as the fetch by id. They now need the `/~` URL for others' unlisted tags.

**Test.** `TestUnlistedTagsAreListedWhenAskedFor`.
