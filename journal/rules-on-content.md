# Rules on content

## The problem

In a trial, an agent's token pushed a private key, a file of 120 MB, and an unsigned edit of CI's own files. Nothing could refuse them.

## What to judge

| Option | What it lets through, or costs |
|---|---|
| Hang the rules on the connectivity check | It knows no paths, stops at objects that exist, and never visits a deletion. A push to one's own branch first, a rename or a deletion gets past it. |
| Judge size and secrets once, when an object is first stored | Whether a commit counts as stored depends on which lines the push happens to open, so no outside judge could say what is right. A file that came before the rule, or from an exempt credential, could be landed by anyone. |
| Judge only the difference between the old tip and the new | An edit and its revert reach trunk, and anyone can then start a branch between the two. |
| **Judge each commit of `NEW --not OLD TRUNK`, and the tip's paths too** | Chosen. One definition serves every kind of rule and every door, and stock Git can compute it. |

It has two prices. A branch that is made from another branch has that one's commits judged again, up to 10,000 of them. And trunk is trusted,
since otherwise no one could merge it.

A commit that the merge queue has signed is not trusted in general, though the first design said that it should be: the queue of any unprotected
branch would then launder an unsigned commit. In 0.5 it passed a rule that covered every branch, which was still wrong: nothing says that the rule was in force, or bound that pusher.
Now only its merge commits pass, and off trunk it makes no copy that a rule would later refuse.

A cached record of trunk is enough to accept a push, so that rules add no read. A refusal reads trunk and the ref, and judges again.
That was first thought to hold for any trunk. But one that may be forced can lose commits which the cached record still excuses, so such a trunk is read
whenever it matters, and so is one that a mirror last wrote. 0.5 made an exception for a silent shard, and so took forced-off commits in a partition.

The slow judge once blamed a sound push. `git rev-list NEW ^OLD` goes by dates, and listed a commit that trunk had. The judge now subtracts whole histories.

## Cost

With no rule, a push tests the length of one slice. With rules on size, paths and secrets:

| | No rules | Rules |
|---|---|---|
| Reads of the ref store for a push (`BenchmarkRules`: 512,000 files, four of 16 KiB changed) | 1.00 | 1.00 |
| Allocations | 304 | 362 |
| Bytes of work charged | 270,000 | 429,000 |
| Server CPU for a push of `coppice bench`, three nodes, three alternate runs on a busy machine | 7.10, 7.21, 7.11 ms | 7.31, 7.61, 8.24 ms |

The added work was 138,000 bytes among 64 files, and 142,000 among 13,824. A profile of the benchmark gave the rules 0.38 ms. Half of that
inflates whole blobs a second time, and the search itself runs at 700 MB/s. With stores in memory that is 25% to 75% of the push, and on a real cluster 3% to 16%.

## Secrets

Betterleaks was the first choice. A module that it requires could not be had, so `go mod tidy` failed with it. Its 506 rules are also 900 KB
of TOML to parse, and it had been measured at 0.3 to 1.0 ms for 20 KiB, which is the whole allowance. So Coppice has its own table of formats that begin
with a fixed text, and finds them in one pass. It misses passwords, and the tokens of services that the table lacks.

| Searched | Size | Alarms |
|---|---|---|
| Git | 83,404 commits, 11.2 GiB read | 2 commits: the private keys of its tests |
| Django | 35,233 commits, 3.4 GiB | none |
| etcd | 25,560 commits, 1.1 GiB | 37 commits: private keys of tests and examples |
| A cache of Go modules | 105,187 files, 2.3 GiB | 219 files, besides 96 of Betterleaks' own: 210 private keys, and 9 tokens in tests' data |

Judged by their paths, all are keys for tests or examples, so 39 of 144,197 commits would have been stopped in vain. No scanner can tell those from real ones. A repository that has such
keys needs an exempt credential for them. A key that a file already has, or a file that is only moved, raises no alarm.

## Other libraries

`ProtonMail/go-crypto` and `cloudflare/circl` (BSD), `hiddeco/sshsig` (Apache 2.0) and `bmatcuk/doublestar` (MIT) add 1.5 MB to the program, and 0.3 ms to its start.

## The property under faults

### A game that failed

The first try had no support from the test: a script paused a node for 1.5 s, 22 times, during 400 steps of seed 7. It **failed** at step 201, where
a squash was refused for a token in its message, and the judge passed it.

The pauses had no part in that, since the same game fails at the same step without them. A trace showed that the change was built on trunk, and went to a branch that lacked
one of trunk's commits, whose message had a token. That commit passes everywhere. But a squash is a new commit, which quotes the message, so the refusal was right.
The judge had given its own squash a fixed message.

It now quotes the commits that the branch has neither themselves nor as copies. The message of `git merge --squash` would have been simpler, but it quotes those that
have landed as copies too, and would excuse a wrong refusal. The judgement of what is taken did not change.

### Faults in the test

With `COPPICE_RULES_FAULTS`, one of the three nodes at a time is paused, or killed and restarted, for up to 5 s. The next fault comes within 2 s of its being ready.
Clients go on choosing any node. If a step is neither refused nor seen to be taken, the refs are read again after the fault, so that a late update is judged as that step's.

These are all the games that were played, on a busy machine. A step that is neither taken nor refused by a rule changed nothing: it met a conflict, say, or a dead node.

| Judge | Seed | Steps | Faults | Taken | Refused | Result |
|---|---|---|---|---|---|---|
| former | 7 | 400 | 22 pauses, by a script | | | **failed** at step 201 |
| former | 7 | 400 | none | | | **failed** at step 201 |
| former | 1 | 80 | none | 50 | 16 | held |
| new | 1 | 80 | none; once with the race detector, and once without | 50 | 16 | held, with the same counts for each door |
| new | 7 | 400 | none | 190 | 157 | held |
| new | 7 | 400 | 98 pauses | 212 | 136 | held |
| new | 2 | 300 | 102 pauses | 183 | 67 | held |
| new | 1 | 300 | 78 kills | 154 | 79 | held |
| new | 3 | 300 | 75 kills | 130 | 94 | held |
| new | 1 | 80 | 27 kills, with the race detector | 37 | 17 | held |
| new, no lists | 4 | 300 | 81 pauses | 171 | 84 | held |
| new, no lists | 5 | 300 | 62 kills | 150 | 72 | held |

After it changes a rule, the game lists the rules on each node, which waits for a paused one and brings it up to date. That could hide a node that takes an update by a rule that
has been replaced. So the last two games were played by a copy of the test that made no such lists. It would have excused a refusal by the former rule, and met none.

Not tried: partitions, lost disks, two faults at once, several clients at once, and a queue with checks. No bug was planted to see whether the faults find more than the plain game does.
