# A request was refused, with no fault, just after a change of policy

**How it showed.** In a run of the outside checker, one push in 7,025 ordinary requests got "this node has yet to hear of a change of policy", within 53 µs.

**Cause.** A shard's reply told the gateway of a revision a moment before its own copy of the catalog had that. It refused at once.

**Fix.** It first tries to catch up, for up to a second.

**Cost.** A node that cannot catch up takes that second to refuse.

**Test.** `TestARequestIsNotRefusedForAChangeThatAShardHeardOfAMomentSooner` in `internal/server/gateway`.
