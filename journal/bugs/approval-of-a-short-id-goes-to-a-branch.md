# An approval of a short id went to a branch of that name

**Found by** a model testing from outside.

**How it showed.** A writer named a branch after another change's first digits. The reviewer's approval then landed that branch's change, unread.

**Cause.** Short ids were resolved as for browsing, where refs come first.

**Fix.** An approval takes only a whole id, since a twin of seven digits is quick to make. It can also list the commits that were seen. The other routes of the queue look at no ref.

**Test.** `TestAnApprovalIsOfTheCommitsThatWereSeen`.
