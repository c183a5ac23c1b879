# Ordering landings against what forbids them

**The problem.** A round of a checked queue decides from reads, and lands later. Two things could change in between, and the landing's swap saw neither:
[a pass that is taken back](bugs/rejected-change-lands.md), and [a commit that is forced off](bugs/queue-brings-back-a-forced-off-commit.md).

**The choice.** Both write the queue's head, which every landing expects. Withdrawals worked that way already. The other options were reasoned, and not built.

| Option | Why not |
|---|---|
| Read approvals again just before the swap | Checks were read there already, and still raced. |
| Keep statuses in the branch's slot | A status belongs to a commit, and any branch may ask about it. |
| Let a report stop once the head has changed at all | The round's own saves write the head, and it then lands by the version that it wrote. So only another report's write counts, which a counter tells. |
| Trim a change's commits as they land | It misses plain pushes. |
| Have rounds watch the tip | It misses a push and a force between two rounds. |
| Have rounds read the branch's pins | That needs no new write. But a pin can be reclaimed before any round has seen it, and only clocks could say which changes are older. |
| A record of its own for each force-push | Nodes of 065f5527 would take it for a change, and fail every round. |
| Drop every waiting change at a force-push | It is safe and simple, but empties a queue of thousands. It remains for a line that cannot be read. |

A change notes the last discard that it saw at admission. So one that is pushed on purpose after a force is not dropped for it.

**What is left.** Each retraction ends a round, so a trusted reporter that sends them without pause slows its queues. A plain push [expects the head too](bugs/plain-push-lands-on-a-pass-that-was-taken-back.md), from 0.6.
