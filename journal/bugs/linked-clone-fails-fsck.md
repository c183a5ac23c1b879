# With `transfer.fsckObjects`, a clone through a pack link failed if there was a `.gitattributes`

**How it showed.** Every such clone ended with "gitattributesMissing: unable to read .gitattributes blob".

**Cause.** Git checks the inline pack before it downloads the link, and reads each `.gitattributes` that an inline tree
names. The file was only in the linked pack.

**Fix.** The planner reads the inline trees, and repeats each such file in the inline pack. It gives the link however
many trees there are, since to read them costs less than to send the linked part.

**Cost.** A linked clone inflates every tree of its inline part before the first byte of the pack. The server cannot see
whether the client checks.

**Test.** `fetch-links.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
