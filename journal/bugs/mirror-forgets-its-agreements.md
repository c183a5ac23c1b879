# A mirror forgets its agreements at the same address

**Found by** a model testing from outside. 0.5 does not have it.

**How it showed.** A mirror had sent two branches out. The old server then forced a commit off one, and deleted the other. The next round put both back, and said "in step". It took either of these:

- The address was `USER@HOST:PATH`, and the program had been upgraded from 0.5.
- The address was a folder `app`, and someone had since made `app.git` beside it.

**Cause.** Agreements lie under a hash of the remote's `place`. That now has the SSH user, and a mark that depends on whether the other folder exists. Only `isOwn` knows the former place.
With no agreement, a ref that was made here and is ahead passes for new work. The notes of `--skip-lfs` lie under the same hash, which was not tried.

**Still open.** No fix has been tried. Let a place depend on the address alone, and take a ref to be in doubt while only the former place has an agreement on it.

**Tests.** Scripts for [the upgrade](../../test/bugs/upgraded-mirror-forgets-its-agreements.sh) and [the copy](../../test/bugs/mirror-forgets-its-agreements-beside-a-copy.sh).
