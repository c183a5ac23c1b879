# A push that was in doubt while its slot moved ended as "unknown"

- **Found by** the fault checker's `five-replicas`, as `gentle`.
- **How it showed.** In a join, a push ended after 4.3 s with "outcome unknown: the cursor is too old".
- **Cause.** A gateway that gives up on a leader reads the ref's history to learn what became of its push. No shard would tell that once the slot had moved.
- **Fix.** The former owner tells its part and names the next, who tells the rest. A second move, or a next owner that has ever been recovered, is still refused.
- **Cost.** New fields in one call. Between old and new nodes the history is refused, as before.
- **Test.** `TestAKeysHistoryIsWholeOrRefused`.
