# The pages of branches can skip one

**Found by** a model testing from outside.

**How it showed.** A branch was deleted while a client followed the links of GitHub's `/branches`. Another, which was there throughout, was on no page.

**Cause.** A link carries only a page's number. `/tags` and `/git/matching-refs` share that code.

**Fix.** The link to the next page has the last name, and that page begins after it.

**Cost.** A client that counts pages itself, as go-github does, can still skip a ref. Its request says nothing of what it has seen.

**Test.** `TestTheLinkToTheNextPageSkipsNoRefAfterADeletion`.
