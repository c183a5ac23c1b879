# Waiting for an operator, where no node can know

**The problem.** Two open bugs lost acknowledged writes, and each entry proved that two pasts leave the same bytes on every disk within reach:
[an old majority beside an empty node](bugs/old-majority-out-of-reach.md), and [two recoveries under a wrong clock](bugs/recovery-under-a-wrong-clock.md).
The code guessed the likelier past, to keep a promise that nodes resume by themselves. Meanwhile the commonest outage, a power cut that takes one
machine, had no way out but `recover --accept-loss`, which ends every line in the cluster and has a sound member copied afresh.

## An empty voter

| Option | Result |
|---|---|
| Wait 3 s for a call, and resume (as it was) | The old group serves if the real one is silent for those 3 s. |
| Always wait, by one line in `awaitNews` | That also stops `trust-disks`, and offers nothing but a recovery. |
| Store the operator's word on disk | Not built: a snapshot would bring the word back with the old data. |
| **Wait for `coppice resume`, whose word lasts as long as its request** | Chosen. It names the members that it excuses, so it covers no other. |

The same word excuses a voter that is absent. The members still start behind the watermark of those that did report, so it is
stricter than `trust-disks`. History and membership do not change, and the missing node may return with any disk.

Three cases need no operator though a voter is empty: the group is still being founded; disks are trusted; or a majority have served since their nodes
started. The last keeps a member that stopped its own etcd, say for a full disk, from turning a wipe of another into an outage.
A voter that a leader has cleared is not empty in this sense, since its note has the membership. We first made a damaged voter wait too, which stopped
eight tests of damage for nothing: its node still has the plan, and the lineage is a file of its own.

`resume` takes an administrator's token without the secret. It undoes no revocation, and the token is checked against the latest copy of the catalog on any node.

At first `resume` asked only the members. A model recovered a group from A, stopped A, and resumed B and C as `status` advised, beside a gateway whose copy showed
the recovery. A push was acknowledged, and vanished when A returned. So the catalog now records each shard's last recovery, and members that have missed one are not resumed.
If no node knows, the two [become rivals](bugs/resume-after-an-unseen-recovery.md).

## Rivals

The old rules ranked two histories by the clock, the size of each side and which had served lately (`givesWay`, `favoured`, `runsWithout`). The operator chose
by stopping one side's nodes, so waiting members had to remember whom they had met (`HeardOf`, `Met`, `Outdated`). All of that is gone.

| Option | Result |
|---|---|
| A new id for each recovery, and no ancestry: strangers wait to be admitted | Not built. After every plain recovery each old node would need a command. And two rivals that both run would both go on serving. |
| A running leader ignores a rival that only waits | Not built. The leader may be the history that was given up, and have resumed on trust. |
| **Ids with ancestry. Rivals stop, and `recover --keep NODE` begins a history that descends from both** | Chosen. It is the lineage that disks already have, so nothing stored changes. |

The price: after two recoveries from different nodes, a machine of the first that returns with its folder stops a healthy group until one command is run.
If that machine has been replaced, no leader asks it, so the group runs on and the machine waits. `status` then names the folders to move away.
Four of the ten cases in `TestOnlyAnOperatorChoosesBetweenTwoRecoveriesAndNeitherIsDeleted` used to need no operator, and one lost five writes of eight.

The catalog's copies keep their own list of leaps. We hoped to use the group's lineage, but a gateway has a copy and no member, and may be the only
witness of a recovery. A survey now moves only to a copy that descends from the one that it has.

A recovery epoch is still at least the time in seconds. That keeps a recovery from reusing the revisions and epochs of an earlier one of which no trace
is within reach. It chooses nothing.

## The model

`test/model` used to search its own copy of the rule, which had drifted: it counted voters where the server counts logs. It now calls `Reports.Decide` and
`Reports.PlanRecovery`. The larger cases visit about as many states as before (255,568 in the largest, both times), and the searches take about 30 s and not 8.
So `make test` runs them without the race detector. Two flawed designs passed at first, since the real rule caught each by a second safeguard. Those cases now lack both.

## What no node can tell

- Every voter's disk is old. That is also a restore from a backup.
- With `trust-disks`, an old majority from an honest one.
- That the operator's word is wrong.
