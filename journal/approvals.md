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

## What is left

Only the change's own pusher is excluded. If Dave pushes a change on top of Carol's commit, Carol can approve all of it.

A change that waits for a person is not tested again meanwhile, but it still takes a place in the queue, and each round reads it.
To raise the bound would only slow the rounds. It needs a place outside the queue, from which an approval, a change of rule, a revocation and a force-push must each wake it. That was not built.
