# Each node granted a whole day's quota

**Found by** a model testing 065f5527 from outside.

**How it showed.** A token that might make 100 refs a day made 100 through each of three nodes, with no fault.

**Cause.** A gateway learnt a level only in the answer to its own report, and took a bucket that it had not heard of for an empty one.

**Fix.** The tally decides on bytes and refs, unless the gateway has heard from it in the last 3 s and the amount is small. Small means that all nodes together stay within a sixteenth of the limit.
If the tally does not answer in a second, or is of 065f5527, the gateway decides alone as before.

To add the amount first, report it, and give it back if it did not fit would have needed no new message. But gateways that did so at once would hear each other's excess, and the tally took the highest level that
it was told. It now does that only if the gateway may know more than it does.

**Cost.** A push of a credential that has a daily quota may make up to four calls, and an upload one more for each such share. If the tally hangs, pushes wait a second for it, once in 4 s.

**Test.** `TestMoreGatewaysAdmitBarelyMoreOfADaysLimit`, and the two after it.
