# Recovering a shard while slots move

**Problem.** `coppice recover` starts a shard again from one member, whose log may end anywhere. The shard then believed
that member's table. Moves were safe against crashes, but not against a shard that forgets. We stopped a move at each
stage, left a follower behind, let the move go on, and recovered from that follower. Of 24 such cases, 13 failed:

| What was forgotten | What happened |
|---|---|
| the source's freeze | two owners, and versions that went back |
| the end of the source's log | the destination waited for ever for a revision that would not come |
| the source's release | its copy stayed frozen, and those slots could never move back |
| the destination's move, or its taking | no owner, for good; and if the source had purged, every ref of the slots was lost |

    go test -run 'ARecoveryAt|ARecoveryFrom|BothEnds' ./internal/store/refstore/shards/replica

## Who mends it

| Option | |
|---|---|
| The controller compares the tables, and corrects them | Too late: the recovered shard has served by then. And it needs the root group. Not built. |
| The recovered shard trusts the catalog's owners | They are written after a move, so they can be as old as the shard's own. Not built. |
| **It serves nothing until it has read every other shard's table** | Chosen. The price is that it waits while another shard is down. |

Generations already put a slot's rows in order, so the rule is one line: the latest whole copy wins. It depends on the
tables alone. Our first draft let "a recovering shard" adopt an ownerless slot, and two recovering at once could both have.

## When the source may purge

It used to be told as soon as a quorum of the destination had the slots. Then a survivor that was a second behind cost not
a second of pushes but an eighth of all branches, however old. The source now asks, and is told yes once *every* member has
them. Waiting for that inside the move would have stopped all balancing while any member was down, so the move ends without it.
The same question restarts a move that a recovery has dropped, which a late freeze would otherwise leave with no owner.

What is left is a disk put back from a copy older than a whole move. No shard has those slots, and they come back empty.

## Finer points, as built

A recovery begins an epoch.

| What is from before that epoch | What becomes of it | Or else |
|---|---|---|
| A copy of a record | It is void. | A push could borrow commits that are gone. |
| A copy of the tags | It is refreshed, though the seal is the same. | A seal whose breaking was undone would hide a tag on another shard. |
| A line | It has *ended*. The next update of its ref begins a new line, and a borrower checks the old one's length. | A lost position would come to name another commit. |
| The notes of which trunk commits a caller was served | They are not advertised. | Git would leave out the very commits that were lost. |
| The markers | The controller makes the missing ones again. Until then, each creation asks every shard for refs below its name. | `x` could be created beside `x/y`. |
| An `x` that is back beside `x/y`, or the reverse | A listing that would have both is refused. The controller renames one into `refs/recovered/`, and if it cannot, `status` gives the command that deletes one. | No one could clone. |

A recovery may also make a shared line private again, which severs its borrowers. If the line is shared once more, perhaps at a
lower rank, they are whole again.
