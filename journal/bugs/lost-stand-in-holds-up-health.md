# A stand-in with no copy held up health

- **Found by** a model, reading its fix of `replaced-machines-drop-the-buckets-stand-ins`.
- **How it showed.** It was seen only in a test of the package: the census went on listing the stand-in until its pin expired. Repair, drains and rebuilds wait for what it lists.
- **Cause.** Stand-ins had come to count as needed, but a pin has no mark of loss to end the wait.
- **Fix.** Once each of its nodes has been removed, or has told a shard scan that it has no sound copy, and the successor reads back sound, the pin becomes a plain one of replaced packs.
- **Test.** `TestAStandInWithNoCopyIsNotAwaitedOnceItsSuccessorIsSound`.
- **Cost.** The wait goes on while one of its nodes is dead and not removed, or the bucket is down, or has lost the successor too.
