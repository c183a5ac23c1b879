# A slow upload is taken for a silent one

**Found by** a model that read the code.

**How it shows.** A server read 2 MiB steadily at about 300 KiB/s, and `silence.Do`, with a patience of 2 s, ended the call. A restore's patience is 90 s,
so it would take a link of some tens of KiB/s. The restore then sends what the cluster still lacks, with twice the patience. Nothing is lost.

**Cause.** The client sees bytes go into its kernel's buffer, and not out of it.

**Fix, in part.** A fall in the socket's count of unsent bytes is a sign of life, on Linux and macOS.

**Still open.** That did not mend the first case, whose relay's kernel acknowledges all 2 MiB within 8 s, and passes them on over two minutes. It needs signs of life from the node, and nginx 1.22 is not known to pass on a status of 102.
To wait longer after each upload would make every paused node behind a balancer cost minutes more.

**Test.** `TestBytesThatLeaveTheKernelAreASignOfLife`, and [a script](../../test/bugs/slow-upload-is-taken-for-silent.sh) for the rest.
