# A node went on "rebuilding" for minutes after the pack that it lacked had been mended

**How it showed.** In the fault run `disasters`, a node was still "rebuilding" 90 s after every `fsck` had passed, and had made no
try for 75 s.

**Cause.** By reading: a rebuild rested for a quarter of the time that it had been failing, up to five minutes, and a lost pack
makes it fail until an operator comes.

**Fix.** It rests for at most 10 s, or four times as long as its last try took if that is more. `disasters` has since passed.

**Cost.** While a pack that it should have is lost, a restarted node may spend a fifth of its time scanning the records.

**Test.** `TestARebuildThatHasLongBeenFailingRestsOnlyAsLongAsItsTriesCost` in `internal/node`, which checks the rule and not a
cluster.
