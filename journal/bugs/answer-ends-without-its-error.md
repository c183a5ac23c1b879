# A fetch that failed after its answer had begun looked like corruption

**How it showed.** A shallow fetch through a node that was being cut off ended in Git's "protocol error: bad pack header".

**Cause.** A keep-alive had opened the pack's section, and then the plan failed. The reason did reach the terminal, but Git adds
those words whenever a sideband ends before the twelfth byte of a pack. Reading the other late failures found worse. If the
credential was revoked, the node fell behind the catalog, or a permit was refused, the answer stopped in the middle of a packet
with no reason at all. A panic sent its message outside the sideband, which Git calls a "bad band".

**Fix.** An answer leaves only in whole packets, and the gateway follows how far the client has come (`protocol.Position`). So it
can drop what it holds at any moment and add an error in the form that Git expects there. A pack that never began is given a header
first, so Git ends with "early EOF", as for any transfer that was cut.

**Test.** `TestGitShowsWhyAFetchFailedAfterItsAnswerHadBegun`, in `internal/server/gateway`.
