# Dropping what lines repeat, without a set of every object

## Problem

One line can be sent as it lies. Two can hold the same object, after a cherry-pick or a merge that copied a topic, and
Git rejects a clone that holds one twice. Less obviously, a topic that edits a file and reverts it holds B as a delta of A
and then A as a delta of B; a client that owns A rejects that pack, or accepts it and later hangs. So a later entry
must go if it was sent, or if an earlier delta leaned on the client's copy of it.

## Options

A set of every id sent and leaned on is simplest, and must read every row of every index. At 20 million objects it is
most of a gigabyte for each clone. Looking each later entry up in the earlier lines' indexes needs no memory, but would
make a small fetch of a topic read blocks of trunk's index.

So each span takes the cheaper one: a set if it is short, or short beside what follows it, and lookups otherwise. A clone of
Git's history with its 1,016 refs (419,000 objects; `coppice bench fetches git.git --only clone`, busy machine) took 440 ms
of CPU that way, and 550 ms with `smallSpanEntries` raised so that all went in the set. At that size it hardly matters; the
choice is for the memory.

## Haves that are on no wanted line

Looking for haves only on the wanted lines is wrong by a whole clone. A client that owns the tip of a listed branch offers
that tip and none of its ancestors, so after pushing a topic its only word on trunk may be a commit that trunk lacks. If
much of a shared line would still be sent, unknown haves are therefore looked up in hints, and then among the listed tips.
`TestTipOfAnotherBranchVouchesForTrunk` holds both.

## Two `symref`s

The first clone over version 0 took all the memory of the machine that ran the tests. Two layers each added
`symref=HEAD:...` to the capabilities, and Git 2.39 loops for ever on a second one, allocating as it goes. The advertiser
now writes at most one, and the scenarios run Git with a limit on its memory.
