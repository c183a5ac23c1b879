# A mend that was overtaken waited until every other line had been tried

**How it showed.** With 205 damaged lines, the mend of one was told that packs had been moved or lost meanwhile. `coppice mend` went
on to the others, and had not come back to it after 9 minutes. No line that rests on such a one can be mended until then.

**Cause.** The command tried each line once in a round.

**Fix.** It tries such a line again at once, up to four times in all.

**Cost.** None. The mend of each shared line still scans the repository's records several times, which took 8 to 26 s a line among
1,500 refs on an overloaded machine.

**Test.** `TestAMendThatIsOvertakenIsTriedAgainAtOnceAndNotForEver` in `cmd/coppice`.
