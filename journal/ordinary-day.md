# A load for an ordinary day

**Problem.** The basic load's users have one branch each, every fetch is a stranger's first, and no one runs a plain `git fetch`. The target's users own 67 each.
So the benchmark hid most of what listings cost, and could not see a listing that left out its caller's own refs.

## The load

The basic load stays, so that figures compare with the past. `--ordinary` has the same pushes. Its shares are guesses, since we have no real trace.

| Choice | Why, and what was rejected |
|---|---|
| The run makes the users' branches, each by its owner | It then knows every tip. To adopt those of an earlier run would need a second way to learn them. It costs about two minutes for 3 million. |
| Those branches are at trunk's tip, until a user goes back to one | A commit for each would take minutes more. So this load says nothing of 3 million packs. |
| Ownership is exponential, and independent of activity | In proportion to activity, the busiest user would own 84,000. A log-normal spread gives about 30 users over 1,000. |
| Sizes come from the golden ratio, and not from chance | A few users make most pushes, so their draws would decide each run. |
| 15% of tasks go back to an old branch, and 5% take over another's | A user who has used one up keeps its next. Otherwise the busiest would have none within a minute. |
| CI has four names. One branch in five has a reviewer | Half of CI's fetches are by id. Git 2.56 still lists tags for those. |
| 0.75 plain fetches for each push, a third of them in herds | A herd is all that has gathered since the last landing: about 110 users at the target. With a fixed size, a faster server would have a cheaper unit. |
| A clone is one commit behind when it fetches | Pulls from far behind belong to the next target. |
| A push that fails since its own branch was not shown is followed by a fetch by name, and run again, in one wait | The guide said to. As misses, these could have left `48e27d9f` with no p99. |

Every listed tip of the run's branches is judged by when the read began. Own branches that are left out are counted apart from wrong answers.
`TestTheLoadsSendOnlyWhatGitSends` compares each command of both loads with traces of Git 2.56, over HTTP. It ignores the order and number of lines, and `Accept-Encoding`.
The traces showed that `git fetch origin NAME` sends no `include-tag`. The basic load does, as `git fetch origin NAME:LOCAL` would, and keeps it.
One thing is still not Git's: if 16 haves are not enough, the generator says `done`, where Git would offer more.

The basic load changed in four ways. A task outlasts a failed push, requests over 1 KiB are compressed, the agent is 2.56, and `populate` uses a user name for each push.

## The generator's memory

`scripts/bench starved` confines the generator to one core for 25 s, at 1,500 pushes a second. The server was `48e27d9f`.

| Generator | Peak | After it has its cores back |
|---|---|---|
| `48e27d9f` | 66 GiB; 76 GiB | Almost no push for 20 s (seen in the first run) |
| At most 20,000 commands, and 32 MiB of packs that wait to be checked | 32 GiB | not looked at |
| That with 16,000 commands, no reply held while waiting, and 256 large replies at once | 2.7 GiB, in one run | The full rate within 5 s |

The first guess, the queue for the mirror's lock, was only a part. A generator that falls behind fetches longer stretches of trunk. Those grew the buffers of pooled sessions,
which thousands of small commands then held while they waited. We inferred that, and took no heap profile. At the whole target, where the server was overloaded, the peak was 3.5 GiB.

A command beyond the bound is a miss at once. In a queue, each would start just before its deadline, and the generator would collapse by itself.
The old generator also called it a wrong answer when it ran out of files to check a pack with.

## The runs

[The manual](performance-at-3e603e48.md#two-loads-on-one-machine) has the main figures. The machine was an AMD EPYC with 32 virtual cores. The newer build was `9cc47f3e`, with [the mended distance](distance.md).
The six runs alternated, and their cores waited for the host's for 1,330, 2,656, 319, 4, 24 and 4 s. So compare CPU by the last runs alone: exact listings cost 1.4 times on the basic load, and 1.2 times on an ordinary day.

| | `48e27d9f` | `9cc47f3e` |
|---|---|---|
| `unit`: pushes a second | 617, 531, 788 | 349, 548, 562 |
| Push p99, ms | 166, 168, 114 | 219, 152, 142 |
| Calls in the last run: `index.put`; `index.get`; `refs.read` | 10.6; 2.0; 3.9 | 15.6; 11.2; 5.7 |
| Ordinary: pushes a second | 382, 239, 391 | 149, 311, 321 |
| Push p99, ms | 215, 350, 207 | 576, 242, 228 |
| Calls in the last run, likewise | 7.6; 12.7; 8.6 | 10.3; 17.8; 9.2 |
| `owned`, last run, 1; 67; 500 branches: CPU on 12 nodes, ms | 10.3; 14.2; 16.3 | 11.9; 15.3; 27.3 |
| Push p50, ms | 18; 11; 12 | 29; 21; 205 |
| Packets | 41; 76; 77 | 52; 82; 121 |
| CPU on 48 nodes, ms | 19; 35; 39 | 19; 29; 103 |
| Push p50, ms | 44; 15; 18 | 90; 56; 4,892 |
| Packets | 81; 239; 271 | 93; 247; 749 |

- At 500 branches on 48 nodes the newer build did 83, 220 and 227 pushes a second of 400. In its first run 2,451 timed out.
- Where the host took cores away, calls for 67 branches fell to those for one. A crowded cluster gathers its reads (inferred). So counts too need a quiet machine.
- Counts fall as a cluster gets busier, since commands share calls. On 24 cores, and not 8, a basic unit of `48e27d9f` took 21.8 calls and 51 packets with 96 clients, and 20.4 and 45 with 256.
- In `target`, the basic load took 17 cores, and its generator 8. An ordinary day took 15 and 12. In a smaller run, two fifths of the generator's CPU went to handshakes.
  Most misses were the server's refusals. The median push took 357 to 415 ms on the basic load, and missed on an ordinary day.

## The guard

A count under real load depends on the machine, so the test plays one command at a time, and a fixed number of them. It takes off what an idle cluster does in as long.
It counts only packets with data, and passes if any of eight windows fits. In 24 windows of each load, on a machine that others kept busy:

| | Calls: least, most | Packets: least, most | Bounds |
|---|---|---|---|
| Basic | 76, 96 | 134, 184 | 102; 195 |
| Ordinary | 128, 142 | 227, 255 | 150; 268 |

So it catches a rise of about a fifth, and not one more call. `TestTheCostOfAPushAndItsFetchesDoesNotRise` does that.
