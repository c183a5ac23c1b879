# A deleted line that rested on a lost pack failed requests that had no need of it

**How it showed.** In random histories whose refs had left their damaged lines, a push on a commit that had a sound copy was
refused as lost. `fsck` failed a ref that borrowed only the sound start of such a line.

**Cause.** A search took the first copy that it met. `fsck`, and the search for a delta's base, went by all the bases of a line,
and not by those of the part in hand.

**Fix.** Searches prefer a copy that rests on no lost pack. The other two go by the line's sound prefix.

**Cost.** A push that is refused for a lost pack of another branch first searches as widely as one that lacks a commit.

**Test.** `TestASalvageNeedsOnlyWhatWasLost` in `internal/maintain/mend`.
