# A second reading of the tests of listings and overload

A model that wrote none of them read the existing tests that changed with 0.6's listings, admission, fetches, cache and mirror. It judged them from the diffs, and did not run them.
Those changes touch no code in `test/faults`, `test/promises`, `test/simulation`, `test/attacks` or `test/load`. The fault run with the rule `contained` already had nine nodes.

## Less strict, for a price that the changelog states

| Test | What it gave up |
|---|---|
| `directory-shard-down`, `idle-branches-stay-exact` and `prune-with-a-shard-down` | They have nine nodes, and not six. Their assertions are the same. |
| `TestADeadShardStopsOnlyItsOwnRefs`, `TestADeadShardNeitherStopsNorHidesAName`, `TestRowsMoveWithTheSlots` | The first two drop the case of two shards. The third then passes over an outage of the first home. |
| `TestWithTwoDomainsARefThatWasMadeInAnOutageIsShownInTheNext` | It is removed. `TestAListingThatSucceedsHasEveryAcknowledgedRefAndName` covers the right answer on two shards, but lets a listing fail. |
| `TestEachCommandTakesFewLongTrips` | Each fetch through a cache takes one more trip. The counts are still exact. |
| `fleets` in `release_parts_test.go` | The fleet's push gives `-o coppice.fast-forward`. |
| `mirror-keeps-work` | A round now follows each import, before the old server deletes its branches. |
| The fleet's push in `TestWithoutItsNamesOnlyAFetchThatNeedsThemFails` | It must now fail, where it had to succeed. |

## Less strict, otherwise

- **`pushAcross`** takes any `ErrUnavailable`, where it took only `ErrUnknown`. So it no longer checks which failure a push across a cut is given. It still forbids a short listing, and now on two shards too.
- **`TestATreelessCloneThatAsksForATreeIsSentNoFileOfAProtectedBranch`** was about any shared line. The files of the others must now be sent, which `TestATreeThatIsFilledInComesWithTheFilesThatMayGo` checks.
- **`TestAFetchGivesUpItsPermitWhileItWaitsOnlyForItsName`** is removed with the behaviour, which was a cause of the overload. `TestASlowHomeShedsItsOwnUsersAtTheirFirstRequestAndIsSoonAsBefore` tests what replaced it.

## As strict, or stricter

- `restack` in `test/differential` hides only the unlisted tags that are out of the user's scope, where it hid them all.
- `TestManyCredentialsUnderANameNeitherStopNorHideAnyInAnOutage` and `TestNoNumberOrSizeOfOtherCredentialsSetsHidesACallersOwn` now need the whole answer. `TestNoStrangerUnderTheSameNamePushesARefOutOfAListing` needs more refs.
- `TestNoSiblingBlocksAMintedToken` loses its mark. Its token is now confined to a folder or only reads, so an unconfined sibling is not tested.
- `lease-on-own-work` and `TestAnUnshownBranchTakesOnlyAFastForwardUnderASharedName` keep each case under the option, and add the refusal without it.
- The test of the upgrade's fleets adds a person with many listed refs, and the second count.
- The other edits only follow changed signatures and fakes.

## The promises

In `docs/promises.md`, other shards' branches now outlast a dead shard only "among nine nodes or more". That is weaker, and is the stated price.
D107 in `test/promises/list.md` keeps the old words, as that list requires. D32 there now also needs the option, which is stronger.

## On the real program

| Tried | Result |
|---|---|
| Six nodes, alone and mixed with 0.5, while one is paused or killed | None of 5,209 pushes or as many listings failed, and no listing lacked an acknowledged ref. |
| Six nodes with cut links, an isolated node, or one that keeps stalling | No failure, and about as fast as 0.5. |
| Nine nodes, with two of one set paused or killed | The same 7 of 12 branches went on each time. The others were refused within seconds. |
| A rolling upgrade from 0.5, and back for half of the nodes | Every node listed every name, own branch and own tag. |
| A recovery | Each unshared caller had one fetch fail, with the reason. |
| A shared token's zero old id, and the empty tree in each wrong role | Each was refused. |
| Partial and shallow clones through a cache, with either side at 0.5, and on a full disk | Each was whole. |
| Mirrors and imports | Two bugs: [an import prunes its source's tags](bugs/import-prunes-the-tags-of-its-source.md), and [a mirror forgets its agreements](bugs/mirror-forgets-its-agreements.md). |

Not tried: a real overload, the ration of names, and a partition of mixed releases.
