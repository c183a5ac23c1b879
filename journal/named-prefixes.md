# Only named prefixes are unlisted

**The problem.** A bounded listing must refuse refs or hide some. Coppice searched the listed refs for the crowd that had caused the excess, by who had pushed
each and when. That took 377 lines, with rules for peers, release tags, flat names and exceptions. Tokens choose names and times, so each rule was a way to steer the verdict:
see [confined-crowd-hides-refs](bugs/confined-crowd-hides-refs.md) and [token-unlists-later-refs](bugs/token-unlists-later-refs.md). A mirror deletes what is wrongly hidden.

| Option | Result |
|---|---|
| More rules | Two histories that differ only in names need opposite verdicts, so none can be right. Two tries are in the second entry above. |
| Unlist nothing without an administrator | Safe, but a fleet under `codex/` with no settings is refused at 75,000 refs. |
| A stored list of prefixes that may be unlisted | Needs a migration, and a program that replaces a policy would drop it. `--unlist` and `--list` already say all but "later". |
| **A fixed list, which `--list` overrides** | Nothing stored changes. Chosen. |

The search is last in 2f65cbc. What is left of it only words the advice, so a wrong guess hides nothing. That advice is a command which an administrator may paste, and a
ref's name may hold `;` or `$(`. So its prefix has only letters, digits and separators.

**How `status` knows.** The node that is asked may never have listed the repository. To count every repository's refs would cost each `status` a scan of each. A note in the catalog would let tokens
cause writes there. So each gateway names, in its answer to the ping, the listings that it last found over their limits, and the node that is asked reads just those afresh.
After every node has restarted, the warning returns with the first fetch or new ref.
