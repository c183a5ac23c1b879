# A glob matched one ref only, if a ref was named as the glob's prefix is

**How it showed.** With a refspec `refs/tags/v1*`, `git fetch --prune` deleted `v1.0.0` once anyone had pushed a tag
`v1`. So did `release*` beside `release`.

**Cause.** A name's six forms struck off a glob that was spelled like one of them. And any prefix beside `refs/heads/`
was taken for the current branch's upstream, and answered with that ref alone.

**Fix.** A name accounts for one of each form. Only the last prefix, under `refs/heads/`, may be an upstream, since Git
sends that after every refspec. [That place](glob-in-last-place.md) stays in doubt.

**Cost.** None.

**Test.** `test/scenarios/testdata/glob-beside-a-name.txtar`, and `TestAGlobIsToldFromAnUpstreamByItsPlace` in
`internal/service/advertise`.

**Found by** the review of bd82da2.
