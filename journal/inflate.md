# An inflater of our own

**Problem.** Checking the pack is the largest part of a push's CPU. With klauspost/compress, pooled and
reading from a `*bufio.Reader` (its fast path), a 21 KB thin pack took about 555 µs of a budget of 2,500 µs
for the whole push. A profile put a little over half of that in inflating, and most of the rest in SHA-1.

A general library must not read one byte past the stream, so it reads a byte at a time. It does not know the
size of the output, so it writes to a window and copies from there. Neither applies to a pack: each entry
states its size, and 24 bytes of checksums always follow, so looking 16 bytes ahead can never block.

| Inflater | 21 KB push | 33 MB pack of Go's sources, 12,586 objects |
|---|---|---|
| klauspost/compress 1.20.5 (commit 10d77f5) | 556 µs (533-594) | 0.88 s (0.85-1.13) |
| ours: 64-bit refills, one table lookup a symbol, output in place | 330 µs (327-366) | 0.66 s (0.57-0.67) |
| `git index-pack --threads=1` 2.39.5, which also writes an index | | 1.05 s (1.03-1.13) |

Medians and ranges of five alternating runs on a shared 32-core machine, at a load of about 9:

    go test -run xx -bench 'Receive$' -cpu 1 ./internal/git/packfile
    COPPICE_PACK=some.pack go test -run xx -bench ReceiveFile -benchtime 1x -cpu 1 ./internal/git/packfile

The first column repeats one input, which the branch predictor may learn, so the second is the safer
estimate: a quarter less. A C library was not tried, because it would end the static binary.

**Chosen:** ours, at the price of some 500 lines. SHA-1 with collision detection is now as large a cost as
inflating. Deflating stays with the library, since a push seldom needs it.

**The risk** is accepting a stream that zlib refuses: entries are served as they were pushed, so one such
entry would break every clone. A fuzzer compares verdicts, output and bytes consumed with Go's zlib, and a
test flips every bit of 100 streams and gives all that we still accept to stock Git.

## A loop that calls nothing

The decoding loop called `copy` for long matches, so the compiler kept its state on the stack, and the standard Adler-32 took a tenth
of a check. The usual symbols now have a loop of their own, and the checksum takes eight bytes at a step (`9c709fe`).

| On a busy machine: least, and median | 256 different pushes, of 28 KB on average | Go's sources |
|---|---|---|
| before | 385, 419 µs | 538, 633 ms |
| after | 335, 343 µs | 496, 542 ms |
| after, with `GOAMD64=v3` | 332, 363 µs | 490, 564 ms |

    go test -run xx -bench Receive -benchtime 256x -count 24 -cpu 1 ./internal/client/bench/synth

Newer instructions gain nothing, so we did not try assembly either. Collision detection already uses the processor's SHA
instructions, and is a third of what is left.
