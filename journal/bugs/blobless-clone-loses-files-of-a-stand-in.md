# A blobless clone loses the files of a stand-in

**Found by** a model testing from outside.

**How it showed.** A topic that stood in for trunk was cloned with `blob:none`. Once `main` had been pushed and the topic deleted, the clone was told "not our ref" for its files.

**Cause.** `lastsUpTo` takes any trunk's line for lasting, though a stand-in has no rule.

**Still open.** No fix has been tried. Treat a stand-in as any other topic.

**Test.** [The script](../../test/bugs/blobless-clone-loses-files-of-a-stand-in.sh).
