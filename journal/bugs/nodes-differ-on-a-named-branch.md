# Nodes differed on a named branch

**Found by** a model testing 065f5527 from outside.

**How it showed.** A named branch was deleted and made again. One node left it out of a listing, and the others did not.

**Cause.** A push's advertisement kept the removals of spent hints for the caller's next write. Meanwhile that node alone applied them to what it read.

**Fix.** Removals go to the index without waiting for another write. Keeping the hints of absent refs was not tried: deleted branches would take the places of live ones.
So a branch that a push saw to be gone must be named again.

**Cost.** An advertisement that finds spent hints makes a write, for which it does not wait.

**Test.** `TestNodesAgreeOnANamedRefThatIsMadeAgain`.
