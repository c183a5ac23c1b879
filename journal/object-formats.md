# Two object formats

Git 3's `git init` makes a SHA-256 repository, which could not push here. A trial of 29 lines had served SHA-256 alone, so the work was in having both,
at no cost to SHA-1.

## Where the format comes from

An `object.ID` has 32 bytes, and a SHA-1 ends in twelve zeros. No SHA-256 that ends so is parsed or made, so an id tells its own format.

| Option | Why, or why not |
|---|---|
| Pass the repository's format everywhere | Workers decode records with no repository, and a node that takes a forwarded push may not have heard of the first one. |
| **Read it from an id in hand,** and refuse the wrong format at the ways in | Chosen. It needs no catalog behind the gateway. |

Stored values mark SHA-256 with the top bit of a byte that they already have, so SHA-1's bytes are as before. A listing reads 42 bytes of each record of a
repository that is known to have SHA-1, and 66 of any other.

**What it cost: a zero id says SHA-1.** That made three bugs, all in 12ef3282 and mended within the hour.

| Bug | Found by |
|---|---|
| A bundle has no wants, so its pack had a trailer of 20 bytes | a model testing from outside |
| A rule on paths called the deletion of a folder malformed | the script `rules`, with SHA-256 |
| Cold compression took the format from the tip of a pin, which a restored line lacks | reading every use, after those two |

A pack's writer now refuses an id of another format. 55 scripts were run with SHA-256 (`COPPICE_SCRIPT_FORMAT=sha256`): 48 passed, one found that
bug, and six stopped at 40 digits that they or their helpers spell out. `TestSHA256` keeps 13 of them.

## The first push

| Option | Result |
|---|---|
| The catalog takes the format before any first push stores (12ef3282) | It broke the promise that pushes go on without the catalog group, and a refused push fixed the format. |
| A record on one shard decides | Not built. Every first push would need that shard. |
| **SHA-1 goes ahead, and SHA-256 fences it out** | Chosen. SHA-256 proposes in the catalog, raises the shards' policy watermark, and settles only if it then finds no ref or pin. |

So a first push of SHA-256 needs the catalog group and every shard, and fixes the format even if it is then refused. `--object-format` avoids both.
If a recovery of the catalog undoes the choice, the refs tell it again.

## Offering both

An empty repository must offer a push both formats, over SSH too, where the client has not yet said what it is.

| Advertisement | Result |
|---|---|
| SHA-256 first | Its zero id has 64 digits, which a library that knows only SHA-1 cannot be expected to read. Not tried with them. |
| SHA-1 first | Against a mock, Git 2.39 with SHA-256 failed. We guessed that it misreads the zero id of `capabilities^{}`, and it does work if the first line is a `.have` of no object. |
| The same, with that line (12ef3282) | go-git refuses a second `object-format`. |
| **The same, with a tab before the second** | Git looks for a capability after any blank, and go-git sees an unknown one. Five libraries push. It stretches the protocol's grammar. |

## A million commits

The wider id had raised a commit's node from 432 bytes to 504, so a push that 0.4 took was refused. A map kept each id a second time, and a root had
padding. With a table of pointers and the fields reordered, the peak of live heap fell by 83 bytes a commit in a push of 60,000, and by 161 in one of 100,000.
Those are single, noisy readings. By arithmetic it is 16 bytes and 30 to 60, and the charge is 432 again.

## Timings

`scripts/bench formats`, cut to two clones and 100 pushes, on three nodes, with this repository's 2,193 commits. It is **one run at a load of 170 on 32 cores,**
with SHA-256 first, so it shows only that neither format costs a multiple of the other.

| | SHA-1: wall | nodes' CPU | SHA-256: wall | nodes' CPU |
|---|---|---|---|---|
| An import | 7.6 s | 5.1 s | 12.5 s | 5.2 s |
| Two clones | 5.6 s | 1.8 s | 10.4 s | 1.9 s |
| 100 pushes by stock Git | 15.1 s | 4.1 s | 11.0 s | 3.0 s |

A SHA-1 push was not timed before and after this work. The tests that count its calls are unchanged. An earlier run, at a higher load, timed out
before SHA-256's import ended. The fault checker's `both-formats` ran once, with seed 1: 77,201 operations, 8 faults and no violation.
