# libgit2 could not clone shallow

**Found by** a model testing 48e27d9f from outside.

**How it showed.** With libgit2 1.9.7, every clone or fetch with a depth failed with "invalid packet line".

**Cause.** `shallow` and `unshallow` lines ended with a newline. The protocol allows one, but Git's server sends none, and libgit2 takes none.

**Fix.** They end with the id.

**Test.** `TestTheLinesOfAShallowBoundaryEndWithTheirIDs` and `TestLibrariesFareAsWithGitsOwnServer`.
