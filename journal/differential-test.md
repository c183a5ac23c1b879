# Comparing with Git's own server

## The problem

The fault checker passed while ordinary Git, with no fault at all, could crash a node or get the wrong history. Its
histories were simple, and most of the sizes at which Coppice changes its method were beyond its reach.

## The choice

Git's own server is the specification, so `test/differential` asks it. Every step runs in two twin clones with the same
dates, which makes their ids equal and lets plain text be compared. `internal/support/limit` shrinks about 70 sizes, so that a
history of a hundred commits takes the paths of a large one.

- **Races are placed, not hoped for.** A proxy before each server runs a rival's push just before the request that moves a
  pack. So both servers meet the same race. Coppice's proxy also sends each request to a random node.
- **A landing is judged, then copied.** The queue dates its own commits, so they cannot equal those of `git rebase`. Their
  trees are compared, and the queue's commits are then pushed to the stock server.
- **Reclaim is awaited, not timed.** The test waits until every dropped object is refused by id, and after that no fetch
  may bring one. It does not check that this took only two grace periods.

## That it can fail

On 644e086, all 16 long games failed, one through a fault of the test and the rest like this:

| Games | Failure |
|---|---|
| 5 | a clone of one branch had the wrong tags |
| 5 | the queue landed a rename conflict, or refused what Git merges |
| 3 | a dropped object was still given out after three minutes |
| 2 | `--deepen` drew another boundary |

## What it found

These were all still there after the defects known by hand had been fixed.

| Defect | Cause | Test |
|---|---|---|
| `clone --depth=1` or `--single-branch` silently lacked a tag made in the last second, or an unlisted tag that its `/~` URL listed | The pack's tags came from a cached list, on the belief that Git goes back for any that it misses. A fetch does; a clone does not. A request with no haves now waits for a refresh | `fresh-tag.txt` |
| One lightweight tag of a file or folder could make a clone of over 16,384 commits fail as "too large" | Such a want forced a walk, which had no way back to copying. Seen with tiny limits | `tag-of-file.txt` |
| A valid push of several refs was refused as missing objects | Git leaves out what the parents of any of its commits hold, and each ref looked only at its own parents. It showed when that parent's branch had just been deleted | `borrowed-by-another-ref.txt` |
| `push.negotiate` was told that the server had a commit which only a hold kept | The hold could be reclaimed before the push came. Found by reading, while tracing the last row | `TestPushNegotiationPassesOverWhatOnlyAPinKeeps` |
| `--shallow-exclude` sent excluded history | The search for a copy of a commit stopped after 64 sources, which is right only where a miss costs bytes. Seen with tiny limits | `TestShallowExcludeSeesACopyBehindAWideMerge` |

One tiny value was itself wrong, and made a push panic: a spool must keep more in memory than its reader may hold.

## Where the twins may differ

Each of these is recognised narrowly and counted. Coppice's twin must still pass `git fsck`.

| Difference | Who is right |
|---|---|
| "error in object: unshallow" | Coppice |
| Git's server withholds a tagged file or folder from a partial clone | Coppice |
| With wrong dates, Git misjudges `--shallow-exclude`, or which commits to rebase | Coppice. The first is checked against the graph; such a landing is not compared |
| Coppice [refuses a fetch in version 0](deepening.md) | Both. The refusal is checked against the graph, and the fetch is repeated in version 2 |
| `--unshallow` of history that no ref reaches | Both. Coppice has reclaimed it |
| A tag follows an object that was sent unasked, or for that reason is all that one twin wants | Both |
| Two racing pushes make the same update, and Coppice accepts the second | Both |
| The queue refuses for a reason that the guide lists, or remembers commits that it has landed | Both |
| Git crashes on an assertion of its own | Neither |

## How much has run

Seeds 1 to 12 of `make differential`, each in one to three configurations and some in part, while the test and the server were being
corrected. So this includes the games that ended at the failures above. Each command ran on both sides.

| | Git 2.39.5 | Git 2.55 (development) |
|---|---|---|
| Games | 116 | 34 |
| Git commands, without those that compare | 162,119 | 60,136 |
| of which clones, fetches and pushes | 2,581, 17,396 and 9,115 | 983, 6,365 and 3,346 |
| Further pushes, racing one of those | 3,803 | 1,407 |
| Landings | 2,500 | 928 |
| Dropped objects refused by id | 52,560 | 21,917 |
| Reachable objects fetched by id | 13,110 | 4,155 |

Seed 11 then ran whole on 1cba6a3: 32 games and 55,838 commands. Three games stopped at a shallow boundary, and none was Coppice's
error. In two, wrong dates misled stock Git: it cloned all of an excluded tag, and it deepened less than a search of the graph says that
it should. In the third, a tag followed a commit that had been sent unasked, and `--depth` made that a boundary. The test now knows all three.

Seed 28 failed two games and skipped one. In both failures stock Git died of "error in object: unshallow", while Coppice's twin was served and
then rejected a ref by itself: once a tag, and once `x/y` beside a stale `x`. The test now knows both. In the
skipped game, Git's merge crashed in both twins.

Seed 31 failed one game, at a `--shallow-exclude`. Misled by dates, stock Git did not exclude a root commit, and so left that commit's child out of
the boundary. The excuse missed that, since a merge hid the child from both twins. It now works out the whole boundary from the graph and the
request's wants, and holds Coppice to exactly that. `excluded-root.txt` is the game, cut down.

Most games had tiny limits, since one with the usual limits writes hundreds of megabytes. The short run took 64 s with the race detector
on a busy machine of 32 cores, and 135 s on two of them. It has since been cut from 30 moves a game to 25.

## Wide games

Several wrong answers that were later found by hand lay in requests which no game made: a fast-forward onto another branch's commit, an
edit that is landed, undone and landed again, pruning and mirror pushes, globs, pack links and `--reference`. Games from number 50 make
those too. The earlier numbers draw as they did, so old seeds and transcripts still play.

On bd82da2, which had those defects, all four wide games of seed 1 with tiny limits failed within 900 steps. Three landed the wrong tree,
and one could not clone through a link. The same four pass now.

- **A landing on landed commits is compared** if its step says which those are. Git is then given the branch's files in a child of the last of them.
- **A push that is refused for unlisted refs is repeated** with the `/~` URL, as the guide says, and the servers must then agree.
- **A clone with a reference is not asked for the tags of what its lender has.** Such a tag comes only if the server sends its target again,
  which either may do. One game each way showed that.
- **No game makes a request that is a known issue,** such as a glob in last place, so none needs an excuse.

## Not covered

SSH, a bucket, and repositories of over 1,000 refs. A push from a shallow clone is never raced. These sizes
have no tiny value: the 1 MiB from which a pack is streamed to a file, since it decides the layout on disk; the bound of
64 packs on a line; and the pages and batches of the ref store and the index.

## A recent Git, and unlisted refs

Twelve long games with Git 2.56, as client and as stock server, made 3,136 clones and fetches and 1,452 pushes, and found no new difference.

The other games use the URL that lists every ref, so they could say nothing of listings. A model of what a push is shown would have repeated the code.
The listing games need none: they bound what a push may do, whatever it was shown. Against the views that owners replaced, all eight short games failed, in 39 to 168 steps.

Against the first form of owners, the short games passed and 10 of 16 long ones failed, all in one way. A ref keeps four owners, each a person and a credential, so a colleague's renewed tokens
pushed a person out. A person's older token now goes first.
