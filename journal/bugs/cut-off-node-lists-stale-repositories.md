# A node that was cut off listed stale repositories

**Found by** a model testing from outside, first in a record under load.

**How it showed.** As a cut ended, `repo list` succeeded without an acknowledged repository. `mirror --push` said "in step", sent nothing, and brought back a deleted branch.

**Cause.** The node listed its own copy with no mark, since the console needs that in an outage. The mirror took the repository for new, and never listed its refs, though it then found it.

**Fix.** Such a list is marked `unconfirmed`. `repo list` fails on that, with the names in its message. Mirrors and imports take no absence from it.
A mirror also lists a repository that it took for new, and begins again if that has refs. That covers one which is restored, renamed or undeleted meanwhile.

**Cost.** `repo list` fails while the catalog is down. A mirror's first round makes one more listing.

**Test.** `TestNoRepositoryIsCalledAbsentOnTheWordOfANodeThatIsCutOff`, `TestARoundThatFindsItsRepositoryLateStillListsIt`.

**Still open.** The API itself answers 200 with the old list, so a client that does not know of the mark is misled. A record of 6ec5836a under faults showed it 17 times. [A script](../../test/bugs/cut-off-node-lists-stale-repositories.py) shows it too.
