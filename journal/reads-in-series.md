# Fewer reads in series

**Problem.** At the whole target a commit took 12 ms, yet a fetch's listing took 155, its pack 53, and a push's advertisement 81. With 20 ms between
twelve nodes, a fetch took 5.7 trips and a push 5.0. We logged every read, merge and batch of each request, with its start and its caller.

| Request | Waited in turn for |
|---|---|
| A fetch by name | the ref; the seal; the merge of its name (3.7 trips); the seal again |
| A fetch by id | the cache; the ref's leader; that leader's read of the seal |
| A plain fetch | its upstream; rows; the records in doubt; named refs |
| An advertisement | rows; the records in doubt; named refs, and perhaps a refresh |

The untraced trip of [distance](distance.md) was in the merge, which waited at the leader for the merge before it and then for a log entry.
The leader's own changes took a fetch to 4.4 trips, and a push to 4.3. Those below are the gateway's.

## Each change

| Change | Gain |
|---|---|
| A name is written without waiting for the seal | The seal leaves the listing's path. With the next rows, a fetch went from 4.4 trips to 4.1 |
| A hot read that four share asks for its terms beside it, even on full machines | A trip and a rest of the busiest leader, for every request. At the target it costs about 0.7 calls for terms in a unit |
| Named refs, and a push's refresh, begin from a draft of the caller's refs | Three trips become two, for half of an ordinary day's pushes and plain fetches |
| A plain fetch takes a listed upstream from its refresh | One trip, and 0.7 reads of trunk in an ordinary unit |
| A plain fetch's reads rest, and leave their terms to the leaders | Not measured alone. They wait behind its refresh |
| The gateway reads the tags while a leader answers from its bundle | One trip of a fetch by id, or across nodes |
| One fetch forgets a busy user name's oldest names | All fetches on all nodes had each read 2,000 names and their refs. In the test, 12 became 1 |
| While replies queue, merges rest for twice their call | Quicker merges had shortened their own rests, and a unit's 4.6 calls became 6.6. Not measured at full size |
| Fewer copies of queries and answers, and no formatting for a trace | About 200 allocations of a unit's 7,700, by estimate from the profile |

On 24 machines, with the first five and other work, the listing's mean was 97 ms, the pack's 25 and the advertisement's 67.

**At first every hot read asked for its terms.** On twelve full nodes few share one, and an ordinary unit's calls for terms went from 4.6 to 7.4, in one run each of
`scripts/bench unit`. Its reads went only from 14.5 to 14.1, and its CPU from 19.6 ms to 19.4. So these changes save waits, and hardly any work.

With that limit the calls for terms were 5.3. Two later runs of `trips`, with other changes and on a busier host, gave a fetch 4.7 and 4.4, and a push 4.7.
We did not trace that rise. A fetch across nodes went from 7.9 to 5.6.

## What stands in the way

**Four trips is the least for this load's fetch:** the ref, two for a durable name, and the seal. The benchmark reads that as 4.1, since its proxy adds over 20 ms.
`git fetch origin x` sends no `include-tag`, and takes three. These were reasoned, and not built.

| Idea | Why not |
|---|---|
| Write the name beside the read, and take it back if the ref is absent | That can drop a name which a concurrent fetch was promised. To leave it pushes out one of a push's 16. |
| The same, into a set of its own | Every name is written twice, and 0.5 reads no such set. |
| The same, where the node has a replica that shows the ref | It serves an eighth of fetches on 24 nodes. |
| Let the listing's seal serve the pack | Nothing ties the two requests together: see [hot reads](hot-reads.md). |
| Let any term that was heard since a request began confirm its later reads | Sound, but only about half of second reads would have one in time. |
| One call for a link's reads and merges | About 2.4 calls fewer in a unit, but each read waits for a commit, and fails with it. |
| Bundles on the calls of pushes' reads | Under one call fewer, and a push waits for a pack to be read. |
| One barrier for all the calls that wait at a leader | Under half a percent of the CPU. |

**Calls now trade against waits.** At the target each link carries about a hundred reads and merges a second, so a call fewer costs several milliseconds more.
Most bytes in replies are bundles, which must reach the gateway. On an ordinary day at half the target, machines have room, so each read of a push still asks for its own terms.
