# After a flood of long requests, work went on for seconds once the client had left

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

What works is less than a line. Every answer begins with `HTTP/1.`, so the node can send those bytes one at a time before it knows the rest, and a closed socket answers each
with a reset. It sends one before a read, if the socket has unread bytes and has had no more for 250 ms. With a probe forced before every read, Git, libgit2 and go-git worked, and so did
pushes of 50 MB through nginx and HAProxy.

The reset takes a round trip, in which reading goes on. A request that waits an eighth time is not probed, and **that is open.** Behind a proxy, the proxy must notice the close.
HTTP/2 and SSH have no probe, so we took the bug to be open there too. But their windows stop a client at 4 and 2 MiB, and the socket is always read, so the close arrives at once.

**Cost.** Two system calls for each read of a streamed body. A proxy that has had a byte of the answer may no longer send the request to another node.

**Test.** `TestWhatAClientHasLeftBehindIsNotRead` and `TestWhatAClientHasSentAheadOfItsLeavingIsNotRead` in `internal/server/gateway`, and
`TestAnAnswerIsWholeHoweverOftenItsClientWasProbed` in `internal/support/express`.
`TestWorkEndsWhenAClientOfHTTP2OrSSHLeavesWithItsUploadUnread` has the other protocols. The marked test is `TestNothingIsReadAfterAClientLeavesThoughItsUploadWasOftenHeldUp`.
