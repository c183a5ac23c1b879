# A clone of one branch with `--reference` lacked a tag that it was listed

**How it showed.** `git clone --single-branch --reference=CACHE` succeeded without the annotated tag of its tip, if the
tag was under 2 s old and another node had listed it, or was unlisted and the URL ended in `/~`.

**Cause.** Any request with haves was taken for a fetch, which goes back for the tags that it misses. It was given a
cached list, and a failed read of a tag was passed over. But a clone with a reference sends haves, and does not go back.

**Fix.** The cached list is gone. Every request with `include-tag` gets the current tags of its URL, or fails. To keep
the cache for a tip that the node has just listed by name would not do: that listing may have been another client's,
from before the tag.

**Cost.** One more read, of the tag seal, for a fetch that stores a ref, such as `git fetch` or `git fetch origin x:y`;
a refresh while the seal is broken. `git fetch origin x`, `git pull origin x` and `--no-tags` send no `include-tag`, and
pay nothing. A fetch with tags from a `/~` URL is no longer sent to the branch owner.

**Test.** `TestACloneWithAReferenceGetsTheTagsThatItWasListed` in `test/scenarios`, and
`TestAFetchFailsRatherThanLeaveOutATagThatCannotBeRead` in `internal/service/fetch`.

**Found by** the review of bd82da2.
