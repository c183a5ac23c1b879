# A node that was cut off listed stale repositories

**Found by** a model testing from outside, first in a record under load.

**How it showed.** As a cut ended, `repo list` succeeded without an acknowledged repository. `mirror --push` said "in step", sent nothing, and brought back a deleted branch.

**Cause.** The node listed its own copy with no mark, since the console needs that in an outage. The mirror took the repository for new, and never listed its refs, though it then found it.

**Fix.** Such a list is marked `unconfirmed`. `repo list` fails on that, with the names in its message. Mirrors and imports take no absence from it.
A mirror also lists a repository that it took for new, and begins again if that has refs. That covers one which is restored, renamed or undeleted meanwhile.

**Cost.** `repo list` fails while the catalog is down. A mirror's first round makes one more listing.

**Test.** `TestNoRepositoryIsCalledAbsentOnTheWordOfANodeThatIsCutOff`, `TestARoundThatFindsItsRepositoryLateStillListsIt`.

**Later.** The API itself still answered 200, which misled a client that did not know of the mark: 17 times in one record under faults. It now answers 503, unless it is asked with
`stale=true`, as the console, the mirror and `repo list` do. A longer wait would only have moved the edge. Every other list from the catalog already caught up first.
But a node that had missed a restore would refuse with 404 to mint a token for that repository, so it now catches up before that refusal. The tests are in `internal/server/api/outage_test.go`.
