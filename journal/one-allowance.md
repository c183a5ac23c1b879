# One allowance for the memory of requests

**Problem.** Ten kinds of request took a node past 4 GiB. [Budgets](budgets.md) and [kept memory](kept-memory.md) had each closed
the kinds that were known then. Two things were still wrong.

- A handler had to remember to charge, and often did so after it had allocated.
- The limits had no sum, and none knew the node's size:

| Allowance | At most |
|---|---|
| Permits for held memory | 1,184 MiB |
| Permits for kept memory, with the spares | 3,312 MiB |
| What needs no permit | 6 MiB for each of thousands of requests |
| Open requests; what SSH has not read | 512 MiB each, for each credential |

**Decision.**

1. *Whatever allocates, charges first.* That is objectdb for objects, package merge for what it derives, the pack's scanner, and package budget
   for JSON. To forget a release now refuses one request. A test of the source forbids the calls that go round these.
2. *Every charge also goes to one pool,* of seven sixteenths of what the caches leave. Strangers have one eighth. A credential may have three times what is free
   for what its large requests keep, seven times for what they work on, and fifteen times for its small ones. That needs no count of credentials, and refuses the heavy ones first.
3. *A backstop watches the live heap.* Past three quarters of what the caches leave, it drops heavy strangers, gives large requests no more, and
   ends the reads of the heaviest credential. It cancels no change.
4. *One test covers every route.* It gives the node 6 MiB, sends what could swell to tens, and requires that the live heap grow by no more than 12.

**Options.** Only the chosen ones were built, and their cost in speed was not measured. Each charge takes one more lock.

- *A cap for each input.* Caps multiply by the number of connections, and the eleventh input has none.
- *Fewer or smaller permits.* One request may need 448 MiB of each kind. A node of 4 GiB could have one such permit of each, which one slow client would keep. Small requests would still have no sum.
- *A pool in place of permits.* Requests that grow a little at a time would all get part of what they need, and wait for each other. Permits let a few finish.
  The pool can still end in such a wait, so that fails after 20 s as an overload.
- *A pool that refuses at once.* Git does not try a clone again.
- *An encoder that streams.* It would serve answers of any size, but a refusal could then come after the status.
- *A test of allocations, and not of the live heap.* A tarball makes far more garbage than it keeps.

**Wrong guesses.**

- Pushes were thought to be covered. The new test failed on one [at its first run](bugs/pushed-packs-cache-was-not-counted.md).
- Once objects counted as kept by default, a fetch kept every tag that it picked, so one of many tags would have had a permit throughout. That was found by reading.
- Two thresholds, for large and small requests, seemed enough. But a crowd of pushes could fill the pool with their packs, and leave none of them room to check one.
  `TestACrowdOfPushesLeavesItselfMemoryToFinishIn` showed that. So taking work in stops before finishing it does.
- LFS batches, diffs of lines and the queue's attributes were expected to end a node together. One such flood took 065f5527 to 2,903 MiB, and a bystander's push did not end in 20 s.
  With the pool it reached 2,075 MiB, and the push went through at once. That is one run each, on a busy machine.
- A concurrent collector takes whatever is allocated during a cycle for live, and showed 6.5 MiB for a zip that could keep 5. So the test runs in a process whose collector stops the world.

**The reserve.** One token's slow clients [kept fifteen sixteenths of the pool](bugs/slow-token-gets-anothers-large-push-refused.md). These options were worked out for a node of 4 GiB, and only the last was built.

| Option | What another's push can work on |
|---|---|
| As it was | 80 MiB |
| Small requests stop at four times what is free | 256 MiB, and 142 beside two such tokens |
| End the slowest request | Enough, but any token could then end others' slow clones |
| Reserve 512 MiB for what waits for no client | 448 MiB, beside any number of tokens |

The pool grew from three eighths, since [queued changes and administrators](bugs/some-memory-was-outside-the-allowance.md) came into it.

**What is not in the sum.** The stores, idle connections, HTTP/2's windows (512 MiB at most), short bodies (128 MiB), and peers' handshakes (128 MiB)
([but no longer the workers](bugs/workers-fsck-and-plans-took-uncounted-memory.md)) share the rest with the collector's room. Only the backstop covers these, and it cannot stop one huge allocation.
A node of under 3.5 GiB still gives requests 1,280 MiB, so that the largest can run.
