# A shallow clone uploaded its whole tree, though a ref still reached its commit

**Found by** a model testing 065f5527 from outside, in four cases.

**How it showed.** A push of 3 new objects sent over 200.

| Case | When |
|---|---|
| `forced-trunk-makes-clones-upload-their-trees` | Trunk's last commit had been amended. `push.negotiate` did not help. |
| `new-line-of-trunk-forgets-its-clones` | Trunk had been forced or renamed. |
| `shallow-clone-uploads-its-whole-tree` | The clone was of another branch, or came from the `/~` URL. |
| `strangers-fetch-makes-a-push-large` | Someone had just fetched a branch that was at trunk's tip. |

**Cause.** "A ref reaches this commit" was tested as "it was found on trunk's present line": when a fetch left its note, when
an advertisement read it, and in a negotiation. And only the code that lists hints read the notes, which the `/~` URL skips.

**Fix.**

- A fetch notes the line that stores the commit, and not the one that borrows it. A clone of another ref is noted with that ref's name,
  in four cells of its own, so that it pushes out no note of trunk.
- An advertisement reads the notes under every URL. It shows a commit if the record of trunk, or of the noted ref, covers it and none of
  its history is lost. A note of trunk's present line still needs no lookup. A push looks on the noted refs for what it left out.
- A negotiation acknowledges a commit of a pinned line if trunk or the line's ref covers it.

Notes could have been given a position, to spare the lookup. But old notes have none, and a position says nothing once a new line has
copied the commit, as after a merge or a force-push of a small branch.

**Cost.** A clone of another ref writes a note, and a writer's clone waits for that. Its caller's advertisements then read up to 16 more
records, in one more trip. A node remembers its lookups, and an advertisement waits at most 2 s for them, as it may while the bucket is down.
Clones of other refs are noted only from format 4, since an older node would not look on those refs for a file that a push left out.

**What is left.** A clone of several branches is noted for one of them, trunk if it has that. Later fetches of a branch are not noted.
A push may send again what those brought.

**Tests.** `stale-clones-lines.txtar`, `TestAServedCommitIsShownForAsLongAsTrunkReachesIt`, `TestAServedCommitIsShownAfterARecoveryUnlessItWasLost`,
`TestAClonedBranchsCommitIsShownForAsLongAsItOrTrunkReachesIt` and `TestPushNegotiationFindsWhatAForcedTrunkStillReaches`.
