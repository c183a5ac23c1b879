# Create a ref while its directory's shard is down

## Problem

`x` and `x/y` exclude each other through a marker in the slot of `x`. A gateway that had not cached that marker could not create
`team/x` while the shard of `team` was down. That is every gateway after a restart, and after any directory has been retired.

## What cannot be done

Creating `x` writes to the shard of `x` and nowhere else. While that shard is down, no one can know whether `x` exists. So
either `x/y` waits for that shard, or lives on it, or every creation of `x` leaves a trace elsewhere.

| Option | |
|---|---|
| Place refs by their first component | All of `agents/` would be on one shard. Not built. |
| Record each name on a majority of three shards | Two more swaps for every branch that is created, and two for each that is deleted. Not built. |
| Take a living sibling as proof that the marker stands | The sibling can be deleted between our read and the retirer's scan. Unsafe. |
| Copy markers to hints, with the epoch in which they were seen | Chosen. The floor that judges a gateway's cache judges a copy too, so the fence is unchanged. |

The copy rides with a later call, and is read only if the shard has not answered in 250 ms. The retirer renews copies before it raises the floor.

## Left

The *first* ref of a new directory needs the shard of that directory's name. So does any ref between a push that takes a
directory's name, which raises the floor, and the retirer's next round. It renews at most 50,000 copies.
