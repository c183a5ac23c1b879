# Approvals by people

## The problem

A status kept only its credential's name, so 5,000 people behind one trust were one approver. A pusher could approve their own change, a pass erased another's veto, and five commits took five commands.

## Choices

| Question | Answer | What else was considered |
|---|---|---|
| How does a rule name a group? | `TRUST:CLAIM=VALUE`, among its reporters. A status keeps the patterns that its token matched, and counts while the rule has one of them. | To keep the token's claims would store kilobytes of personal data in each status. |
| How do old rules keep their meaning? | `self_approval` has three values, and absent means as before. A request that leaves it out keeps the stored value, and a new approval gets false. | A migration could mark old rules. But a script that sends its whole policy, and any old backup, would then change their meaning. |
| Who is the pusher? | The subject, if an issuer gave one, and otherwise the credential's name. | A commit's author proves nothing. |
| And administrators? | A stored administrator's credential may approve its own change. One with a subject may not. | It could lift the rule anyway, and scripts push and report with one token. |
| Does the veto bind old rules? | Yes. No one relies on a pass that erases another's failure. | |

A commit keeps 16 statuses of a name, so 16 passes would have pushed a veto out. It now keeps up to 16 standing vetoes beyond those.

## Changes in review

A change that waited for a person was not tested again, but it held one of the queue's 4,096 places, and each round read its statuses and searched the branch for it.
In a trial the queue began to refuse one token at 3,552 changes.

| Option | Result |
|---|---|
| Raise the bound | Every round slows with it. |
| Move such a change to a record outside the queue | It alone would have no cost for each change. But a new version finds the old by reading the queue, so names would need an index. Each reader would need a second key, and a force-push a way to reach them all. Not built. |
| **Mark it in place, count it apart, and judge 512 of the marked in a round** | Chosen. A change that could not be read already sat a round out, so no rule of safety is new. |

`queue approve` clears the mark. Anything else, such as a veto, a revocation or `check set`, is noticed when the change is next drawn. A force-push has the next round judge them all.

Stock Git pushed 8,188 changes with one token to three nodes, which were restarted at 6,000. That token was then refused, until it had a change approved first. Another token's twelve pushes were all taken.
Each figure is three tries, on a shared machine at a load of over 200. The earlier code was not run beside it.

| In review | Another's push, s | With a `Change-Id` | From `queue approve` to landed | From `check set` | Cores, when idle |
|---|---|---|---|---|---|
| 6,000 | 0.10 to 0.11 | 0.38 to 0.47 | 0.7 to 1.7 | 2.0 to 10.8 | 0.46 |
| 8,190 | 0.18 to 0.33 | 1.3 to 1.6 | 1.9 to 3.0 | 3.0 to 29 | 0.43 |

By the count of candidates, the first 6,006 changes had one each, and five of the six that landed had a second.

## What is left

The bound was first 16,384, and is 8,192 since each round, and each push that has a name, still reads every record. Each change also has two listed refs, so past 5,000 of them each push advises `--unlist refs/enqueued/`, which works.
At 400 landings a minute, 8,192 changes are twenty minutes of review. More needs the second option.

Only the change's own pusher was excluded, until 0.6 gave [each commit its own](commits-keep-their-past.md).
