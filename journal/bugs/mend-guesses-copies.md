# With the index lost too, a line that held copies could not always be mended

**How it showed.** Two zones lost their packs and their index. A branch had merged trunk several times, and another was stacked on
it. From a complete clone, `coppice mend` said that no order of its commits suited all the refs that rest on them.

**Cause.** The line had copied some commits that a base has now, and only the index said which. The mend guessed. Sixteen guesses
still left 6 of 400 random histories refused.

**Fix.** A gap is filled in place only if what has survived says which commits it held. Otherwise its ref is
[salvaged](../../docs/design/pack-storage.md#salvage): it gets a new line for the same tip, and so do the refs that rest on the gap.
The guesses are gone.

**Cost.** Such a ref stores again all that follows its gap. The API has two more calls.

**Test.** `TestALineThatHadCopiesIsAlwaysMendedWithNoIndex` and `salvage_test.go` in `internal/maintain/mend`, and
`mend-salvage.txtar`.
