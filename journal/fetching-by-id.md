# Serve what was listed, and find it by id

## Problem

With `ref-in-want`, Git asks for refs by name, and we answered with their tips of that moment. But `git clone` goes on
using the ids that it was listed. `TestACloneGetsWhatWasListedWhateverHappensMeanwhile` pushes between the two requests of
eight kinds of clone, and seven went wrong: all but the one in protocol 0, which has no such feature.

Without the feature every want is a bare id, and the search for those was a last resort with limits: 4,096 lookups in the
index, 16 entries for a commit, 256 shared lines, 2,048 refs. Past any of them it said "not our ref", which is a wrong answer.

## Options

- **Keep `ref-in-want`, and send the listed tip as well.** A node that did not list cannot know which that was. Not built.
- **Remember records by id on the node that listed.** That would save the small fetch its one read, but a record
  must then be forgotten before its objects' grace ends. We remember only the ref's name, which is safe at any age.
  (Later we [did that too](small-fetches.md).)
- **Believe the index.** A miss would be final, and cheap. But it knows no blobs, and a lost entry would be lost for good.
- **Sweep until the end, whatever the size.** One mistyped id would read three million lines.
- **Sweep a bounded part, say so, and go on next time.** Chosen. The guesses before it have no count that ends in a wrong
  answer, and the sweep that may say "not our ref" relies on none of them.

## Measured

Three nodes on one heavily loaded machine, 7,501 branches of one commit each, caches warm, stock Git 2.39, one run each.

| | Seconds, client included |
|---|---|
| `clone --mirror` through `/~`, with 17 calls to read records and 6 to list them | 0.42 |
| The same with `--filter=tree:0`; with `--depth=1` | 0.58; 0.59 |
| An id that does not exist: the first; the next, with outlines | 0.12; 0.04 |

A small fetch of a branch reads one record, as before, and one of trunk now reads none. If the fetch reaches another node
than its listing did, it also asks the index, and is not sent to the branch's home.

## Many ids that do not exist

The fault checker asks for refused commits four times a second. With tiny limits few lines have an outline, and on eight cores those
searches made 62,000 reads of packs a second. Removals then took over 90 s, and `fsck` did not finish. We first shed sweeps that waited 5 s,
which missed the steps before the sweep, and left most such requests with no answer. Now a search that has opened 128 lines counts as a
sweep, and those that find another under way share the next, which rests for as long as it took.

## Treeless clones

A `tree:0` clone was sent a topic's own trees, since nothing could find them later. Git then held the root tree, and
fetched each folder that it shares with trunk in a request of its own. Sending all the trees below would be a checkout for
every branch. Indexing root trees at each push would cost every push. So the fetch that omits a root tree indexes it. The entry
names the commit and not the line, as a rebase or a stacked branch copies commits to other lines. A checkout now takes two lazy fetches.

## Stalled readers

Large plans shared 256 MiB for as long as their clients read, and a planner waited for room without giving up its turn. So
nine stalled readers of a large checkout held up every other. A stalled reader of 33,000 objects kept 3.5 MB. Evicting the
slowest would fail honest clients on bad links. Plans now go to a temporary file, and the pool is gone. The goroutines that encode
ahead of a fetch were held in the same way, and now leave when they have been idle for 20 ms.

## What we got wrong

The test against Git's own server gave that server a ref for every old tip, so that `--deepen` would agree with ours. It
was hiding a bug: Git deepens only boundaries that a ref reaches, and deepening any other can cut a complete branch short.

With `-histories 300`, seeds 20, 77 and 93 of that test fail, as they did before, because the twin that uses Git's own server
fails with "error in object: unshallow".

## Finer points, as built

`git fetch origin COMMIT` works for any commit that a ref reaches, listed or not, though you may have to name a branch if over 4,096 once had it.
To fetch a tree or a file of an unlisted branch by id, give `--filter` and a URL that lists the branch.
