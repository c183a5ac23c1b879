# A mirror took over the refs of another SSH user's home

**Found by** reading [an earlier fix](mirror-forgets-its-agreements.md). It is a loss.

**How it showed.** 0.5 had mirrored `ann@host:app.git`. A mirror of `bob@host:app.git` into the same repository then forced one of those branches, and deleted another.

**Cause.** 0.5 gave both one name, so that name is only a guess. A guess counts once the other server has been seen to have the tip. But the evidence was the agreement, which the two share as well.

**Fix.** Where agreements are shared, a mirror also keeps *sightings* under its exact place, and only those confirm a guess. That replaces the special rule for a folder `app` beside `app.git`.

**Cost.** At such an address, one more write for each tip, and one more page in each round. A branch that is forced or deleted there between 0.5's last round and 0.6's first is held.
An address with no user still has the name that 0.5 gave to every user's, so it takes over their refs, as `--as` would.

**Tests.** `mirror-of-another-home.txtar`, `mirror-beside-a-copy.txtar`.
