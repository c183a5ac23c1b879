# A node that was cut off answered a revoked administrator's reads

**How it showed.** 30 s after an administrator's token was revoked, a node that was cut off still listed to it the tokens, keys, trusts and repositories, and showed its settings,
activity and profiles. A model testing other fixes found it.

**Cause.** Only a read of a repository needed [a recent word from some shard](revoked-reader-on-stale-node.md). Each route had to ask for that, and these did not.

**Fix.** The gateway's wrapper asks for that word, or the catalog group's, on every route but the few in `api/outage.go`. Of those, the status
then keeps only the names and states of nodes and groups, and the advice.

A node cannot tell an operator's token from one that was revoked elsewhere, so a revoked token still learns that much, and the node's metrics. To ask for the cluster's secret
instead would deny the advice to whoever has only a token, and blind the alerts, just when both are needed. Advice may quote a node's address or an error.

**Cost.** None while a node is in touch. A profile cannot be taken from a node that reaches no majority.

**Test.** `TestACutOffNodeTellsOnlyWhatEndsTheOutage` in `test/operations`, and `TestATokenThatCannotBeConfirmedIsToldOnlyStatesAndAdvice` in `internal/server/api`.
