# Which commits `--deepen` moves

**Coppice counts from the wants, as Git does from 2.54.** The rest of this page, from "The first design", is how it got there.

Up to 48e27d9f it counted from every shallow commit that a ref reached, as Git 2.39 does. That needs a scan of the refs, a guess when they are too many,
and, in version 0, a lasting note of each boundary in the index. Each had a bug with no fix. And a current Git no longer agrees: it leaves a whole trunk of 20 commits
alone where Coppice cut it to 7, and 450 random steps gave three differing boundaries.

The wrong guess was that the newer rule cuts trunk where the older does not. In the case that was feared, both cut a trunk of 50 commits to 14.
The real cost is that a branch which is not wanted is not deepened, as on any current Git server.

`--unshallow` and `--shallow-exclude` still depend on refs, and version 0 over HTTP is told its boundary one request before its pack.

| Option | What it costs |
|---|---|
| Notes in the index | [A lost note breaks a clone](bugs/lost-note-lets-a-deepen-break-a-clone.md), and [a kept one refuses a retry](bugs/deepen-refused-until-a-push.md). |
| Notes in the ref store | They can never expire, so readers could fill it. |
| Unshallow only what is wanted | `--unshallow` would succeed, and leave a live branch shallow. |
| Refuse every request that would have had a lasting note | It also refuses libraries that ask for boundary and pack at once, and any clone with a branch that was just deleted or forced. |
| **Refuse only an answer that has no pack, and only if a ref may reach what it would unshallow** | A clone of several branches needs version 2, SSH or a large `--depth`. So does deepening with `--shallow-exclude`. |

Only the first and the last were built. An exclusion that unshallows nothing needs no guard: if its ref moves between the requests, Git's own check of what it fetched fails the command.

## The first design

**The problem.** Coppice copied Git 2.39, which counts from each commit of the client's boundary that *any* ref reaches. Among millions of refs that
takes a list of each line's borrowers. The index kept one, as notes of forks, and took its silence for proof. That bred five bugs, and
[the last](bugs/lost-forks-stay-lost.md) had no fix. The copy also had Git's fault: where one end of the boundary lies behind another, as it does
past a merge, the new edge falls between them. A clone of 5 commits that was deepened by one then showed 4, where Git 2.56 gives 6.

| Option | What it costs |
|---|---|
| Do as Git does from 2.54: add N to the depth of the nearest end, and count from the wants. | It is the least code. But after `clone --depth 50` and a fetch of a topic at depth 1, `--deepen 10` cuts trunk to 11 commits. `--deepen` of trunk alone no longer moves the topic, so a script that loops until it finds a merge base never ends. |
| Move every end that can still be found by id. | The end of a deleted branch leads into trunk, and puts an edge in history that the client has whole. |
| Move an end if the wants reach it, or if it is still on the ref that it was pushed to. | This was built, on the guess that a client wants every branch that it fetches. Git 2.39 wanted only those that had moved, so one of 32 random histories left four ends where they were. |
| **Ask the refs, up to 32,768 of them. Past that, move any end on a shared line.** | In a huge repository the second option's fault remains, for a large branch within the grace period after its deletion. Git 2.39 does the same while the branch lives. |

The first two were reasoned about, and not built. The last asks only primary state, and errs toward sending more. The notes, their writes by pushes and
shallow fetches, their repair and the refusal "cannot tell" are gone.

## Cutting less than Git, without a third rule

At first an edge was left out if the wants reached it without passing the old boundary, and some of that boundary lay behind it. That rested on a wrong
guess: that the client has whatever its wants reach in that way. It [drew boundaries that no Git does](bugs/deepen-boundary-differs.md), and
[its test of each pair of edges hung](bugs/deepen-among-many-refs-hangs.md).

| Option | What it costs |
|---|---|
| Go by the haves. | Version 0 is told its boundary before it sends any. |
| Follow Git 2.39 always. | A plain clone of a history with merges loses commits when it is deepened, which it does not with a recent Git. |
| Follow 2.54 whenever that alone cuts nothing. | `--deepen` of trunk may then not move a topic, so a loop that waits for a merge base fetches all of trunk. |
| **The same, but only if the wants reach every end.** | Where both rules cut, or an end is not wanted, a clone is cut as Git 2.39 cuts it. 065f5527 spared some of those. |

The first three were only reasoned about. In the last, the guess only chooses between two of Git's answers, so it does no harm when it is wrong.
Neither way spares every clone. These are how many of 300 deepenings, of the same random histories, hid something that the clone had:

| The clone | Leaving edges out | Git's two rules |
|---|---|---|
| Trunk alone, which stands still | 0 | 0 |
| Trunk alone, which moves | 18 | 14 |
| Every branch, deepened together | 27 | 56 |
| Every branch, deepened by naming trunk | 64 | 77 |

## Boundaries, as they were built

If an end's own branch is gone, its line is shared, and there are too many refs to scan, the gateway assumes that some ref reaches it, unless that [seems to cut what the client has](bugs/deepen-cuts-trunk-after-a-branch-is-deleted.md).

Version 0 is told its new boundary in one round, and is sent its pack in a later one. With `--deepen`, `--unshallow` or
`--shallow-exclude`, the boundary depends on the refs, and can move in between. The client would not notice, and its
history would be broken. So the gateway refuses the pack if the boundary has moved. Over HTTP the rounds are separate
requests, so the first leaves a hash of its boundary in the index, which each later round checks. A client may pause for
any time, so that note never expires if its boundary could break a clone. No note is needed if the wants reach all of the
client's boundary, as in a clone of one branch.
