# Listing everything but the crowd

## Problem

Past 1,000 refs a fetch was shown trunk, 64 tags and the caller's own branches ([views](views.md)). Tried as new users
would, 32 of 80 ordinary cases broke, some with exit code 0: a mirror pruned 50 of 51 branches after an agent's token
pushed 1,000, and `go get` took the wrong version. What is unbounded is a few prefixes, so only those are now hidden.

## Keeping the listing

Reading 7,000 refs from the shards takes 27 ms, which is too much for each fetch.

| Option | Why not, or why |
|---|---|
| A copy that is a moment old, as tags had | It breaks promise 3, and between two nodes promise 2 |
| A stream of changes to every node | It costs while nobody fetches, and a request still needs a barrier to know that the stream is up to date |
| The mirror that small repositories use | It keeps one page for each shard, and every request merges, decodes and encodes the pages again |
| **Ask each shard for its changes, when a request is waiting** | One trip, shared, and the answer is usually empty |

Only the last was built. The shard reads its log and drops what is unlisted, so each node that lists costs the shards one
pass over their logs, and no bytes, for pushes to the crowd.

The copy is in chunks, so that a push to trunk has 256 refs encoded again and not 7,000. Each chunk is deflated alone and
ends on a byte, so chunks laid end to end are one gzip member, and a request adds only a checksum.

**The price is availability.** `git fetch origin x` asks for all tags in the same words as `git fetch --tags --prune-tags
origin x`, so it now needs every shard, where it used to need one. To leave out a dead shard's tags would delete them from
mirrors. `--no-tags`, or unlisting `refs/tags/`, brings the old behaviour back.

**That price was higher than we had seen.** On one shard a refresh is one call. On 27 nodes, with nine shards, it took a default
fetch from 5.8 round trips to 8.9, and a push from 8.9 to 11.4 ([counting trips](counting-trips.md)). It also grows as nodes times shards.

| Option | |
|---|---|
| Put all of a repository's tags in one slot | A fetch of `x` must look for the tag `x`, so even `--no-tags` would need that shard, and a crowd of tags would fill it. Not built. |
| Raise a counter after each tag's swap | Between the swap and the counter, one node can show the tag and then another not (promise 2). Not built. |
| List the writers under way in one record | Thousands would contend for it, and one that crashes needs a fence all the same. Not built. |
| **A seal, fenced as a marker is** | A writer reads it once, and writes it only to break it. Chosen. |

Without its floor, `TestNoSealHidesATagFromAWriterThatWasPaused` fails 40 times of 40. A default fetch by name now needs the shard of
`main` besides its own, and every shard once in ten seconds on each node, and for a few seconds after any tag has moved. A push of a tag
needs the shard of `main` too. A repository whose tags never rest for 3 s gains little.

## Choosing the crowd

These were reasoned through, and each counter-example is a case of `TestWhichCrowdIsUnlisted`.

| Rule | Counter-example |
|---|---|
| the largest prefix | 5,000 people's branches, 2,000 tags and 3,001 of an agent's: the people's go |
| the prefix of the ref that crossed the limit | an agent fills the listing exactly, and the next release unlists all releases |
| the prefix of most of the latest refs | 9,999 are imported, and an agent adds two |
| a credential with a ref past the limit and half of the last 1,000 before it (`a40e2ea`) | 9,600 are imported, an agent adds 400, and the import goes on: it is unlisted 400 refs early |
| **a credential with over 1,000 of the refs from the 9,000th on** | a token can still take up the room, and so bring that day nearer for a credential that adds over 1,000 |

A wrong verdict deletes refs from mirrors, and no verdict only makes listings longer. So the limit is soft, and doubt
means doing nothing. That is why a crowd of many credentials must pass the limit by itself: until then, 3,000 branches of
as many agents look exactly like 5,000 of as many people.

That rule still unlisted the releases of an import of 9,000 branches and 2,000 tags, because tags are pushed last. So
tags that are plain version numbers are spared, until one credential has more of them than the limit.

Crowds of a few tokens were tried last, on nine nodes, and showed two faults.

| Tried | What happened | Now |
|---|---|---|
| 20 tokens, 600 branches each under `agents/` | all 12,000 stayed listed, as the rule wanted eight credentials past the limit | the prefix must be over the limit without any one credential |
| a token makes 9,000 hashes under `agents/`, and its successor 21,000 | 23 prefixes of about 10 refs each were unlisted, and 29,855 refs stayed listed | tokens with the same patterns make one crowd, and narrow prefixes must hold half of the latest refs |

A prefix alone cannot protect bystanders, since a token for `a*` can surround `alice/x` with `alice/x1`, `alice/x2` and
so on. So a rule may carry exceptions, by exact name. They are the last resort, because every refresh carries them.

For names with no common prefix, unlisting all branches would let a stranger empty a mirror, and failing at once would let
one stop every clone. They are unlisted by their first letters instead, as finely as it takes to miss every other ref.

## Markers

Directory markers used to share keys with refs, so a scan passed over them, and they outlived their refs by two grace
periods. Bounding a name's depth alone would not have helped: a token can create and delete without end. With keys of
their own, a listing of 5 refs after 15 deletions scans 5 keys where it scanned 85 (`TestListingsScanNoMarkers`).
A creation compares one more key, in the same transaction.

## What a push is shown, as built

A *push* is shown fewer refs, since every push waits for its listing. It is shown trunk if it may move that, the last 16 refs that you pushed (128 within five minutes), the last 16 that you fetched by name,
and after a plain `git fetch` all your own. It is shown the listed refs too while the repository has at most 1,000 refs. After that it is shown up to 1,000 of
them, on up to 48 nodes, unless you have lately pushed only to unlisted refs or [agents' prefixes](../docs/users.md#which-prefixes-are-unlisted), or have neither pushed nor cloned. Nothing is ever overwritten unseen.
