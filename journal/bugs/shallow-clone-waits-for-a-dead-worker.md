# A shallow clone waited for a dead worker

- **Found by** a model testing 065f5527 from outside.
- **How it showed.** With the only worker down, `clone --depth 1` of a trunk of 3.2 million files got no answer.
- **Cause.** So large a checkout needs trunk's snapshot, and the request polled for one for 15 minutes, whether or not anyone was making it.
- **Fix.** After 10 s in which no pack of trunk is being written, the gateway makes the snapshot itself, once for all its requests. If it cannot, as with a lost pack or full disks, the request fails with that reason.
- **Test.** `TestARequestDoesNotWaitForASnapshotThatNoOneIsMaking`.
- **Cost.** Gateways that begin at the same moment each make one, and all but the last are garbage.
