# A branch that was named twice was pruned too soon

**Found by** a model testing 065f5527 from outside.

**How it showed.** `git fetch --prune` dropped an unlisted branch that had been fetched by name only ten names ago.

**Cause.** A hint that was among the latest eight was not written again, so it kept its old stamp.

**Fix.** Every fetch by name writes its hint.

**Cost.** One write to the index, and its toll, for each repeated name.

**Test.** `TestARefThatIsNamedAgainIsTheLatest`.
