# A rule with `--no-force` let a writer force a tag onto a new commit

**How it showed.** `git push --force` moved a protected lightweight tag to a descendant.

**Cause.** A move counted as a fast-forward by descent alone, whatever the ref.

**Fix.** No move of a tag is a fast-forward. So it is also logged as forced, and `ref restore` can undo it.

**Cost.** A tag that moves gets a new line.

**Test.** `no-force-tags.txtar` in `test/scenarios/testdata`.

**Found by** the review of bd82da2.
