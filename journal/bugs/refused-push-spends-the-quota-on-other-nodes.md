# A refused push spent its quota on other nodes

**Found by** a model testing from outside.

**How it showed.** A token might make 100 refs a day, and a rule refused its push of 60. For a second afterwards, another node refused 60 others, and said to try again in 4h48m.

**Cause.** Since [an earlier fix](each-node-grants-a-whole-quota.md), the tally counted what was taken at once. What was given back waited for the gateway's next report.

**Fix.** The gateway first cancels what it has not yet reported. It gives the rest back at the tally, before it answers the push.
If the tally is silent or of 065f5527, or a report is on its way, the amount goes with the next report as before.

A push still holds its refs' share while it runs. A node that asked the tally meanwhile may go by that answer for 3 s.

**Cost.** One more call for a push that has a quota on refs and fails to create some. If the tally hangs, that push waits a second.

**Test.** `TestWhatIsGivenBackCanBeTakenElsewhereAtOnce`, and the one after it.
