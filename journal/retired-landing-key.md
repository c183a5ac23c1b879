# Retiring the old landing key

## The problem

A repository from before format 4 signed the merge queue's commits with an HMAC, whose key is in the clear in its catalog and its backups. With it, a writer
could have another's change pass for landed. But a landing that is no longer recognised lets its change land twice.

## The options

None was measured: they differ in what they get wrong.

| Way | Result |
|---|---|
| Seal the key | Every copy that exists still signs: old backups, the catalog group's log, and the copy of the folders that an upgrade begins with. A fresh secret loses it. |
| Record the id of each stored landing, and destroy the key | It reads every line's packs. A landing that only a clone has stands for nothing, and after a restore from an older backup those are the latest ones. |
| Believe an HMAC only of commits that are dated before the upgrade | A clock decides, and older changes stay open to it. |
| Believe an HMAC of any stored commit, and let only an administrator store a new one | Chosen. |

The first guess was that a list of ids was needed. The repository is that list already: it has a commit, or it does not. So nothing is migrated but one flag,
and a backup of any format needs nothing more. New landings are signed with the cluster's Ed25519 key.

A commit with a valid HMAC that is not stored is either forged or a true landing, and nothing tells which. The push is refused, and says who can decide.

## What it costs

A push that resends such a commit, from a line that it would not have searched, makes one lookup by id. Its ancestors need none.

After a restore from a backup that is older than the upgrade, the landings since then must be pushed by an administrator.

## What is left

An administrator's push may bring a forged commit in, perhaps through a mirror, and one may have been stored before the upgrade. From 0.6 the queue believes such a commit only if its tree has the edit
of the commit that it stands for, and otherwise asks for a rebase (`TestAStoredForgeryDoesNotHaveAChangePassForLanded`). To refuse every such repeat would have broken each stack on an old landing.

If the queue rebases or squashes such a commit, [the copy says that the claim is unproven](bugs/queue-copies-a-forged-landing.md).
