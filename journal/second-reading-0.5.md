# A second reading of release 0.5

A model that wrote none of them read the proposed limits, and every change to an existing test or promise from 48e27d9f to cde50568. It ran nothing.
"Fixed" below means that a test of the right answer exists, and not that the reader saw it pass.

## Limits

A known issue is a limit only if a test shows Git's own server doing the same (*Git*), or its entry shows two pasts that no node within reach can tell apart (*pasts*),
or the command fails and only Git's words are wrong (*words*).

| Limit | Ground | Verdict |
|---|---|---|
| [`resume` on an old disk](bugs/old-majority-out-of-reach.md) | pasts | Accepted. "The pushes can be got back" is too strong: see [the second pair of pasts, and the packs](forks.md). |
| [A snapshot of memory](bugs/old-memory-passes-no-gate.md) | pasts | Accepted for peers that have heard nothing since. **Rejected** for one that has heard less than two round trips. |
| [Additions to a name's listing](bugs/stranger-adds-to-a-listing.md) | pasts | Accepted. **Rejected:** "It can take none away". It can [crowd out an earlier token's](bugs/token-crowds-a-name.md). |
| ["fetch first"](bugs/dead-shard-is-told-fetch-first.md), ["stale info"](bugs/lease-after-an-old-fetch.md) | words | Accepted |
| ["Authentication failed"](bugs/git-blames-its-token.md) | words, Git | Accepted. One sighting of five is untraced. |
| [`-o create-only`](bugs/create-only-at-the-same-commit.md), [a narrow prune](bugs/narrow-prune-leaves-refs.md), [a renamed file](bugs/squashed-revert-of-a-carried-change-is-left-out.md) | Git | Accepted |
| Not proposed: a stranger's unlisted ref passes for absent | Git | Accepted, by `as-with-hidden-refs.txtar` |
| Not proposed: [a shared credential's lease](bugs/lease-on-own-work.md), and its prune | pasts, Git | Accepted |

## The 26 losses, wrong answers and holes of 0.4

| Verdict | Which | Test |
|---|---|---|
| Fixed: 8 | The stale list of repositories | `TestANodeThatCannotReachTheCatalogListsNothingFromItsCopyUnasked` |
| | Two of `--deepen` | `TestVersion0DeepensWhatItWantsWhateverMovesBetweenItsRequests`, `TestAmongACrowdADeletedBranchCutsNoBranchThatBorrowsFromIt` |
| | A first push's events | `TestABranchListsNothingOfTheTrunkThatTheSamePushChose` |
| | Two of Git LFS | `TestFilesThatMayHaveBeenDeletedBeforeFormat4ComeOnlyWithAFlag`, `TestAMirrorSendsTheFilesThatItSkippedBeforeFormat4` |
| | A stripped key, and a revocation after a purge | `TestWhatRelease3LeftInItsMergeQueuesIsPutRight`, `TestARestoreAfterAPurgeHoldsAChangeWhoseRevocationMayHaveLeftNoEpitaph` |
| A limit, or fixed but for one: 6 | `resume`, the lease on absence, the narrow prune, "fetch first", `-o create-only`, the renamed file | above, and `lease-among-many-own-branches.txtar` |
| Open in part: 7 | Memory, additions to a listing, a fetch's prune, a push across a cut, a named branch, the squash of 0.3, the landing key | below |
| Open, as before: 5 | Greedy clients, proxies of TCP, costly changes, a missed revocation, reading after a client has left | marked |

So "no known bug loses data or gives a wrong answer" was not true. These remained:

| Kind | What |
|---|---|
| Loss | A peer that was cut off within two round trips of a snapshot of memory does not notice it. No test is marked for this. |
| Loss | After a fork, [packs that the resumed side has compacted](forks.md) may be gone. This is reasoned. |
| Wrong | [A push across a partition](bugs/push-across-a-cut-still-misses-its-branch.md) passes over its own branch, as does one whose shard is down and which has no hint. |
| Wrong | As a cut ends, a fetch can lack a ref that was named. A restore, a recovery or 90 idle days [forget names in silence](exact-listings.md#what-is-left). |
| Wrong, and a hole | [Another token can crowd a name](bugs/token-crowds-a-name.md). That it can fail the name's pushes is new in 0.5. |
| Wrong | A change that 0.3 dropped beneath a squash [stays dropped](held-changes.md#changes-beneath-a-squash) if its commits have expired, or the search gives up. |
| A hole | [A forgery by the old landing key](retired-landing-key.md#what-is-left) is believed from an administrator, or if it was stored before. |

The journal of 0.4 admits five more that no list has named. The reader did not check them against the code:
[a change that stays dropped](bugs/unread-squash-decides-a-change.md), [one that lands twice](bugs/carried-change-lands-twice.md), [a mirror's stale agreement](mirror-agreements.md), and [two of backups](vouching-for-backups.md#what-is-left).

Two more losses were named in the first pass, and then fixed: a term used twice among five voters, and empty entries that outweighed a witness.

## Changed tests and promises

| Where | Verdict |
|---|---|
| `test/faults`, `test/promises` | Stricter. A push must be shown its own refs, and `hinted` lost its excuse. No seed, limit or timeout changed. |
| `test/differential` | Stricter on the whole. Four excuses for `--deepen` went. Two narrow ones came: a refusal in version 0 that is checked on the graph, and twins that sent disjoint wants. |
| Old nodes, automatic unlisting, Git 2.39's `--deepen`, partial backups, a spent quota, `ls-remote --tags` | These follow behaviour that was changed on purpose. |
| Calls, trips and allocations of a push, and the advertisement's 63 KiB | Raised or deleted for [exact listings](exact-listings.md#counts). They must come down again. |
| A full set of hints from a clock that was ahead; a mirror's canaries | Eased, and then restored |
| Promises that no token pushes out another's refs or hints | Weakened, and then restored. Known issues say how they are broken. |
| Promises of one refusal, and of a snapshot of memory | They claimed too much, and now give their bounds. |
| `TestAMemberWhoseMemoryIsTakenBackLosesNoWrite` | **Eased.** It lost its mark, and now waits for three exchanges. What it showed without them has no test. |
| Two long cases of `test/model/fork_test.go`, new in 0.5 | **Eased,** with no reason given. Two members may crash, and not three, and there are two elections, and not three. |
| The simulation's rule `failover`, new in 0.5 | **Eased** after it failed: it excuses twins and refs that take a folder's name, and counts from the fault's start, as `refusal` does. The twins have a marked test, and the limit fell from 4 s to 1. |

`disasters-grace` failed once, and passed when it was run again with no fix. [The load is blamed](sound-parts.md), without proof.

## The removal of the index

Another model that wrote none of them read each change to an existing test or promise from cceabfd0 on. Most follow a changed signature, or went with the index, the hints or the old queues.

| Where | Verdict |
|---|---|
| `test/faults`, `test/promises`, the bounds of `test/load` and of a push's calls | Stricter. `hinted` lost its last excuse. The reader wrote the checkers' changes, so it cannot vouch for them. |
| Tests of gaps, rescans and hints | Gone. What they promised is tested of the tables, the rows and the names. |
| Pushes before fetches; one credential's share of the cores; status 503 for an overload | These follow [the gate](the-gate.md). Nothing now counts the cores that one credential's long work takes. |
| `TestTermsAreBoundedAndOutlastTheirEncoding` | It follows a bound that was raised on purpose, from 64 terms to every jump since a recovery. |
| A listing game's leased stack | **Eased,** on purpose. On several shards, an own branch that has a tag's name may be refused. |
| `trunk-shard-down.txtar` | **Eased.** Its clone now stands on a sample of trunk, since the cache may lose what it was served. With the old clone, all passes but the size of the upload. |
| `expectMemory` | **Eased.** It takes the best of five windows. The usual figure rose from 7,900 allocations to 8,750, under the same bound. |
| `TestReadersUnderOneNameAreNoHotSpot` | **Eased.** It does not count what is posted to the cache. |
| `TestPushesStopWaitingForAListingThatLacksASlot`, `TestASlowShardThatSeemsDownNowAndThenIsWaitedFor`, and two of a node that was just cut off | **Deleted** with the listing's own judge of shards. The reader found no tests of those cases in the shard client. |
| `TestClientsWhoEachWaitForTheirAnswerAreNeitherShedNorStarved`, new in 0.5 | **Eased** from 4 s to 6, in a run twice as long. It gained a bound on the longest wait. |
| `TestAPurgeNamesEveryHolderAndHarmsNoOther` and `rules.txtar`, new in 0.5 | **Eased.** The first has 16 seeds, and not 40. The second no longer checks the order and the count of the log's lines. |
| The promise that a push is shown its own refs | **Weakened** for six to eight nodes. It and `contained` [cannot both hold there](bugs/push-across-a-cut-still-misses-its-branch.md), so this is a choice, and stays among the wrong answers. |

## What had no second reader

A third model, which wrote none of them, read these at f764fac7.

| Where | Verdict |
|---|---|
| The guard on allocations | **Eased three times.** 0.4 allowed a unit 8,000 in one window. That became 9,000, then the best of five windows, and then 10,500. No one had traced the rise. |
| The guards on calls | **Eased.** A push may make 14 calls, where 0.4 allowed 9, and a fetch 9 for 8. 38ee65d9 also raised the basic load's bound from 64 calls and 126 packets to 65 and 130, and its message does not say so. |
| The rules' slow judge | As strict. It subtracts whole histories, which is the guide's definition, and it still judges refusals as well as acceptances. The old one blamed a sound push. |
| `landing-bomb.txtar` | As strict. Both refusals of 0.4 had the words that it required, and it now names each. |
| The test of earlier releases | Stricter. It requires an exit and its message, where it required a line of `status`. |
| `trunk-shard-down.txtar` | **Still eased.** 0.4's script failed when it was run: the push uploads 27 objects for 3. |
| `TestReadersUnderOneNameAreNoHotSpot`, the four deleted tests of listings, the gate's 6 s | As the table above says. None had been mended. |
| `TestStrangersCannotPushOutWhatWasServed` | Stricter, by one case. |

## Later changes

| Commit | Verdict |
|---|---|
| ae1b2d9b, Raft on the calls' links | As strict. The test of a memory snapshot moved from HTTP to posts, and the cuts drop what they did. No test has a superseded process *answer* on its peer's link. |
| 476b2279 and 7fd29042, which delete two scripts of bugs | Both scripts pass. |
| The formats of ids (4594b486, 12ef3282, c8aac9f7), and three names in the list of uncharged calls | As strict. The packet test now gives its repository a format, so only the libraries' test sees an advertisement that offers two. |
| 17e7cb00, names as sets | As strict, or stricter: a push without its names now fails. **Eased:** `TestASharedCredentialIsNoHotSpot` no longer bounds reads of names. |
| Its two new limits: a partition of six to eight nodes, and a recovery of both homes | Accepted, on the ground of two pasts. That a reader can fill a shard is a hole, and is now listed as one. |
| bcbe7c03, the guards on a unit | Calls came down. **Memory was eased a fourth time.** The workload that had 8,000 allocations in 0.4 now has 16,000, and 1,850 KB for 1,500. The bound of 10,500 now guards a lighter one. |
| 03188987 and 69146a72, the spare follower and slow leaders | As strict. Only `make simulate` plays a leader's slow disk from end to end. |
| cacdb9f9 and 8364bf43, silence under strain | Stricter on giving up. **Eased** on starved members, which pass for silent after 4 s, and not 9. |
| 5e8a6c30, the judge of leaders | **Less strict.** A table of patiences replaced two tests, one of which had real peers that were all late. |
| cb10fe4c, steady load, new in 0.5 | **Eased.** The gate has 5 s to learn the rate, and not 2. The slow part also fell from 6 s to 3, until 243b3a2d. |
| 57dfad92 and 14add0b5, a starting node | As strict. The counts are still exact. |
| Earlier easings | Mended: a slow shard that seems down, posts to one key, and one credential's long work. Not mended: the gate's 6 s, `trunk-shard-down.txtar`, and three deleted tests of listings. |

## The last changes

A fourth model, which wrote none of them, read these. It first read what the last reader had left.

| Commit | Verdict |
|---|---|
| 1eeae67a, SHA-256 in the differential test and the fault checker | As strict. No game or configuration went, and no width of an id is left in either. `make faults` lacked the two new configurations until 0b74b5df. A transcript is always replayed with SHA-1. |
| 1bd7680b | As strict for SHA-1. `rules.txtar` no longer runs with SHA-256, where a new script tries one rule. |
| 0181c1ad and ebd320b7, the cache in the fault checker | They only add. Its readers are judged as any others are. |
| 5e8a6c30, the judge of leaders | **Less strict,** as the table above says. No test has real peers that are all late. |
| The promises, from f764fac7 to ba1db24c | One is stronger, and one is new. **One is weaker:** a first push of SHA-256 needs the catalog group. 0.4 took no such push at all. |
| 5a4860e5 and 4dc5be90, the shorter manual | Every promise is in `test/README.md`, word for word, and still binds. The changelog keeps each step that 0.5 asks for. |

### Tests

| Commit | Verdict |
|---|---|
| 61ddae7e, marks on two tests of slow leaders | **Eased.** One is 0.4's `TestALeaderStarvedOfCPUIsReplacedAndNoPushIsLost`, so its mark excuses [a regression](bugs/stalling-leader-keeps-its-shard.md). It also excused a lost push, until 4dcd59a9. |
| 2a722add, each package's share of the cores | No test, limit or timeout changed. **The load is lighter:** eight scripts share a cluster at once, and not 32, and the 32 had found real bugs. |
| 5198fc77 and 1cc16f51, a scan's pages | **Eased a little.** Under tiny limits a page grows from 7 records to 56, so a mend's time in a fault run is not like for like. |
| 868aabbc, megabytes of catalog | As strict, but that the large case runs without the race detector. |
| 9c127937, the failure detector | Stricter. It has one try where it had ten, and Raft's timer cannot pass it. |
| 542500b0 and a6cbfccb, the models of sideloads and of memory | Stricter. A pack may be deleted at any time, and one answer must make a witness. |
| a0f5fc89, the rules' slow judge | As strict. It excuses the refusal of a squash only if a message that the squash quotes has a secret. cbcdf262 leaves the usual game as it was. |
| 1c8ebffd, the start of `coppice dev`; 922e5240, what first fetches allocate | Stricter. The second allows 14,000 allocations and not 16,000. 0.4 allowed 8,000. |
| 1b94626f, the simulation's hook | It changes no game. |

The reader found no fault in the server's changes from ba1db24c to cbcdf262.

### Limits

| Limit | Ground | Verdict |
|---|---|---|
| [A snapshot of memory](bugs/old-memory-passes-no-gate.md#what-no-node-can-tell), for a peer that has had no answer since | pasts | Accepted. The gap that the first reader rejected is closed. |
| [A fork that 0.4 made](forks.md#forks-that-04-made) | pasts | Accepted, since the disk is now kept and named. Its pushes cannot be got back, and the known issues say so. |

Both can still lose an acknowledged push. Each needs a machine that was rolled back, and a second fault.
