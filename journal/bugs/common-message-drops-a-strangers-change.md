# A common message dropped a stranger's change

**Found by** a model testing the fixes to the merge queue from outside. The fix for [forced-off squashes](forced-off-squash-returns-in-part.md) caused it.

**How it showed.** A squash with a commit called "Fix lint" was forced off. An unrelated change with such a commit was dropped, and told that its edit was in the squash.

**Cause.** Nothing recorded what a squash held, so the queue guessed: by the message, and by trying to undo the edit. It took any conflict for proof.

**Fix.** A squash lists its parts in a header, under the signature that it had already. Copies and later squashes carry the list on. The check compares ids.

| Option | Why, or why not |
|---|---|
| A better guess | Two commits can share a message and a file. |
| List the parts in `coppice-landed` | They could then never land again, though the squash may have undone them. |
| A record in the ref store | It would not come back with a clone, and an unchecked queue stores nothing. |
| **A second header** | Chosen. Old nodes verify and copy it unawares, so it needs no new format. |

A guess remains for a commit of the queue's that lists no parts, since it may be a squash of 065f5527. That takes a quoted message and a common path, and the reason says "may share".

**Cost.** 41 bytes of a squash for each earlier commit. Over 4,096 parts are not listed. Nor are those of [an old squash that is squashed again](forced-off-commit-returns-from-a-squash-of-an-old-squash.md).

**Test.** `TestAMessageThatAForcedOffSquashHasTooDropsNoChange`, `TestASquashThatListsNoPartsIsKnownByItsMessagesAndPaths`.
