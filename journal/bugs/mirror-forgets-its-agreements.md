# A mirror forgets its agreements at the same address

**Found by** a model testing from outside. 0.5 does not have it.

**How it showed.** A mirror had sent two branches out. The old server then forced a commit off one, and deleted the other. The next round put both back, and said "in step". It took either of these:

- The address was `USER@HOST:PATH`, and the program had been upgraded from 0.5.
- The address was a folder `app`, and someone had since made `app.git` beside it.

**Cause.** Agreements lie under a hash of the remote's `place`. That now has the SSH user, and a mark that depends on whether the other folder exists. Only `isOwn` knows the former place.
With no agreement, a ref that was made here and is ahead passes for new work. The notes of `--skip-lfs` lie under the same hash, which was not tried.

**Fix.** Agreements and notes lie under 0.5's place again, which depends on the address alone. The mirror's user name keeps the finer place, or a mirror of `app.git` would delete what a mirror of `app` had brought.

**Cost.** Like places share their agreements, as in 0.5. That let [one take over another's refs](mirror-takes-over-another-homes-refs.md).

**Tests.** `mirror-beside-a-copy.txtar`, `TestAgreementsLieWhereEarlierReleasesPutThem`.
