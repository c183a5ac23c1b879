# Details that the operators' guides leave out

The guides had a sentence for each case, which hid their steps. These are the rarer cases and their reasons, as built.

## Configuration, readiness and repair

The file may hold several YAML documents. Byte order marks, UTF-16, and the space or quotes around a variable or a secret make no
difference. A `secret-file`, wherever it is named, beats `COPPICE_SECRET`. A change needs a restart: SIGHUP is logged and ignored.

A new cluster is not ready, and makes no repository, while another with the same secret calls it, and for a minute after. A cluster calls its
silent nodes, and the last 64 that it removed. So to reuse an address in a new cluster, give that its own secret, or `node remove` and `node admit` the old node.

The founders' `--grace`, `--replace-after` and `--bucket` give the first values. After that one node's flags change
nothing, and a node whose flags disagree says so, in its log and in `coppice status`. Two cases are not one node's word:
a cluster with no bucket takes the one that **every** node was started with, and `coppice dev` applies its flags at each start.

A node is ready if it
has caught up, reaches some shard that has a leader, can be called by its peers, and is not stopping. A gateway must also reach some
pack node. A node that cannot follow the catalog group, even through its peers, while they can is not ready either, nor is one whose disk has taken no
write for 5 s. `/readyz` says what is missing.

When a node leaves, is given up as dead, returns from that, or changes its zone or roles, the cluster is **repairing**
until every pack has been checked or copied. So it is after a join that brings a third zone, or a fifth with 5 replicas. Otherwise the cluster is in the state of its worst group, or **degraded** if a node is not ready or is full.

A node may come back with its disk intact, old, damaged or empty. It catches up before it votes or answers, and fetches the packs and index
entries that it lacks before it says that it is ready. It also waits for its peers to find its address. This holds for any minority of each group's disks at once.

That takes as long as it does to check its own disk and copy what is missing, and `status` says how far it has got. Only a node that gets nowhere, because it cannot reach a group or any copy of
a pack, becomes ready all the same and goes on trying. It answers for no pack that it lacks. `coppice status` shows it as *rebuilding*, and the cluster as repairing. Nodes are also
rebuilding while the index moves, after a node joins, leaves or is replaced.

A copy that a node missed, lost or damaged is made again after the next scan of its shard. That is within 30 s on a small
cluster, and about a minute for each million refs and copies on a large one. A node that is only down is waited for,
until `replace-after`. If it then returns, the copies that were made again elsewhere stay on it until their packs go.

Each node reads all its packs an hour after it starts and then once a day, at 16 MiB/s. `coppice fsck` does so at once,
and has each damaged copy that it reports replaced there and then.
A member of a group reads all its rows when it starts, and then every 5 minutes.
If a node's Pebble database is too damaged to open, the node moves it to `packs/corrupt`, and rebuilds it from its packs and the other nodes.
Delete that folder once `coppice fsck` passes.

## Quotas and revocation

Each ref of a push counts as one push, and adds 1 KiB to its bytes. Those bytes are what it sends or what it stores, whichever
is more: a merge may store a copy of a whole branch. A push whose refs do not fit in its bytes is refused. One that stores more than it sent,
or has more refs than there are pushes left, is let through, and the credential's next push then waits until the excess has drained.

The same number of bytes bounds, separately, what a credential's fetches make the index remember: about 100 bytes for each new
user name, address, or hint, and for each different `--deepen` in protocol version 0. Past half of that allowance,
new names may have to upload more. Past all of it, such a `--deepen` is refused, and a fetch by name leaves no hint.
Any `--bytes-per-day` but 0 replaces a reader's 10 GB.

A refused push is told which limit it met and when to try again. A day's allowance comes back evenly over the day. Each node
reports once a second, so a credential can pass its pushes by what each node admits in a second, and then waits that much longer.
It can pass a day's bytes or refs by about a sixteenth, or by more on a node that cannot reach the one that keeps the tally.
The counts survive the loss of any node, and a restart of all. A crash may lose their last seconds.

