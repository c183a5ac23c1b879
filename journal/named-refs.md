# Refs that were fetched by name

**The problem.** A listing has the last 16 unlisted refs that its caller named. Since [owners](owners.md) replaced views, those have been best-effort hints, and the promise
held only "while the index answers in time". But Git prunes what it is not listed, and Jujutsu then abandons its commits. A seeded test with a late or absent index lost one at once.

| Option | Outcome |
|---|---|
| Read again if the shards were late too | Built first. It covers a node that is cut off, and not an index that is away by itself. |
| Add a canary to a listing that could not tell | Reasoned. Git prunes before it asks for the canary and is refused. |
| Make the fetcher an owner, in the ref's record | Reasoned. A read would swap another's record, and could push out its real owners. |
| Write to the set's owners alone | Reasoned. Two dead nodes would fail fetches by name of branches whose shards are up. |
| Write to a sloppy quorum, read from the owners and fallbacks, and otherwise fail | Built. [A recovered survivor served no clone](bugs/recovered-survivor-serves-no-clone.md). |
| Without a quorum, list every unlisted ref | Reasoned. Nothing is pruned, but every clone takes millions of refs from a weakened cluster. |
| Let only clones do without the index | Reasoned. A clone and a pruning fetch ask for the same prefixes. |
| Use quorums, but after 4 s make do with the replicas that are left, if trunk can be read | Chosen. |

Owners were brought in partly because pulls failed while a view had no quorum. That cost returns as a wait, only for repositories that unlist a prefix. The `/~` URL and the URL for one branch need no hint.
The sync was not measured.

**What is still best effort.** A push's hints, since no push may fail for the index. The hints of a hot caller, whose last 16 names change many times a second. Those of a token whose quota of notes is spent.

**The bounds stay.** Past 256 owned or 16 named refs, `git fetch --prune` drops tracking refs. The request does not say that it prunes, or what the clone tracks.
So the server could only list without bound, or fail every fetch of such a caller.
