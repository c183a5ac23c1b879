# The diff of a long file counted nothing

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A file of over 262,144 lines had no additions, deletions or patch. So had one that took too many steps to align.
- **Cause.** "Too large to compare" was shown as a count of zero.
- **Fix.** Patches reach a million lines. Past that, or past the steps, lines are counted by their hashes, with a search that settles for less after 8,192 edits, as Git's does sooner.
- **Test.** `TestLinesAreCountedAsByGitHoweverManyThereAre`.
- **Cost.** Such a diff takes more of its request's memory and work. Past 8,192 moved lines the count is that of a valid edit, which may not be Git's.
