# Dead bytes in segments kept a disk full

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** Pushes were refused for minutes while 63 MiB of each node's segments were dead.
- **Cause.** A round of cleaning forgot the dead bytes of segments that it left as too dense, and only new deletions began another.
- **Fix.** The node remembers them by their segments' density. A round is due once the disk is full enough to take some, and `deleted_bytes` counts them.
- **Test.** `TestDeadBytesThatARoundPassedOverGoOnceTheDiskFills`.
- **Cost.** A disk that is filling may do a round for each percent. Segments that are over 87% live still stay, and count as live data.
