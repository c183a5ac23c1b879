# go-git and Dulwich uploaded all of trunk for one commit

**Found by** a model testing 48e27d9f from outside.

**How it showed.** Once trunk had moved, each sent 20 MB for one small commit, where Git sent 1 KB.

**Cause.** Both keep an advertisement in a map by name, so of many `.have` lines only the last counted. That was trunk's first commit.

**Fix.** The caller's latest served commit comes last. A new or shared user name has no such commit, so for these libraries, and over SSH,
each line is also repeated under a name of its own, `.have.N`. Git ignores a name outside `refs/`, even with `--mirror`.

**Cost.** About 55 bytes more for each have line, for those clients only.

**Test.** `TestALibraryThatKeepsOneIDForEachNameLearnsEveryHave` and `TestLibrariesFareAsWithGitsOwnServer`.
