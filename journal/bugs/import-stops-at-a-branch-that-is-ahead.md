# An import could not resume once someone had pushed to trunk

**How it showed.** After one push to the server's trunk, every later import failed with "fetch first", said to run it again, and brought none of the
refs that were missing. A model testing the operator's tools found it.

**Cause.** An import ended at the first ref that Git would not force.

**Fix.** It goes on with the other refs, and then names those that it left, and fails. It still stops at trunk if the server has none of that
branch's history, since the source may be the wrong repository.

**Cost.** The question about trunk needs Git 2.32. With an older Git, an import stops there as before.

**Test.** `import.txtar` in `test/scenarios`.
