# A slow upload is taken for a silent one

**Found by** a model that read the code. It is open.

**How it shows.** A server read 2 MiB steadily at about 300 KiB/s, and `silence.Do`, with a patience of 2 s, ended the call. A restore's patience is 90 s,
so it would take a link of some tens of KiB/s. The restore then sends what the cluster still lacks, with twice the patience. Nothing is lost.

**Cause.** The client sees bytes go into its kernel's buffer, and not out of it.

**Fix.** None has been tried. It needs the socket's count of unsent bytes, or signs of life from the server.

**Test.** [Its script](../../test/bugs/slow-upload-is-taken-for-silent.sh), which restores 2 MiB through a relay of 16 KiB/s.
