# Importing millions of branches

**The problem.** An import brought 86 branches a second from a source of 2,000 refs, and 26 from one of 30,000. `git push` matches each refspec
against every local ref, so 3 million would have taken about 100 days.

| Option | Why, or why not |
|---|---|
| Speak the protocol, with packs from `git pack-objects` | Chosen. It also ends the names that Git takes for others, which an import used to refuse. |
| Larger batches, one at a time | The server applies one push's new commits ref by ref, so that shared history is stored once. The speed must come from many pushes. |
| `git rev-list` to find each batch's new commits | It walks trunk back to the batch's oldest base, for every batch. Given all tips at once, it keeps them in a sorted list, which takes time by the square. Reasoned, not timed. |
| Walk commits through one `git cat-file` | Chosen. Each commit is read once, and belongs to the first batch that reaches it. A batch waits for those that it rests on. |
| Send to many gateways | Not needed for the aim, and their own addresses may be behind a proxy. A load balancer spreads the batches. |

`pack-objects` is told that a batch's bases are shallow, so it does not walk trunk either. A ref that fails in a batch goes again alone.

| On a machine at a load of over 100, one run each | Before | After |
|---|---|---|
| `BRANCHES=30000 scripts/bench import`, trunk included | not run; about 19 minutes by the rate above | 24 s |
| A real history of 567 refs and 126,000 objects | 47 s; 115 MiB stored | 33 s; 119 MiB stored |

**Costs.** The 3% more that is stored was not traced. A catch-up first walks the commits of every ref that the server has, and the command keeps
every ref and commit id in memory.

On a quiet machine, `BRANCHES=300000` took 76 s and 320 MiB, and its catch-up 35 s.

## A stack of branches

602 branches, each one commit above the last, took 13.6 s. In order of name each rested on the one before, so they made 602 pushes in turn, at 23 ms each.
Newest first would need the dates, which tie in scripted histories. In order of tip id, which is as good as random, about ln n branches bring
all the commits, and the rest go together. That took 0.9 s. Each figure is one run, at a load of over 100.
