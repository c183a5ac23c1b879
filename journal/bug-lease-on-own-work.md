# Open: a create-only lease can move the caller's own branch

**How it showed.** A branch has left its pusher's view. The same token and user name push a fast-forward of it with
`--force-with-lease=NAME:`, and that lands.

**Cause.** A plain `git push` of the same commit sends the same bytes.

**Fix.** None without refusing ordinary work. To refuse every zero old id is exact, and was tried. It refused 6%, 57%
and 100% of the plain pushes of fleets under one user name: 400 agents at 50 pushes a second, 2,000 at 100, and 2,000 at
300. [Every other case](bug-create-only-lease.md) is refused, and no commit is lost in this one.

**Cost.** None. The remedy is `-o create-only`.

**Test.** `test/scenarios/testdata/lease-on-own-work.txtar`, which is expected to fail.
