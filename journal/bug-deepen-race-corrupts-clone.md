# In version 0, a `--deepen` corrupted the clone if another branch went meanwhile

**How it showed.** A shallow clone ran `git fetch --deepen=1 origin main` over HTTP, and another of its branches was
deleted between two of its requests. The fetch succeeded, and from then on `git log --all` and `git fsck` failed. Git's
own server (2.39) has the same flaw.

**Cause.** Which shallow commits move depends on what the refs reach, and each request worked that out anew. The client
goes by the first answer, and the pack was planned from the last.

**Fix.** The first request leaves a note of its boundary in the index. The last takes one away, and is refused if any
note names another boundary, so a like request cannot hide the change. At first a last request that was sent twice, as
curl does when a connection dies, found no note and was not checked. So a taken note leaves a stub. Over SSH, a fetch
that plans again is checked too. To move only the commits that the wants reach would be wrong, since Git wants only the
branches that have moved.

**Cost.** Two writes and a read of the index for a `--deepen`, `--unshallow` or `--shallow-exclude` in version 0 over
HTTP, which now needs a quorum of it. If like requests of one user straddle a change, even one that was interrupted,
that request is refused for 10 minutes, and is told so. A negotiation that takes longer than that is not checked. Nor is
a request that is sent again after both a change and the start of a like fetch, whose note it then takes.

**Test.** `TestADeepenInVersion0IsRefusedIfItsBoundaryMovesAndCanBeRunAgain` and the tests beside it, in
`internal/service/fetch`.
