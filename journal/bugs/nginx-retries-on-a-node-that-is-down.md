# After a 503, nginx tried a node that was down

**Who found it.** A model testing the fixes from outside. The file of 065f5527 fails too.

**How it showed.** With two nodes paused, the third refused a push in 4 s, but through nginx there was no answer in 70 s. With two dead, the push got a bare 502. With all dead, it got 500.

**Cause.** Only the first try asked for a ready node. And `auth_request` turns any failure into 500.

**Fix.** Every try goes to a node that has just answered. The question names the addresses already tried, in `X-Coppice-Tried`, and those nodes say no. If no other is ready,
the same node is asked again for its reason. To choose and to send are separate locations, so nginx's own 500 is told from a node's.

**Cost.** One more `HEAD` for each repeat. A node of 065f5527, or one behind address translation, does not know that it was tried, so the four tries may all meet it.
A request whose node is paused after it has answered the question still [waits for nginx's limit](proxy-waits-an-hour-for-a-paused-node.md), unless its client gives up.

**Test.** `TestWhichNodeNginxChooses` and `TestTheShippedConfigurations`.
