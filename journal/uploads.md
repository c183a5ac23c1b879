# Uploading only the change

## Problem

Git leaves out of a push only what the advertisement names and the client owns. We named the trunk commits last served to
the caller's view, which belongs to one token. An agent usually pushes with another token than the one that cloned, and then
[sent its whole checkout](monorepo-baseline.md), and was told nothing.

## Decision

What was served is now remembered under the user name as well, and under the name and the client's address. A user name proves
nothing, so anyone can write to those sets. Three things keep that harmless:

- They hold trunk commits alone, which every reader may have. Refs stay in the view, which only its own credential writes.
- A credential has slots of its own, at most 16 of a name's 128, and 32 of the 80 that are read for an address.
- A writer's own commits are in its view too, which no number of other tokens can touch.

A bounded advertisement cannot show all that any number of tokens were served, and nothing says which of them is the
pusher's. So eight tokens together can fill a name's set. The set at the address is then what is left.

| Where the name's set lives | Costs | |
|---|---|---|
| On nodes of its own | a second call in every advertisement, and in every fetch of trunk | not built |
| Read only if the view has no commits | a trip in series, and it is wrong once a writer has fetched anything | not built |
| With the views, by a hash tag | no call; but the views of all tokens that share a name fall to the same three nodes | chosen |

Callers with no user name are tagged by their credential, so bearer tokens stay spread. The set at an address is placed by that address,
and costs a call, so it is read only for a name that looks shared: one that was served at four addresses, or has a credential with
all its clone slots taken, or is full. Such a name also gets a ladder with four rungs to a doubling. A read token's fetch does not wait
for its hint. To make room for 329 haves within 64 KiB, the refs of an advertisement went from 56 KiB to 46.

## Result

    coppice bench monorepo small.git --scale 0.04 --only 'push,'

That is 20,543 files and 2,200 commits, with clones 40 behind. One run of each; bytes include the advertisement.

| Who cloned | Depth-1: before | After | Full: before | After |
|---|---|---|---|---|
| The token that pushes | 3 objects, 1.6 kB | 3, 1.6 kB | 3, 1.6 kB | 3, 1.6 kB |
| A token since renewed, or a read token | 25,460, 9.5 MB | 3, 1.6 kB | 526, 65 kB | 3, 1.6 kB |
| A name that 16 later clones shared, at one address | 25,460, 9.5 MB | 3, 4.0 kB | 526, 65 kB | 3, 4.0 kB |

`scenarios/testdata/stale-clones-tokens.txtar` asserts the same for clones over 1,000 behind, with a stranger under the same name.

**Resent objects cost what they did.** None is stored or walked, but each must be inflated and hashed to be recognised: 0.18 s for those
25,460, where stock Git took 0.54. A push that resends 100 is told to set `push.negotiate`, and `coppice_push_resent_objects_total` counts them all.

## What we got wrong

An address first had room for 48 commits. The test of strangers showed that two tokens could fill that.

The count of resent objects was taken before the pack's deltas had ids, so it left them all out. A test that asked for the exact
number showed that. And a few large objects earned no advice; 1 MiB now does.

## At full size

With 500,000 files and clones 1,000 behind, in one run at `ba0561b`, every case above sent 3 objects, from a depth-1 clone and from a full one: 1.8 kB
at most, and 5.0 kB under a shared name. Stock Git was sent 236 MB and 302 MB, and spent 15 and 43 s on them. The script also tries a sparse
clone, protocol version 0, and a fetch of one commit by its id.

A commit that is stored only on another's topic branch is not known to have been resent, since a push does not search for the commits that it is sent.

## What a clone sends again, as built

| If | A full clone sends again | A shallow clone sends again |
|---|---|---|
| the user name is the clone's own | nothing | nothing |
| many share the name, and you push from the address that cloned, within a week and 24 clones there | nothing | nothing |
| many share the name, otherwise | up to a quarter as many commits as it is behind | its whole tree |
| it was cloned under another name, from another branch alone, or with no name and another token | up to about twice as many | its whole tree |
