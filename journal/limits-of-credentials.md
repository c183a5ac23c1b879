# Limits of credentials that were examined and kept

Each of these is in the threat model or the known issues. The options were worked through, and none was built.

| Limit | Option | Why not |
|---|---|---|
| A node that is cut off gives its metrics to a token that was revoked meanwhile. | Refuse every token once the node is cut off. | The node cannot tell the two kinds apart, and the alerts for an outage need its metrics. |
| | Serve only tokens that have scraped it before. | A node that restarts in an outage knows none, and nor could an operator look with another token. A leaked scraper's token would still work. |
| A recovery can undo a revocation. | Take revocations from every node's copy of the catalog. | It does already. One is lost only if no node that can be reached has it. |
| | Revoke every credential in a recovery. | Every client would stay shut out after the outage. |
| Any credential can add refs to another name's listing. | List by name and credential together. | A listing is promised to any credential with that name, so that a new token finds its user's branches. Git would prune those that were left out. |
| A revoked reporter's passes still count. | Store the reporter's issue, and ignore a pass once that is revoked. | To replace CI's token would then stall every change that had passed, as CI does not run a commit again. Taking the name out of the check's reporters does end its passes. |
| A node reads what a client sent [ahead of its leaving](bugs/work-after-leaving.md). | TCP's keep-alive | A closed socket that still has bytes to send acknowledges the probe. |
| | A byte of urgent data | A middlebox that clears the flag would put that byte in an honest answer. |
