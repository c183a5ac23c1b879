# Callers' names

This design was built, and then replaced by [names in the log](names-in-the-log.md). Its code is in f764fac7.

## Problem

The refs that a caller had fetched by name were in the index, a second replicated store with sloppy quorums. Git prunes what it is not listed, so each lost name was a wrong answer.

- A read and a write need not meet, so [a fetch just after a cut lacked a name](bugs/name-is-missed-as-a-cut-ends.md).
- All of a user name's credentials shared one bounded set, so [one could push out another's](bugs/token-crowds-a-name.md).
- A restore, a recovery or 90 idle days forgot names in silence.
- A fetch by name made five calls to the index, which was half of all calls.

## Where they live

| Option | Why, or why not |
|---|---|
| A record for each name | It needs no new code. But 45,000 users with 1,000 names are 45 million keys beside 3 million refs, and five more writes in the log for each push. Not built. |
| Through the log, into a table beside etcd's | The same writes, and a new member still needs a copy from outside the log. Not built. |
| **A table on each member, with quorums and no log** | Names only accumulate, so they need no order. One call from the gateway, and one that the leader's writers share. |

The hard part is that disks forget and members move. The rule is in `replica/names.go`: a member counts for a read only once it has caught up since its start, unless all voters answer.
A majority that is not caught up fails the read. It makes do only on an operator's word (`resume`, `recover`, `trust-disks`), or once the absent member is being replaced. A recovery or such a replacement is
recorded in the catalog, and callers are told.

**Wrong guesses.**

| Guess | What was wrong | Now |
|---|---|---|
| A majority of the voters is enough for a write. | Two members can be replaced at once. A write to three of five is on one of the three that stay. Found by reasoning. | A write may miss only as many voters as a planned group can lose. |
| Every voter gives its term. | A lone member sends no message, so its term is zero. The contract test of one member found it. | The leader counts itself. |
| A poll returns those who were asked. | It also returns the learner, which waited for itself to catch up. | It looks at voters only. |

## While the home shard is down

A dead shard must stop only its own refs, and a fetch may not succeed without its name. So there must be another place, which every plain fetch reads.

| Option | Why, or why not |
|---|---|
| One partner slot, which the balancer keeps on another shard | Built (0755c6c1) and taken out (ce05820e). Shards share their members, so two dead nodes took both slots of about one user in four. A model testing from outside saw that. |
| A slot chosen by today's failure domains | Members move, so a reader would later look elsewhere. |
| The ref's own slot, and a flag in each shard's replies | Always up, and a plain fetch would pay nothing as a rule. But the flag needs a drain, and a way through the aggregator. Not built. |
| **Eight fixed slots, evenly spread** | No state. A plain fetch asks up to eight shards, at two calls each, where it asked nine nodes of the index and every owner table. |

If all eight are down, the fetch by name fails. With two failure domains and slots placed at random, that is one user in 128. A new cluster's slots are in runs, and then it is none.

A push reads only the home slot, since all pushes would otherwise pay for a rare outage. The gateway that wrote elsewhere copies the name home once it can. If that gateway dies first,
pushes are not shown that name until it is fetched again.

## What went to the cache

Notes of served commits, refusals and lately created refs. To lose one costs a larger upload or one more refusal. At first clones' notes were only there too, and after a restart
a shallow clone's first push uploaded its whole tree: 751 objects for 3 in `TestAgentsInATinyMonorepo`. So a credential's last few clones are also a set of names, which costs a clone one write.
A shared credential's are only in the cache.

The cache bounds each credential's group within a set. That replaced numbered cells, which a clone had to read before it could choose one.

## The rewrite of advertise

It had a failure detector of its own, two retry loops, and timers for a node that was just cut off. The ref store now says which shard is down, and tries other gateways for it.
With several shards, an agent's own ref no longer brings its twin, since to read those would be to ask every shard. So to delete or force one whose name a tag also has is refused, with the URL that shows both.
To trust the caller's names for that was rejected: another clone can add one between an advertisement and its push.

## What is left

- A member copies all its shard's names at each start. A digest of each page would spare most of that. It was not measured at the target's size.
- The notice of a loss comes only with a pack, and only for 90 days. A `fetch --prune` that needs no pack can drop a lost name's tracking ref first.
- If a member dies in the moment between another's start and its catching up, plain fetches of that shard's users fail until it is back or replaced.
- Tokens that were minted from one parent share one set under a user name.
- A shard keeps the names of slots that it has given away, until their refs are deleted or its members are replaced.
