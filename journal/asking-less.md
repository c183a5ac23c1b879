# Asking only what a request needs

**Problem.** On 12 busy nodes a push and its five fetches, a *unit*, made 34 calls between nodes, and a fetch took 4.1 round trips. Each packet costs
CPU on both machines, so fetches slowed pushes. The test of calls stopped at four nodes, and had not seen the count rise by half.

## Each change

Four clusters of 12 nodes ran `scripts/bench calls` side by side, on 8 cores each, at 400 pushes a second. That was a mistake: the host was contended, and all were overloaded.
So these three runs give rough counts, and show nothing of waits or CPU. Each row adds to the last.

| Change | Calls for a unit |
|---|---|
| Before (`4b346023`) | 43.8, 33.9, 32.5 |
| The bundle comes with the read | 50.4, 39.1, 31.8 |
| A push syncs no disk of the index, which saves no call | 85.3, 35.3, 33.0 |
| An agent's first push asks fewer shards (six runs) | 45.5, 34.3, 30.2, 31.5, 36.6, 33.2 |
| Notices, and one read of the seal for concurrent fetches | 33.2, 29.9, 33.5 |
| A busy gateway leaves terms to the leaders | 28.9, 33.2, 34.1 |
| With [one call for a push](one-round.md), longer rests and other work (`0be4e43a`) | 27.4, 26.9, 30.3 |

On 24 machines at 1,500 pushes a second, a unit made 22 calls. The aim of 20 on 12 nodes is not met.

**A fetch by name reads at the leader, which attaches the bundle.** It had gone through the branch's owner, which then asked the leader.
At 80 ms between 12 nodes, the generator's fetch went from 3.0 trips to 2.1. One from the URL of a branch went from 8 calls to 4.
These reads are batched apart from those of pushes, which would otherwise wait for a bundle to be planned. At first a leader gave up on a
bundle after 50 ms. Each such fetch then costs more calls, so it now waits 250.

**We overlooked what that costs a busy cluster.** An owner shared its call for terms among all gateways, and a gateway can seldom share one.
So a gateway that is busy with fetches leaves the terms to the leader, and takes the second trip.

**An agent's first push does not ask every shard.** Of 45,000 users many are on their first, which came to 3.3 calls for changes in a unit,
and as many for terms. Nothing on the wire tells that push from a person's first push to a listed branch.

| Option | |
|---|---|
| Never show a first push the listed refs | CI that clones under a new name and pushes to `gh-pages` is always refused once. |
| Take the listed names from an old copy, and read their tips | Free only where trunk is the one listed branch, as in the generator. |
| **Show them only if the name has cloned** | Chosen. The note is there already. An agent that clones with an unconfined token still pays once, as its clone did. |

A repository of up to 1,000 refs still asks every shard for each push of an unconfined token, since it promises to behave as stock Git.

**The tag seal names the tags that change.** With 2,000 tags and a new one every 3 s, on 12 nodes, calls for changes went from 5.45 a unit to 0.01.
Writing the listing is about 2% of a node's CPU, beside its 100 KB on the socket. A tag's push now takes three swaps, where it took one or two.

| Option | Why not |
|---|---|
| A seal on every shard, read with the branch | A tag would need every shard, and two swaps at each. |
| No seal: an aggregator refreshes for all | Every fetch takes two trips and needs every shard. |
| Notices that only the fence closes | The cluster is fenced for each tag, and reads it for seconds. |

The copy of the tags also no longer expires after 10 s. That bounded the harm of a recovery which a node had not heard of, but every shard's reply tells of one.

## What was not cut

**The second read of the seal,** for `include-tag`, is the whole gap between 2.1 trips and the aim of 1.5. A gateway could reuse the tags that it has just listed on the same
connection. But a proxy that pools connections could then bring back [a clone's loss of a tag](bugs/reference-clone-loses-tags.md). `git fetch origin x` sends no `include-tag`.

**A fetch's hint** is two calls. Unawaited, a lease through another gateway is refused. On one replica, a crash loses it. On 24 machines at 1,500 pushes a second,
writes to the index were 10,600 of 32,000 calls a second. So a hint there now waits up to 150 ms for a call, and not 60, and gives back its permit meanwhile.
A fetch's read waits up to 80 ms where links are many. By a model of the links that halves the writes, and adds about 40 ms to a fetch. Neither has been measured alone.

## As the cluster grows

One run each on a crowded machine, at 20 pushes a second with one fetch each, one wide fetch a second, and a watcher on every node.

| For each push | 12 nodes | 24 | 48 | 48, before |
|---|---|---|---|---|
| `refs.changes` | under 0.2 | 0.3 | 0.9 | 7.6 |
| Polls of shards for watchers; of their relays | 12.7; 0 | 27.5; 0 | 6.4; 13.9 | 44.7; 0 |
| Reads, with the searches for leaders that crowding caused | 5.9 | 6.0 | 17.2 | 39.5 |
| All calls, idle ones included | 53 | 77 | 90 | 154 |
| The same, for each node | 4.4 | 3.2 | 1.9 | 3.2 |

The last column was overloaded, and its generator reported two wrong answers, which we did not look into. It then counted the id of an unread ref as one.
Relays of watches begin at 12 shards, and these clusters had 4, 8 and 16. A wide fetch still makes two calls to each shard, for changes and for owners.
