# Changes that release 0.3 left in doubt

## The problem

Release 0.3 lost two facts about a waiting change. It saved one without the issuer's key that had signed its token, and it revoked a credential without an epitaph,
so that after a purge and a restore nothing showed the revocation. Either change could land though its credential was no longer good.
A sound change leaves the same records, and is far more common.

## The options

| Way | Result |
|---|---|
| Let them land | The two known issues. |
| Drop them | Built in c5297e54, and undone: each sound change of an OpenID token was lost. |
| Have the upgrade stop until a flag accepts them | The migration has no command, and the whole cluster would wait for one change. |
| Hold every restored change whose credential this cluster lacks | It needs no knowledge of formats, but a restore into a new cluster would land nothing, which breaks a promise of 0.4. |
| Hold just these | Chosen. |

A held change keeps its ref, is tested, and waits as for an approval. `queue list`, `show` and `wait`, the API, the log and `restore` all say so. Whoever may push to the
queue can vouch for it by pushing it again, which gives no one a new right. Otherwise it times out as any change does, with the reason in its message and its event.

The queue knows only the field `Held`. Which changes get it is in package migrate, and a restore asks that too.

A restore holds for a lost revocation only if the backup is this cluster's, and is of a repository from before format 4. In another cluster whoever restores vouches, as for
any backup. A copy that was restored before the upgrade does not say where it came from, so its changes are held either way.

## Changes beneath a squash

0.3 also saved a squash as landed without ending the changes that waited beneath it. The first plan was to run `landedBeneath` again, but a saved outcome forgets its
commits, and the squash stands only for its tip. So the migration finds candidates by the subjects in the squash's message, and the usual comparison of trees decides.

To compare every pair would cost too much, and would call an empty commit landed. To ask that the branch still has the edit would miss the usual case, a conflict with a later one.
A change that was queued after the squash is left alone, since it may be meant to undo a revert. That rests on the times of two records.

A dropped change's commits go after the grace period. Nothing then shows whether the squash kept its edit, so it is [`unknown`](squashes-stand-for-their-parts.md#what-earlier-releases-left), and names the squash.
The search reads packs, which may be lost, so it gives up after 30 s, and logs that.
