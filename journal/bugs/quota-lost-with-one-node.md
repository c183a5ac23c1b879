# A spent quota came back whole when one node died, and after a rolling restart

**How it showed.** A model that went through the list of promises found it. A token made its five refs for the day through the node that kept the tally.
That node was killed, and the token made five more. A rolling restart did the same, whichever nodes it had used.

**Cause.** A new tally learnt a level only from a gateway that had something to add to it. No one told it of a credential that was idle, or was being refused.

**Fix.** The three gateways that may be the tally copy their counts to one another each second. One that has restarted is sent them all. A count goes with the number
of reports that it includes, and the later wins. The higher cannot, or what a failed push had given back would return.
A second model found that a tally which had just restarted could count afresh before its copy came, and then overwrite the others. So a count also has an origin,
and of two with different origins the higher does win.

**Cost.** Up to nine calls a second in a cluster, while anything is counted. The last second or two of a tally that dies may still be lost.

**Test.** `TestWhatAnIdleCredentialHasSpentOutlivesARollingRestart` in `internal/cluster/quota`.
