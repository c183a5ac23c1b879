# A limit: a fetch in protocol version 0 does not cure "stale info" for another's branch

**Found by** a model testing 065f5527 from outside.

**How it shows.** Past 1,000 refs, `--force-with-lease` of a branch that the push is not shown says "stale info". It still does after `git fetch origin NAME` in version 0.

**Cause.** That version sends no names, so the fetch leaves no hint. Nor does the push, which Git refuses by itself.

**Fix.** None. The wanted ids could be matched with tips, but a clone that has the tip already sends no request. The URL for that branch works, and so does version 2.

**How it ended.** A push is now shown all its caller's own branches. For another's, the fetch is the same request as `git ls-remote`, so no node can know the name. The push fails, and only Git's words are wrong.

**Test.** `lease-after-an-old-fetch.txtar`.
