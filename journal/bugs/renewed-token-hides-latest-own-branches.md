# A renewed token hid its user's latest branches

**Found by** a model testing 065f5527 from outside.

**How it showed.** A user made 200 unlisted branches with one token, and 200 with the next. She was listed only 160 of the new ones, so `git fetch --prune` dropped 40.

**Cause.** A name's 256 places were shared among its credentials, whatever the refs' ages. That keeps a stranger from crowding a name out, and it took her former token for one.

**Fix.** A name is listed its latest 256 refs by time, and the fair shares too. Time alone would let any token hide a name's refs by using that name.

**Cost.** A listing may have 512 own refs. If several credentials fill the first answer, every shard is asked a second time, and seeks once for each of the name's credentials.
A node of 065f5527 ignores the query's new field, and answers as before.

**Test.** `TestANamesLatestRefsAreListedThoughItsTokenWasRenewed`. `TestNoStrangerUnderTheSameNamePushesARefOutOfAListing` expected three of the latest 256 to be left out.
It now has a larger flood, and checks the whole listing.
