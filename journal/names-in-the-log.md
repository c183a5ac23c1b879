# Names in the log

## Problem

[Names had a store of their own](names.md): a table on each member, with quorums and no log. On twelve nodes that made 8.8 of a unit's 31 calls, and 17.8 of 52 on an ordinary day,
since a read asked a follower too, and a plain fetch read eight slots. It was also wrong in two ways.

- [A push did without its names](bugs/push-does-without-its-names.md) while their shard was down.
- A recovery could lose the latest, on a cluster of any size.

And each start copied every name, while the group gave no new member a vote.

## Options

A name that is on one shard is unknown while that is down. The push may then neither fail nor guess. So there must be two copies, in different failure domains, before the fetch succeeds.

| Option | Why, or why not |
|---|---|
| At the ref's own shard, on the read that the fetch makes anyway | It costs no call. But a push would ask every shard, and could not name a dead one's refs. |
| There, and at one home | Five calls fewer for a unit. But it needs an index of names on every shard, and a second way to read them in an outage. Not built. |
| The second copy a moment later | A wrong answer for that moment. |
| Three nodes of different domains, with no leader | That was the index. |
| The same table, fed by one key of each log entry | The least for etcd. But it keeps the copying, for wiped disks and moved slots. Not built. |
| A record for each name | 45 million keys, each of which etcd keeps in memory. |
| **A set for each caller, at the homes of its rows** | Chosen. It is read in the rows' calls, and moves, heals and is recovered as any key is. |

The first design rejected the log for its cost, and did not measure that. Three things make it cheap.

- **The leader makes the change.** A writer needs no read, and its merges for any slots share a call.
- **All that wait are one proposal,** which waits a moment for a swap's entry. So names add few entries, and no fsync of their own.
- **A set has three tiers,** of 16 names, 192 and the rest. A name writes under 400 bytes, where one record would write 20 KB, and a caller has three keys.

## Figures

Three alternating runs on a quiet machine, beside 33,500 branches. The second version also reads trunk beside the rows, and not after them.

| | Before (ae1b2d9b) | After |
|---|---|---|
| `scripts/bench unit`: calls for names | 8.8, 8.9, 8.7 | 8.3, 8.4, 8.4 |
| CPU for a unit, ms | 14.8, 15.6, 13.2 | 13.0, 13.3, 13.5 |
| Packets | 72, 74, 71 | 71, 72, 72 |
| Three nodes, 2,000 pushes a second from 45,000 users: calls for names | 7.1, 6.9, 6.9 | 0.3, 0.3, 0.3 |
| All calls | 16.1, 15.5, 16.2 | 9.5, 10.3, 10.0 |
| CPU for a unit, ms | 8.5, 8.0, 8.0 | 7.5, 7.4, 7.4 |
| Push p99, ms | 357, 115, 91 | 133, 62, 105 |

So on the basic load, whose every fetch is a new name, two copies cost about what one did. We had feared for three nodes, where one etcd applies every name. That guess was wrong, in runs of 7 s.

## Other calls

| Change | Why | Gain |
|---|---|---|
| Trunk is read beside the rows | It came after them and the refs in doubt, and rests to share its call. | One trip and one rest of each advertisement |
| A fetch rests for two usual trips at most, and a merge for one | On 24 machines the rest was 80 ms, whatever the load. | Not measured alone |
| A notice is raised without its version | A renewal met the old notice, and took a conflict, a barrier and a second swap. | 0.5 swaps a push on many machines were such conflicts |
| A leader answers a fetch by id from its bundle | It read the record, confirmed that, and planned the pack again. | Two calls, if anyone has just fetched by name |
| A shared read token's names are written once a second on each node, after a burst of 200 | Only the latest 16 are kept, and no push follows. | Not measured alone |

With no call shared (`TestTheCostOfAPushOnTwelveShardsDoesNotRise`, one window each), a unit took 57 calls on the basic load and 106 on an ordinary day, against bounds of 65 and 134.
In one run each on a crowded machine, `scripts/bench unit` on an ordinary day went from 62 calls at 135 pushes a second to 44 at 210. A faster run shares more calls, so that overstates the gain.
One run of `scripts/bench owned` at a load average of 470 missed every push. Another, at 400, missed none and took 17.3 calls at 67 branches. The counts for 1 and 500 branches and for 48 nodes were not taken again.

On 24 machines at half the target, an advertisement went from 81 ms to 39, but a fetch's listing from 92 to 96. By elimination it now waits for its merges: a rest, the proposal before its own, and a commit, at the slower of two shards.

These were considered, and not built.

- **Relays for merges.** At 216 machines no two share a call. Seven relays would cut those calls threefold by estimate, but each would take over a core, and every fetch would wait for the slowest shard.
- **The first home passing names to the second,** in five calls a unit and not ten. That needs each shard's second homes on one or two others.
- **To write a name beside the read,** and not after. Names of refs that do not exist would then displace others.
- **A push's notes on the rows' read.** They would live at a shard's leader, and be lost at each election.
- **Not to wait for the cache's hint of a commit.** The next request needs it if the commit's shard is then down.

The 2.3 calls of `packs.read` in a unit are each member's to itself, for its table of commits. They send no packet.

## What is left

- On under six nodes there is one home, so a recovery takes names back to the same moment as the pushes. So does one of both homes at once. No node can then tell a caller who lost a name from one who never fetched it.
  To fail everyone's next fetch would say so, but would fail every new user name for 90 days. So the notice still comes only with a pack.
- Names take room in the shards: by estimate 20 KB for a caller with 1,500, and 200 bytes of history for each new one. A read token with no quota can add them under invented user names.
  At first a shard took them up to 84% of its quota, and a model testing from outside saw that this stops everyone's new refs. Now, past half the quota, each credential may add 96 MiB more under one run of a leader.
  What it has added stays until its refs are deleted and 90 days have passed, or an administrator revokes it and runs `coppice names forget`. `coppice names list` shows whose they are.
  To drop them with the token was not built: a user's next token inherits them, so each rotation would leave branches stale in silence. Nor was a lower bound for each credential, since one that mints for 45,000 users needs about a gigabyte. 0.6 [has one above that](bugs/names-fill-half-of-a-shard.md).
- With no other client, a new name is two log entries, of about 500 allocations each. So a lone push and its five first fetches allocate 14,200 times, where they did 9,300, and the guard for that case was raised.
- While the rows are being built, a read needs every home.
- With two failure domains down, a fetch by name fails for those users who have two of their three places there, as their pushes do. Eight slots outlasted that.
