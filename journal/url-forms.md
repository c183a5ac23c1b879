# The forms of a repository's URL

**The problem.** A launcher that knows its task's branch needs a URL where Git behaves exactly, whatever the user name. Branches hold slashes, and tools such as
GitHub's clients need a repository's name to hold one too. The URLs that existed had to keep their meaning.

| Form | Result |
|---|---|
| `/REPO.git/=/NAME` | Git names the clone's folder after the branch, and resolves the submodule `../lib.git` below `REPO.git`. `/REPO.git/~` makes a folder named `~`. |
| `/REPO.git?branch=NAME` | Git appends its own path to the query. |
| The branch in the user name | A credential helper owns that, and it already says whose refs are listed. |
| **`/branch/NAME/~/REPO.git`** | No ref may hold a `~`, so it parts two names that both hold slashes. Chosen. |

`/branch/x.git/~/y` could also be the older form for the repository `branch/x`. So `branch` and `prefix` may own no repository, and the parser needs no catalog.
The URL for every ref has no word before its `~`, because `/all/~/x` already meant a prefix of the repository `all`.

**The tag of the same name is in the repository too.** Git resolves a short name against what it is shown, so without the tag `--delete v1` would take the branch unasked. The two share a slot.

**Other refs are refused,** as stock Git refuses hidden ones. To let them through would bring back all the rules for refs that a push was not shown.

**In the API,** `/repos/a/policy` is the policy of `a`, and could be the repository `a/policy`. To decide by which exists would make a path's meaning depend on how far a node's catalog has got.
So the routes' words always win, and `a%2Fpolicy` names the other. The commands always send that form.
