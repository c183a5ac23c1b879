# A load generator that is cheap, and still honest

**Problem.** A stock `git push` costs its client about 17 ms of CPU, so 3,000 a second would need 50 cores.
The generator shares a machine with three nodes whose whole budget is 2.5 ms a push. It has to cost far less
than that, without flattering the server.

Figures are from `go test -run xx -bench . ./internal/client/bench/synth`, on a 32-core Xeon that others were using.

## New data without deflating it

| Way | CPU per push |
|---|---|
| Deflate each push's text (the median push; this alone) | 650 µs |
| Join pieces that were deflated at start-up (the whole commit, of mean size, hashing included) | 200 µs |

Random bytes would be cheaper still, but they travel in stored blocks, which a server "inflates" by copying,
and there would be a third as much to hash. So each run writes about 14 MB of code-like text, in pieces of
128 bytes to 64 KiB, and deflates each piece alone. A file is a random line and a few pieces, largest first,
so that it has a handful of deflate blocks. Adler-32 is combined from the pieces' sums.

The price: every object is new, but runs of bytes recur between objects. That would flatter a store that
deduplicates below the object, or a search for deltas between unrelated files. Do not use this data to
judge either.

## Checking every fetch

| Way | CPU per 20 KiB pack |
|---|---|
| Inflate, resolve and hash | 620 µs |
| Checksum the pack, and match each entry with the length and CRC of the one that was pushed | 15 µs |

At 15,000 fetches a second the first needs nine cores. The second works only when a server copies entries,
so it falls back on the first, and the report says how often. A commit is a pure function of its seed, so
the fallback makes the clone's objects again instead of keeping them.

Fetches of trunk were at first decoded every time that their ends differed. Under 500 racing writers, each
seconds behind, that swamped the generator, and bystanders' p99 read 193 ms. It now remembers entries once it has
decoded them. The racers still cost it over two cores.

## What is assumed

- A user starts each task in a copy of trunk that is one commit old, and then really fetches. That fetch
  is timed as a fetch, and the push's clock starts after it.
- If the advertisement leaves out the user's branch or its base, the push carries the older commits too, as
  Git's would. If Git would give up, or upload all history, the push counts as a miss.
- A user runs one command at a time. A push that falls due for a busy user goes to an idle one, so a hot
  branch shows the server's queues and not the client's.
- Connections end with a reset. Otherwise sockets in TIME_WAIT would use up the generator's ports.

A test compares the requests of a simulated push and fetch with those of stock Git, one by one. Others
check that a server which loses a push, or leaves objects out of a pack, is caught. `--git N` adds real
Git processes to any run.
