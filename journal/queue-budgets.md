# A budget for each change in the landing queue

**Problem.** Three trees, each nested 40 times as `{a: T, b: T}`, made the merge visit 2^40 paths. The merge never looked at
its context, which was in any case the queue's and not the client's. After two seconds the gateway offered the change to the next node.

**Not chosen.** Remembering merged triples of trees defeats that shape, and no other: renames, attributes and text merges
can all be made costly. One budget does not do either. If it is large enough for a real change of 1,000 commits, an
attacker holds up trunk for seconds with each push. Merging every change outside the queue first would double the usual cost.

**Chosen.** A small budget in the queue, and a larger one that must first be shown to suffice outside it; [the design](../docs/design/merge-queue.md#one-change-cannot-hold-up-the-rest)
has the table. Running out is an answer, so the change is not offered to another node.

**Result**, on three local nodes, with the 40-deep trees imported leniently, since a push now refuses them. The change was
refused after 1.3 s and 1.7 s of CPU over all nodes, idle work included, and no node passed 200 MiB. When the client was killed
after 0.4 s, the nodes used 0.22 s of CPU in the next second, against 0.19 s when idle.

**Left.** A token that may land on a branch can still slow its queue with costly changes that succeed. And a queue that
takes over two seconds to answer is still passed over, so on a very slow cluster up to four nodes may each spend the small budget.
