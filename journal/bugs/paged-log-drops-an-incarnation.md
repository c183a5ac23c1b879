# The ref log, read in pages, ended early and lacked acknowledged updates

**How it showed.** A creation was held up between its stamp and its swap, while another client created and deleted the ref. Once the log
was archived, a page that ended at the slow creation was followed by an empty one. A model testing the core found it.

**Cause.** The overtaking entries are shown with times just before the creation's, but the archive's blocks were passed over by their
stored times, which are later.

**Fix.** A page also reads the blocks in the gap that spans its end, up to the ref's next update. Only such a gap can hold entries that
overtook a creation.

**Cost.** A page with `before` may read a block more, or one of each later pack if the ref then lay idle.

**Test.** `TestPagesOfAnArchivedLogKeepALifeOfTheRefThatOvertookItsCreation` in `internal/repo/reflog`.
