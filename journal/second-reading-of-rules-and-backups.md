# A second reading of 0.6's rules, purges and backups

A model that wrote none of these changes read each test that they edited, and tried the program from outside. It read the tests, and did not run them.

## Is each test as strict as before?

| Test | Verdict |
|---|---|
| `TestAGlobCoversWhatItsAuthorMeant` | Yes. One row is reversed, since `ci/*` now covers `ci/deep/a`, and a new row keeps `*` from crossing folders. No row has braces around a slash, [which is a hole](bugs/rule-with-braces-or-a-list-guards-nothing.md). |
| `TestAPurgeNamesEveryHolderAndHarmsNoOther` | Yes, but for the one answer that has changed. Only a repeat may be unsure, and only with `errHiddenEarlier`. All the history must still be gone. |
| The judge of `test/rules` | Yes. It no longer excuses the queue's copies. It newly excuses the queue's merge commits, and a file that a merge moves, as the product does. Refusals are judged too, so neither lets a test pass both ways. |
| The main game of `test/rules` | Yes. It keeps its seed, its 80 steps and its floor, and spells each rule in more ways. |
| The games for the queue and for trunk | Yes. The first sets earlier rules to log only, where it removed them. The second now fails unless a sound push is taken, though that push alone meets its floor of taken ones. |
| `TestADeveloperReadsARepository` | Nearly. A reader now gets no button, where it got a refusal. `test/attacks/approvals_test.go` still has the server's 403. No test has a binary file, [which the page approves unseen](bugs/console-approves-a-script-that-it-does-not-show.md). |
| `TestAFormerTrunkNeverExpires` | Yes. It asserts the stronger promise, and has a control. |
| `create-only-at-the-same-commit.txtar` | Yes. Git's own server is now reached by HTTP. The expected text and the count of the hook's calls are the same. |
| The Makefile | Yes. The same packages run, with the race detector, and a failure survives the pipe. |
| The leases of `test/devcluster` | Yes in its assertions, limits and seeds. But a cluster is no longer starved by its neighbours, so the suite has lost a fault that it had by accident. Races are now read just before the nodes are killed, and not after. |

## Are the promises as strong?

No. docs/promises.md says that other shards' branches go on while a shard is down, and now adds "unless a rule needs trunk". That is the price of excusing no commit that was forced off trunk,
and the changelog has it. D107 in `test/promises/list.md` lacks the exception, and docs/rules.md leaves out that a mirrored trunk counts too.

Only the changelog has another price. Under `--signed-by`, `ref restore` cannot undo the force-push of a trunk, or the deletion of a branch, that had the queue's copies, unless the rule exempts the caller.

## What was tried from outside

Six bugs were found, of which four are new in 0.6: [missed keys](bugs/secrets-rule-misses-keys-that-it-once-found.md), [false alarms](bugs/secrets-rule-refuses-code-that-has-no-secret.md),
[a costly search](bugs/secrets-rule-spends-minutes-on-a-small-file.md) and [a refused rename](bugs/refused-rename-of-trunk-widens-its-rules.md). The table links the other two. These held:

- **Purges** named trunk through every chain of two rebases or squashes, also once the branch between had expired. They named tags, merges and candidates.
  In 49 purges that raced with new refs and landings, half on a cluster of both releases, each of 146 refs that took the history was named, and no other push failed.
- **OpenPGP keys** that were revoked were refused in either order of their copies, as were such subkeys. So was a key whose newer copy had expired.
- **Backups** of SHA-256 came back whole between the programs of 0.5 and 0.6, on a cluster of both. So did the log and the statuses, in tiny pages that went to each release in turn.
  With branches, files in Git LFS and a piece of the log lost, a backup named each and saved the rest, and a mend brought all back. If the program or the node is of 0.5, a lost piece of the log still fails the backup.
- **Former trunks** outlived a wide time to live and one for their own name, also in a restored repository.

Purges beside faults, and rules while trunk's shard is down, were not tried.
