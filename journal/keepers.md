# Small packs follow their shard

## The problem

Every record listed the nodes of its packs. To remove one node of six with 100,000 branches took 105,600 swaps, and the p99 of pushes went from 0.15 s to 2.4 s.
A join moved records and left their packs behind, so a shard's leader no longer had them on its own disk.

## The choice

A small pack that was written to just its shard's members says so, with node 0 in place of its list. The catalog lists each slot's *keepers*. Repair's two swaps
for each record become two changes of the catalog for each move: one lists the new members beside the old, and one drops the old.
[`keepers.pml`](../test/model/keepers.pml) was checked first, and fails without any one of six safeguards.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What waits for the copies | Only the dropping of former keepers, and so a node's leaving | To hold back a learner's vote would leave a shard with a dead member on two voters for as long as the copy takes. To hold back a slot's flip needs a second proof, inside the shard. |
| What proves them | The redundancy check, with a second set of slots | A proof of its own would repeat the fence, the census and the attestation. |
| Whether health waits | No, since former keepers still count. The cluster is not yet *balanced*. | A join would be degraded for as long as it copies. |
| A reader whose catalog is old | Asks every node after a miss, as one of a moved extent does | To keep the first nodes in the record as a hint makes two kinds of list to compare. |
| A member that is dead or leaving | Its packs wait for its move | Repair would win the race with the controller, and swap every record. |
| Members that cannot keep a pack | The shard departs from its list as a node would, in the usual two swaps | One swap would trust a worker's old catalog. |
| Former keepers' copies | The mover sheds them, slowly | Left there, they would count as room that no scan can make. |
| Records of earlier formats | Keep their lists, and are repaired as before | A migration would be the very swaps that this avoids. Compaction replaces them as it goes. |

## What it costs

- A join now copies the small packs of the slots and members that move. It used to copy none.
- The two swaps stay for large packs, for extents, and for a small pack that was written while a member was down. So little code could be deleted.
- A read said that a pack was gone on the word of a majority of its nodes. With six keepers, that could be three that never had it and one that missed it. The rest must now be too few to be a quorum.
- A layer of trunk's snapshot is made again and not repaired, so it lists its nodes.
