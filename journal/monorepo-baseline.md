# What agents cost in a monorepo: the starting point

## Problem

Our figures came from a small tree, full clones and one lasting token. An agent has a shallow or partial clone of a huge
tree, pulls a trunk that has moved far, and pushes with a token that it was given after it cloned. `coppice bench fetches`
cannot see what that costs: it sends one request, and the cost is in the requests that Git makes next.

## How it is measured

`coppice bench monorepo` replays one history into a fresh cluster and into stock Git. Real Git clients clone along the way,
and fetch or push once trunk has reached the tip. A proxy counts bytes and objects, Git's trace gives the lazy fetches, and
every outcome is checked. The generated history has 500,000 files at first, 5 to 9 folders deep; three busy folders of 5,000,
10,000 and 20,000 entries; and 55,000 commits. That is 1.18 million objects, which Git packs into 320 MiB.

    coppice bench monorepo full.git --server 'dev --nodes 3 --replicas 1 --grace 10s'

One run, with the server of `4cb0fb6` and Git 2.39.5. Each pair is Coppice's figure and then stock Git's. CPU is the server's.

| Fetch or clone | Bytes | Git's | Objects | Git's | Lazy fetches | Git's | CPU, s | Git's |
|---|---|---|---|---|---|---|---|---|
| Blobless fetch, 10 behind | **21.5 MB** | 31 kB | 93,297 | 89 | 1 | 0 | **2.54** | 0.02 |
| Blobless fetch, 4,000 behind | **170 MB** | 6.3 MB | 160,120 | 35,534 | 1 | 0 | **19.5** | 0.18 |
| Sparse pull, 4,000 behind | **170 MB** | 6.4 MB | 160,266 | 35,680 | 2 | 1 | **10.7** | 1.00 |
| Depth-1 fetch, 4,000 behind | 7.4 MB | 7.8 MB | 42,967 | 42,967 | 0 | 0 | **2.42** | 1.56 |
| Depth-1 fetch, 17,000 behind | **failed at 279 MB** | 28.7 MB | 1,184,147 | 182,579 | 0 | 0 | **7.86** | 5.14 |
| Depth-1 fetch of a renamed folder | **49.4 MB** | 1.3 kB | 123,035 | 2 | 0 | 0 | **6.52** | 0.03 |
| Depth-1 blobless clone, cold | 21.4 MB | 21.0 MB | 93,145 | 93,145 | 0 | 0 | **9.99** | 0.84 |
| The same, warm | 21.4 MB | 21.0 MB | 93,146 | 93,146 | 0 | 0 | **1.00** | 0.82 |
| Depth-1 clone, cold | 236 MB | 236 MB | 606,757 | 606,757 | 0 | 0 | **37.1** | 3.75 |
| The same, warm | 236 MB | 236 MB | 606,758 | 606,758 | 0 | 0 | 2.85 | 4.37 |
| Sparse start, each of 8 at once | 21.6 MB | 21.2 MB | 93,517 | 93,517 | 1 | 1 | **1.07** | 0.83 |
| Treeless clone, cold | 11.8 MB | 11.8 MB | 55,006 | 55,006 | 0 | 0 | **1.45** | 0.09 |
| The same, warm | 11.8 MB | 11.8 MB | 55,007 | 55,007 | 0 | 0 | **0.19** | 0.10 |

Bold misses our aim: at most twice stock Git's bytes plus 500 kB, and no more than its CPU, or twice that when cold.
By CPU alone, 12 cores would serve 11 sparse starts a second, and stock Git 14.

A one-file push from a clone that is 1,000 commits behind:

| Who cloned | Depth-1 clone: objects | Bytes | CPU, s | Full clone: objects | Bytes | CPU, s |
|---|---|---|---|---|---|---|
| The token that pushes | 3 | 1.8 kB | 0.02 | 3 | 1.7 kB | 0.00 |
| A token since renewed | 606,486 | 236 MB | 4.55 | 8,067 | 1.3 MB | 0.91 |
| A read token | 606,486 | 236 MB | 4.70 | 8,067 | 1.3 MB | 0.21 |
| A user name that 16 later clones shared | 606,486 | 236 MB | 4.91 | 8,067 | 1.3 MB | 0.18 |
| A token since renewed, with `push.negotiate` | 3 | 2.2 kB | 0.03 | 3 | 2.9 kB | 0.01 |
| Stock Git, any token | 606,486 | 236 MB | 13.3 | 1,173,398 | 302 MB | 42.0 |
| Stock Git, with `push.negotiate` | 3 | 1.2 kB | 0.53 | 3 | 2.5 kB | 0.55 |

Sixteen writers landed 128 changes in a folder of 51,361 entries in 6.5 s, at 59 ms of CPU each. The largest node peaked at 1.1 GiB.

**On a real history** (Git's own: 82,000 commits, 4,846 files; the server of `29793f1`, with the default grace) every case passed.
The fetches that stand out:

| | Bytes | Git's | CPU, s | Git's |
|---|---|---|---|---|
| Blobless fetch, 10 behind | 306 kB | 56 kB | 0.04 | 0.09 |
| Blobless fetch, 4,000 behind | **83.7 MB** | 9.2 MB | **0.46** | 0.14 |
| Depth-1 fetch, 4,000 behind | 153 MB | 286 MB | 0.55 | 15.9 |

There a shallow fetch brings nearly all history from either server, since merges lead around its boundary.

## What to make of these figures

- **The machine was crowded,** with a load of 130 to 200 on 32 cores. Bytes and objects are exact, CPU is rough, and waits,
  the rate of landings among them, mean little.
- **The failure came from the run's settings.** That fetch took 14.5 s, and a pack that it was reading had been reclaimed, which
  a grace of 10 s allows. The default is now the cluster's own hour. With that, and 10,000 files under the same 55,000 commits,
  the case passes, and still sends all history: 69 MB against 23. `644e086` sends as many objects there in all five fetches and pulls.
- There was one copy of everything, to spare the disk, so pushes cost less than with three.
- CPU is charged only while a request is open, in ticks of 10 ms. Idle nodes would otherwise be charged for the minute that
  a client may spend on an answer. Work that follows an answer is missed. Stock Git is charged for HTTP too.
- Cold means that the nodes were restarted; the kernel's cache stays warm. Fetches meet whatever the cases before them left cached.
- Only the last 30 commits arrive one to a push. The rest are imported in steps, so their deltas are not those that authors would send.
- Stock Git's pack and bitmaps cover the whole history from the start, which no moving trunk would allow. It has no ref but trunk,
  so a stale client owns nothing that it lists, and uploads everything.
- Of the uploads from each kind of clone, the first makes the real clone. The others make a clone's requests under their own
  name and token, drop the answer, and push from the first one's folder.

## What we got wrong

The last 30 commits were first pushed from a repository with bitmaps, where Git makes poor thin packs. A blobless fetch of ten
commits needed no lazy fetch, and the worst row of the table looked fine. They are now pushed with `push.useBitmaps=false`.

## Not yet measured

Clones of 3 million files were [measured later](shallow-checkouts.md). `scripts/bench sandboxes` had then been run only at a hundredth of
the size, with 4 starts and 4 pulls a second. At full size its generators need machines of their own.
