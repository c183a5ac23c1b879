# An archive let a set match a slash

**How it showed.** A model testing the fixes since 065f5527 from outside found it. `test[.-_]* export-ignore` left out `test/main.c`.

**Cause.** Sets were handed to package regexp, whose rules are not Git's. That also went wrong for `[c-a]`, for `:(icase)`, and for patterns that end in a slash.

**Fix.** `merge/glob.go` reads a set as Git's wildmatch does. Merges use the same patterns.

Three other names were read unlike Git, and are mended too: the path `.` in a log, a branch called `refs/zz`, and `--mtime=20200101`, which is now refused.

**Cost.** None.

**Test.** `TestPatternsChooseWhatStockGitsDo`, with 400 seeded patterns.
