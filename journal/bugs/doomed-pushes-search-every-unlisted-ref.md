# After a recovery, pushes that rest on what was lost fill the cores, and a mend crawls

**Open.**

**Found by** `make faults SEED=2 ONLY=disasters-six`, on six cores, by the rule `mended`. An even seed unlists the branches.

**How it showed.** The checker's clients go on building on commits that a recovery has undone. As the repository grew, a mend took 37 s, then 191 s, and then over its 270.
During the last, 1,672 pushes were told "a delta needs the object" after 35 s on average, and 1,868 had no answer in 60 s. The cores were full. The judge found no wrong answer in 221,120 operations.

**Cause,** from the nodes' stacks. A push that lacks a delta's base searches each unlisted prefix of up to 4,096 refs, in case it was listed when the push began (`addListedHolder`). 0.4 does so too.
Two things in 0.5 add to a search that is already slow. It writes read leases, which are now swaps, and it asks for a standby copy beside each slow read of a base. With the default grace period it would take no lease.

**Lead.** That search dates from when the server unlisted prefixes by itself. Now only an administrator does, so it is needed only for a prefix that was unlisted in the last minutes.

**Test.** Only the command above shows it.
