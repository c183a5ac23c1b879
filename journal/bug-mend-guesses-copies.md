# Open: with the index lost too, a line that held copies cannot always be mended

**How it showed.** Two zones lost their packs and their index. A branch had merged trunk several times, and another was stacked on it.
From a complete clone, `coppice mend` said that no order of its commits suited all the refs that rest on them. Nothing was changed.

**Cause.** The line had copied some commits that a base has now, and only the index said which. The mend took the oldest that it
might have, and gave up when a claim showed that to be wrong.

**Fix.** In part. It makes up to 16 guesses, and the later ones go by what the claims need and cover. Of 400 random histories with no
index, 26 were refused, and now 6 are. A search of every choice would take time that is exponential in the number of copies.

**Cost.** A mend that is refused in the end takes up to 16 times as long, and may leave as many packs to be collected.

**Test.** `TestAWrongGuessAtWhatALineHadCopiedIsFollowedByAnother` in `internal/maintain/mend`, and
`TestALineThatHadCopiesIsAlwaysMendedWithNoIndex`, which is expected to fail.
