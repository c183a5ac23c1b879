# Looking for code to delete

**Problem.** The product grew from 92,000 lines at 2f65cbc to 123,500 at b605db86, while the aim was to remove mechanisms.
The guess was that the replaced designs had left thousands of dead or repeated lines behind. That guess was wrong.

| Search | What it found |
|---|---|
| Functions that `coppice` cannot reach (`golang.org/x/tools/cmd/deadcode`) | A rewriter of records that no migration uses, and one other function. The rest is the stores' fakes, for tests. |
| Fields, constants and calls between nodes that only tests use, by a type-checked count | The shards' statistics, with a count of keys that every write kept up. |
| Runs of five lines that stand twice | 251 pairs, of which 249 are alike only in shape. |
| Ideas that stand twice, by names and by reading | A cache of two generations, six times. A set of slots, twice. Replacing a file or syncing a folder, eight times. |
| Metrics that no page, alert or test names | 53 of 103. Nearly all were released under some name, and operators can see them all, so they stay. |
| Remains of views, of renumbering and of ranked recovery | Only what the migrations read. Canaries and crowds are in use. |

**Choice.** All that was found is deleted or written once. That saved about 230 lines. To name conditions, split files and explain them took about 630.
Lines with three or more conditions fell from 7.4 to 4.8 in 1,000 lines of code, where 2f65cbc had 9.4.
The growth is features, and bounds on them. To shrink the product by thousands of lines, one of those has to go.

**Left as it is.** `cenkalti/backoff` would replace the loops that double a pause with more lines than they have. A pure function now decides
which names Git may confuse (`repo/namesake`). It is longer than what it replaced, and agreed with that on 5.8 million generated cases.
The check of a twin stays apart from it, since that depends on what the caller was shown.
