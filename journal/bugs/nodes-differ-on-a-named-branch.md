# Nodes differed on a named branch

**Found by** a model testing 065f5527 from outside.

**How it showed.** A named branch was deleted and made again. One node left it out of a listing, and the others did not.

**Cause.** A push's advertisement kept the removals of spent hints for the caller's next write. Meanwhile that node alone applied them to what it read.

**Fix.** Removals go to the index without waiting for another write. Only a push's hints are removed. That of a fetch by name leaves by its age,
so a deleted branch keeps its place among the last 16, and is listed again if it comes back.

**Cost.** An advertisement that finds spent hints makes a write, for which it does not wait.

**Test.** `TestNodesAgreeOnANamedRefThatIsMadeAgain`.
