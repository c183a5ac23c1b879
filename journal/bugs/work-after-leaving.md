# Open: after a flood of long requests, work goes on for seconds once the client has left

**How it showed.** Three nodes on a crowded machine spent over 5.5 s of their cores after `made-up-ids` had left, and had not
stopped 3.6 s later. Two thirds of that went on parsing.

**Cause.** The kernels at both ends hold megabytes of each request that waits for a memory permit. Each such request was read
on when its turn came, for up to the 250 ms between looks at its socket.

**Fix.** The socket is looked at before each read of a streamed body. In one run each, the cores spent 3.6 s after
`made-up-ids` and stopped within 1.8 s; after `many-prefixes`, 1.6 s and not 2.5. `mass-pushes` did not change, at 2.5 s.
What is left is mostly bytes that were ahead of the client's close: 3.8 MB of one request, in the marked test. Only a write reveals that
close sooner. A `100 Continue` before the body did so, and nothing was read. But libgit2 then failed with "unexpected http status code: 100", so
it was taken out. Nor would it stop an attacker, who can leave the connection open.

The other write is the answer's own header, since a POST of Git's always gets a 200. A small server sent that a second into an upload of 50 MB. Straight from curl it still got
every byte. Behind nginx 1.22, with or without buffering, it got 4 MB and then nothing, because nginx stops sending a body once it has an answer. That would fail honest pushes, so it was not adopted.

**Cost.** One system call for each read of a streamed body.

**Test.** `TestWhatAClientHasLeftBehindIsNotRead` in `internal/server/gateway`, and `TestWhatAClientHasSentAheadOfItsLeavingIsNotRead`,
which is expected to fail.
