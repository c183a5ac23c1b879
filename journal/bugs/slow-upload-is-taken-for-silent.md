# A slow upload was taken for a silent one

**Found by** a model that read the code.

**How it shows.** A server read 2 MiB steadily at about 300 KiB/s, and `silence.Do`, with a patience of 2 s, ended the call. A restore's patience is 90 s,
so it would take a link of some tens of KiB/s. The restore then sends what the cluster still lacks, with twice the patience. Nothing is lost.

**Cause.** The client sees bytes go into its kernel's buffer, and not out of it.

**Fix.** A fall in the socket's count of unsent bytes is a sign of life, on Linux and macOS. What a proxy has taken and not passed on is still unseen.

**Test.** `TestBytesThatLeaveTheKernelAreASignOfLife`.
