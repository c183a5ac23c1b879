# A file of 95 MiB was refused for the size of its earlier version

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** A file was cut from 133 MiB to 95. Git sent it as a delta, and the push was refused, though the limit is 128 MiB.
- **Cause.** A delta's base was held in memory, and so had the same bound as its result. Git takes bases of up to 512 MiB.
- **Fix.** Such a base is inflated to the scratch folder, and the delta copies from there. The result is stored whole, so no reader needs the base.
- **Other options.** To map the file would turn a fault of the disk into the end of the process. To stream the base past the delta needs no disk,
  but inflates it twice for each piece of a file that was split.
- **Cost.** Up to 512 MiB of scratch space for such a push. A node that lacks the room refuses it.
- **Test.** `TestAFileIsTakenAsADeltaOnAVersionThatIsTooLargeForMemory`.
