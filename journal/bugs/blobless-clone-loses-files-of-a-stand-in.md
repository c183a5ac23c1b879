# A blobless clone loses the files of a stand-in

**Found by** a model testing from outside.

**How it showed.** A topic that stood in for trunk was cloned with `blob:none`. Once `main` had been pushed and the topic deleted, the clone was told "not our ref" for its files.

**Cause.** `lastsUpTo` took any trunk's line for lasting, though a stand-in has no rule.

**Fix.** A stand-in is a topic like any other, so its files are sent, and so are those that it borrows.

**Cost.** `blob:none` saves nothing in a repository whose trunk has an unusual name and no rule of its own.

**Test.** `TestABloblessCloneIsSentTheFilesOfAStandIn`.
