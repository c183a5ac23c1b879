# Revised changes

## The problem

A change was its commit's id. After an amend and a second push, the buggy version landed, and its fix was dropped as a conflict. A restacked stack of three became six changes.

## What is a version

Only what the pusher says: a `Change-Id` trailer, Jujutsu's `change-id` header, or `-o change=NAME`. `jj gerrit upload` sends both of the first two, and a plain push from Jujutsu only the header, so a commit keeps both.

| Way | Result |
|---|---|
| Name only a change's tip | A restack that is pushed by its tip leaves the lower changes waiting. A new lower commit leaves the old one to land beneath the upper. |
| **Name every commit, and replace each change that has another version of any** | Chosen. It follows from "a change lands with all that it is built on". |

## Finding the old version

| Way | Result |
|---|---|
| A record for each name, listing the changes that have it | A change has up to 500 names, and a transaction 64 steps. Every change on a popular commit writes one record. |
| **Read the queue** | Chosen. Each round does that already. It is one range read for a push that has a name, and none for any other. Nothing was timed. |

Names of what has landed do get records, which expire with outcomes. They are written before the change leaves the queue, so a push that reads the queue and then those misses neither.
To search the branch's commits instead would read all since the fork, and would not find `-o change`.

## Refusals

- **Too late.** To queue the new version all the same was the first plan. But an amend that only removes a secret then adds nothing, and Git exits 0 with "Already on main".
  To refuse always, as Gerrit does, would stop a name from being used again, and a cherry-pick after a revert. So the push is refused unless it is built on what landed.
  This also refuses a plain rebase of a landed commit onto an older tip, which used to be left out in silence.
- **A stranger's name.** Only the tip of a change claims a name. Otherwise anyone who built on a commit would keep its author from revising it.
  That stranger's change keeps the old version, and can land it. The author is told so.
- **A stale base.** A push on top of a replaced commit would bring it back, in place of its fix. It is refused. To push the old commit by itself says what is meant.

## What is left

A branch without checks keeps nothing, so there `-o change` has no effect.
A push that replaces over about 15 changes takes several transactions. If it fails between them, some old changes are dropped and the new one is not queued, which is the safe half. Its outcome is then unknown.
A backup that is read while a change is replaced can have both versions waiting, and [a round keeps the later](bugs/two-versions-of-a-change-wait.md).