A node that learns from a shard
that it has missed such a change serves no repository until it has caught up, and nor does a node that has heard from no shard for 5 seconds.
Within those seconds a node that is cut off may still serve a revoked token, but only what was pushed before the revocation.
After them it gives only its metrics, and an administrator the states and advice of `coppice status`.

A node asks the catalog group before it calls a token or a repository unknown, and before it lists credentials, quotas or settings. While it
cannot, it answers those with 503. `coppice repo list` then shows what the node last heard.

## After a recovery

`status` gives its own advice in the last three cases.

| If afterwards | Then |
|---|---|
| `git ls-remote URL 'refs/recovered/*'` shows refs | A deleted `x` came back beside `x/y`, or the reverse, and was renamed. Hand these to their owners, and delete them. |
| `status` says that a repository cannot be cloned | Neither of such a pair could be renamed. Delete one, by the command that it gives. |
| `status` says that a replaced node has another history | Stop that node, move away the folders that `status` names, and start it. |
| `status` says that a shard lacks some slots | Its disk is older than their arrival. Recover it from a later disk, with its present members stopped. Failing that, run `coppice recover SHARD --give-up-slots --accept-loss`, and push those slots' branches again. |

`coppice mend` gives up no part of the ref log that a silent node may have: start that node, or remove it.

## Distant nodes

| `round-trip` | 20 ms | 80 ms | 300 ms |
|---|---|---|---|
| A silent node counts as down after | 0.15 s | 0.39 s | 1.27 s |
| Raft's election timeout | 0.3 s | 0.66 s | 1.98 s |
| A request gives up on a shard after | 4 s | 6.04 s | 13.52 s |

## The bucket

Each branch takes an upload of its own. Each worker makes 20 a second at most.
Branches with a MiB or more to move do not wait for smaller ones. If those fall idle faster than they can move, they stay on the nodes, with all
their copies, so leave room for them. `coppice_maintenance_queued_lines{queue="cold"}` counts those that wait, up to 16,384 on each worker.

The first clone of a day has a gateway put a copy under `downloads/`, which is deleted within two days, or with its history if that is dropped. Until it is
  there, for a copy over 78 GiB, if `grace` is under 30 s, and in the last 15 minutes of temporary keys, gateways serve the links.

Workers compare the bucket's listing with the records once a grace period, and read all of it back in 168 grace periods,
  which is a week.

## Connections and databases

A client gets HTTP/1.1 unless it offers only HTTP/2, of which a node keeps
at most 128 connections.

Shards look after their own databases. They keep at least three minutes of history, which is how long a consumer
of ref events may be away, and followers take turns to defragment.

## Slow machines

A slow machine keeps its data and its votes, and is replaced as a leader in about half a second. It is trusted again 4 to 32 s after it
recovers. Only the slowest two machines, or the slowest tenth, are worked around.

## Stalls

At the default `round-trip`, a leader's disk that stalls for 300 ms causes an election, and so does a process that stalls for 160 ms.

A `round-trip` below the default changes nothing.

## Mirrors and backups

A mirror goes by the last tip that it saw on both sides. It cannot show that a ref was forced or deleted here after a recovery or a restore, with another URL, after a push whose outcome it never
learnt, after a round under another writer's token, for a ref that it never saw on both sides, or for a change that the ref log does not have.
With no log, it cannot see that a ref left that tip and came back between two rounds.
A server that speaks only Git's protocol version 0 does not name its symbolic refs. There the mirror forces or deletes no ref that has another ref's tip.

A restore drops a change whose credential this cluster has revoked. Once the original repository is purged, or is seen to have been put back to before the backup, that goes by the last 10,000 revocations.
Release 0.3 recorded none, so a change in one of its backups may be held until it is pushed again.
Before `prune` removes anything, it reads the files that the kept backups do not share with all those that it would remove.
