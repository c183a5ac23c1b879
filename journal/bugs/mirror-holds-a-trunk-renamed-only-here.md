# A mirror held a trunk that was renamed only here

**Found by** a model testing from outside. [An earlier fix](mirror-holds-a-renamed-trunk.md) caused it.

**How it showed.** After `repo rename-trunk`, each round said that the other server had deleted the new trunk, which it never had.

**Cause.** The copy has the former trunk's creator, so it passed for a ref that the mirror had brought.

**Fix.** If such a ref is absent there and has no agreement, the mirror reads its log. With no entry of the mirror's, the ref is left alone if it is trunk,
or if the log shows who did create it. That decides only whether it is named, and moves no ref.

**Cost.** One read of that log. A trunk that was pushed to here and deleted there is not named if it has no agreement, as before format 4, and the log's latest 1,000 entries have none of the mirror's.

**Left.** After two renames, the branch between them is named once its creation has left the log. Delete it.

**Test.** `mirror-leaves-a-trunk-renamed-only-here.txtar`.
